#pragma once

#include <span>

#include "store/disk.h"

namespace kestrel::store::logged {

// Names a file of the log. None is used twice.
using SegmentNumber = uint64_t;

// Records start at multiples of this, so that a torn write cannot harm the one before.
constexpr uint64_t kBlockBytes = 4096;
constexpr uint64_t in_whole_blocks(uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }

// What a LoggedTable is kept on: sorted rows, segments and a mark. A simulation makes its own. Calls block. One thread
// at a time uses the rows, one appends, syncs and marks, and any may do the rest.
class Medium {
 public:
  virtual ~Medium() = default;

  // These four are as in Disk.
  virtual bool has_lost_rows() const = 0;
  virtual Result<> write_rows(const std::vector<Disk::Change>& changes) = 0;
  virtual Result<std::vector<Disk::Row>> scan_rows(const std::string& from, const std::string& until,
                                                   size_t max_bytes) = 0;
  virtual void purge_rows() = 0;

  // Ascending.
  virtual Result<std::vector<SegmentNumber>> segments() = 0;
  // Makes an empty one that outlasts a power cut.
  virtual Result<> create(SegmentNumber segment) = 0;
  // Writes the pieces at the segment's end, which is `offset`, and fills the last block with zeros.
  virtual Result<> append(SegmentNumber segment, uint64_t offset, std::span<const std::string_view> pieces) = 0;
  virtual Result<> sync(SegmentNumber segment) = 0;
  // Gives fewer bytes at the segment's end, and `data_loss` if there is no such segment.
  virtual Result<std::string> read(SegmentNumber segment, uint64_t offset, uint64_t size) = 0;
  // A number that no copy of the segment has.
  virtual Result<uint64_t> place_of(SegmentNumber segment) = 0;
  virtual void remove(SegmentNumber segment) = 0;

  // A number kept beside the segments. A power cut may undo its rises, but not its falls.
  virtual uint64_t mark() const = 0;
  virtual Result<> set_mark(uint64_t mark) = 0;
};

}  // namespace kestrel::store::logged
