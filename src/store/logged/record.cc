#include "store/logged/record.h"

#include <cstring>

#include "base/hash.h"

namespace kestrel::store::logged {
namespace {

struct Head {
  uint64_t checksum = 0;
  uint64_t sequence = 0;
  uint64_t list_bytes = 0;
};

uint64_t checksum_of(std::string_view list, const Place& place, uint64_t sequence) {
  return hash64(list, mix64(mix64(mix64(place.salt ^ place.segment) ^ place.offset) ^ sequence));
}

void place_values(Record& record, uint64_t offset) {
  for (pb::Change& change : *record.changes.mutable_changes()) {
    if (change.has_hash()) change.set_offset(offset);
    offset += change.size();
  }
  record.end = in_whole_blocks(offset);
}

}  // namespace

Result<Record> append_record(Medium& medium, const Place& place, uint64_t sequence,
                             const std::vector<Disk::Change>& changes) {
  Record record{.sequence = sequence};
  std::vector<std::string_view> pieces(2);
  for (const auto& [key, value, until] : changes) {
    pb::Change& change = *record.changes.add_changes();
    change.set_key(key);
    if (!value) {
      change.set_until(until);
    } else if (is_bulk(key)) {
      change.set_hash(hash64(*value));
      change.set_size(value->size());
      pieces.emplace_back(*value);
    } else {
      change.set_value(*value);
    }
  }
  const std::string list = record.changes.SerializeAsString();
  const Head head{checksum_of(list, place, sequence), sequence, list.size()};
  pieces[0] = {reinterpret_cast<const char*>(&head), sizeof head};
  pieces[1] = list;
  place_values(record, place.offset + sizeof head + list.size());
  return medium.append(place.segment, place.offset, pieces).map([&] { return std::move(record); });
}

std::optional<Record> parse_record(std::string_view segment, const Place& place) {
  Head head;
  if (place.offset + sizeof head > segment.size()) return std::nullopt;
  std::memcpy(&head, &segment[place.offset], sizeof head);
  const std::string_view list = segment.substr(place.offset + sizeof head, head.list_bytes);
  Record record{.sequence = head.sequence};
  if (head.checksum != checksum_of(list, place, head.sequence) ||
      !record.changes.ParseFromArray(list.data(), static_cast<int>(list.size()))) {
    return std::nullopt;
  }
  place_values(record, place.offset + sizeof head + list.size());
  if (record.end > segment.size()) return std::nullopt;
  for (const pb::Change& change : record.changes.changes()) {
    if (change.has_hash() && hash64(segment.substr(change.offset(), change.size())) != change.hash())
      return std::nullopt;
  }
  return record;
}

}  // namespace kestrel::store::logged
