// An anchor is a small file outside a node's data folder, in which the node notes how far that folder has got. A folder
// that is restored from a copy or a volume's snapshot takes all of its own evidence back with it, but not the anchor.
//
// The owner writes a mark only after the folder has synced the state that it names. So a sound folder is never behind
// its anchor, and the anchor may be written lazily or be lost with no false alarm.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "base/error.h"

namespace kestrel {

// It says nothing of another cluster or node. What the epoch and the sequence count is up to the owner, but together
// they must rise with every state that it promises to keep.
struct AnchorMark {
  bool operator==(const AnchorMark&) const = default;

  uint64_t cluster = 0;
  uint64_t node = 0;
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  // Anything else that the owner notes.
  uint64_t detail = 0;
};

// What a node finds in its anchor as it starts.
struct AnchorFacts {
  // Empty if the file is new or damaged.
  std::optional<AnchorMark> mark;
  // The mark was written on another block device, so the anchor itself may have been restored.
  bool has_moved = false;
  // A snapshot of the data's disk may hold the anchor too.
  bool shares_volume = false;
};

// The file is one sector, which a disk writes whole or not at all. It holds eight little-endian 64-bit words and then
// zeros: "KANCHOR1", the mark's five, the device's serial as in file_system.h, and the XXH3-64 of those seven.
//
// One thread may read and write while another syncs.
class AnchorFile {
 public:
  static constexpr size_t kBytes = 512;

  // Makes the file and its folders if they are missing, and locks it. Throws a Failure if it cannot, if the file lies
  // in `data`, or if it is some other kind of file. With no `data` it may lie anywhere. `private_folder` is one of its
  // folders that must be this user's alone, if any.
  explicit AnchorFile(const std::filesystem::path& file, const std::filesystem::path& data = {},
                      std::filesystem::path private_folder = {});
  AnchorFile(const AnchorFile&) = delete;
  ~AnchorFile();

  AnchorFacts read() const;
  // The mark outlasts this process at once, and a power cut after the next sync(), which also reports any failure.
  void write(const AnchorMark& mark);
  // Makes the file again if it has been deleted. Otherwise it costs little if there has been no write since the last.
  Result<> sync();

 private:
  // Gives a locked descriptor.
  Result<int> open() const;
  Result<> claim(int descriptor) const;
  Result<> make_again();

  const std::filesystem::path file_;
  const std::filesystem::path data_;
  const std::filesystem::path private_folder_;
  int descriptor_ = -1;
  uint64_t device_ = 0;
  std::atomic<bool> is_unsynced_{false};
  // The errno of the last write, or 0.
  std::atomic<int> write_failure_{0};
  // Keeps a write from going to a deleted file after its mark has been copied.
  std::mutex writing_;
};

// Opens the anchor that an ingest node keeps in memory, in /dev/shm/kestrel-UID under the path of its data folder. It
// outlasts the process but not the boot, so no snapshot of a disk can take it back.
Result<std::unique_ptr<AnchorFile>> open_anchor_in_memory(const std::filesystem::path& data,
                                                          const std::filesystem::path& memory = "/dev/shm");

}  // namespace kestrel
