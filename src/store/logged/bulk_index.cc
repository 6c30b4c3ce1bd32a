#include "store/logged/bulk_index.h"

#include "base/text.h"

namespace kestrel::store::logged {

Result<> BulkIndex::load(const Disk::Row& stored) {
  const auto number = parse_number<SegmentNumber>(std::string_view{stored.key}.substr(1));
  pb::Changes rows;
  if (!number || !rows.ParseFromString(stored.value)) return error(Code::kDataLoss, "a segment's index is malformed");
  for (pb::Change& row : *rows.mutable_changes()) put(*number, std::move(row));
  segments_[*number].is_saved = true;
  return {};
}

void BulkIndex::put(SegmentNumber segment, pb::Change row) {
  auto next = links_.lower_bound(row.key());
  if (next != links_.end() && next->first == row.key()) next = drop(next);
  Segment& home = segments_[segment];
  home.number = segment;
  home.is_saved = false;
  const auto placed = home.rows.insert(home.rows.end(), std::move(row));
  links_.emplace_hint(next, placed->key(), Link{&home, placed});
}

void BulkIndex::erase(std::string_view from, std::string_view until) {
  for (auto link = links_.lower_bound(from); link != links_.end() && link->first < until;) link = drop(link);
}

std::vector<BulkIndex::Found> BulkIndex::find(std::string_view from, std::string_view until, size_t max_bytes) const {
  std::vector<Found> found;
  size_t bytes = 0;
  for (auto link = links_.lower_bound(from); link != links_.end() && link->first < until && bytes < max_bytes; ++link) {
    found.push_back({link->second.segment->number, *link->second.row});
    bytes += found.back().row.size();
  }
  return found;
}

void BulkIndex::save(std::vector<Disk::Change>& changes) {
  for (auto& [number, segment] : segments_) {
    if (std::exchange(segment.is_saved, true)) continue;
    const std::string key = kFirstKey + std::to_string(number);
    if (segment.rows.empty()) {
      changes.push_back({.key = key, .until = key + '\0'});
      continue;
    }
    pb::Changes rows;
    rows.mutable_changes()->Add(segment.rows.begin(), segment.rows.end());
    changes.push_back({key, std::make_shared<const std::string>(rows.SerializeAsString())});
  }
  std::erase_if(segments_, [](const auto& numbered) { return numbered.second.rows.empty(); });
}

BulkIndex::Links::iterator BulkIndex::drop(Links::iterator link) {
  const auto [segment, row] = link->second;
  const auto next = links_.erase(link);
  segment->rows.erase(row);
  segment->is_saved = false;
  return next;
}

}  // namespace kestrel::store::logged
