// One write, as it lies in a segment.
#pragma once

#include <optional>

#include "store/logged/medium.h"
#include "store/logged/records.pb.h"

namespace kestrel::store::logged {

inline bool is_bulk(std::string_view key) { return key.starts_with(Disk::kBulkPrefix); }

struct Record {
  uint64_t sequence = 0;
  // With the offsets of the bulk values.
  pb::Changes changes;
  // Where the next record starts.
  uint64_t end = 0;
};

// Where a record lies. Its checksum holds nowhere else.
struct Place {
  uint64_t salt = 0;
  SegmentNumber segment = 0;
  uint64_t offset = 0;
};

// Does not sync it.
Result<Record> append_record(Medium& medium, const Place& place, uint64_t sequence,
                             const std::vector<Disk::Change>& changes);

// Empty unless the segment's bytes have a whole and sound one there.
std::optional<Record> parse_record(std::string_view segment, const Place& place);

}  // namespace kestrel::store::logged
