#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "map/file_lease.h"

namespace kestrel::map {

struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// A file that has some of a map's pages, each at its own offset. Nothing in it is trusted, so a crash needs no care.
//
// Processes may share it. Each locks the extents that it uses, and a hole is made only where none has a lock. They all
// write the same bytes, so writers need not exclude each other. Threads must work on different extents.
class PageStore {
 public:
  // A whole file is only read. A nameless one is made beside the given file, and no other process can write to it.
  enum Kind { kPartial, kWhole, kNameless };
  // An aligned extent of this size is read or written as one huge page, where the file system can.
  static constexpr uint64_t kHugePageBytes = 2 << 20;

  // One that has nothing and takes nothing. So is one whose file cannot be opened.
  PageStore() = default;
  PageStore(const std::filesystem::path& file, Kind kind);
  PageStore(const PageStore&) = delete;
  ~PageStore();

  bool is_whole() const { return descriptor_ >= 0 && kind_ == kWhole; }
  const std::filesystem::path& path() const { return path_; }
  // Null unless the kernel gives one, which for a partial store it does only to its sole user. The store must outlive
  // it.
  std::unique_ptr<FileLease> lease(std::function<void()> let_go) const;

  // These three take the lock. What is read is empty if it starts with a hole. Writing leaves room on the disk for
  // others.
  std::string read(Extent extent) const;
  // Like reading and then checking, but with no copy. Only for a file that is leased. It may give false for no fault.
  bool check_in_place(Extent extent, const std::function<bool(std::string_view)>& is_sound) const;
  bool write(uint64_t offset, std::string_view bytes) const;
  bool map_at(char* address, Extent extent) const;
  // Gives up the lock, and the room unless another process uses it.
  void release(Extent extent) const;
  // Returns false if something that was written may not read back.
  bool sync() const;

 private:
  bool lock(short type, Extent extent) const;
  bool has_data_at(uint64_t offset) const;

  std::filesystem::path path_;
  int descriptor_ = -1;
  Kind kind_ = kWhole;
};

}  // namespace kestrel::map
