#pragma once

#include <array>
#include <filesystem>

#include "store/logged/medium.h"
#include "store/rocks/table.h"

namespace kestrel::store::logged {

// A Medium in one folder: RocksDB for the rows, and a file for each segment. Appends go round the page cache where the
// file system allows, as they are synced at once and hardly ever read.
class FolderMedium final : public Medium {
 public:
  explicit FolderMedium(std::filesystem::path folder) : folder_(std::move(folder)) {}
  ~FolderMedium() override;

  Result<> open();
  // As in Disk::Opened.
  uint64_t place() const { return rows_.place(); }
  int64_t placed_unix_ms() const { return rows_.placed_unix_ms(); }

  bool has_lost_rows() const override { return rows_.lost_writes(); }
  Result<> write_rows(const std::vector<Disk::Change>& changes) override;
  Result<std::vector<Disk::Row>> scan_rows(const std::string& from, const std::string& until,
                                           size_t max_bytes) override;
  void purge_rows() override { rows_.purge(); }

  Result<std::vector<SegmentNumber>> segments() override;
  Result<> create(SegmentNumber segment) override;
  Result<> append(SegmentNumber segment, uint64_t offset, std::span<const std::string_view> pieces) override;
  Result<> sync(SegmentNumber segment) override;
  Result<std::string> read(SegmentNumber segment, uint64_t offset, uint64_t size) override;
  Result<uint64_t> place_of(SegmentNumber segment) override;
  void remove(SegmentNumber segment) override;

  uint64_t mark() const override { return mark_.sequence(); }
  Result<> set_mark(uint64_t mark) override { return rocks::result_of(mark_.write(mark)); }

 private:
  struct alignas(kBlockBytes) Buffer : std::array<char, size_t{4} << 20> {};

  std::filesystem::path path_of(SegmentNumber segment) const;
  // By errno.
  tl::unexpected<Error> failure_of(SegmentNumber segment) const;
  Result<> open_to_write(SegmentNumber segment);
  void close_written();
  Result<> make_room(uint64_t offset, uint64_t end);
  Result<> write_buffer(uint64_t offset, size_t size);

  const std::filesystem::path folder_;
  rocks::Table rows_;
  rocks::SyncMark mark_;
  SegmentNumber written_segment_ = 0;
  int written_file_ = -1;
  bool lacks_journal_ = false;
  // Of that file. The length is 0 unless it has been set ahead.
  uint64_t written_end_ = 0;
  uint64_t length_ = 0;
  const std::unique_ptr<Buffer> buffer_ = std::make_unique_for_overwrite<Buffer>();
};

constexpr std::string_view kSegmentExtension = ".segment";

}  // namespace kestrel::store::logged
