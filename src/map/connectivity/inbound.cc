#include "map/connectivity/inbound.h"

#include <unordered_set>

#include "map/barriers.h"

namespace kestrel::map {

std::vector<SegmentId> inbound_segments(const Map& map) {
  // A copy has its original's flag, but may itself lead nowhere.
  const auto is_mainland = [&](SegmentId id) {
    return !map.segment(id).has(Segment::kIsland) && !map.segment(id).has(Segment::kCopy);
  };
  std::vector<SegmentId> ahead;
  for (const SegmentId id : map.segments()) {
    if (map.segment(id).has(Segment::kIsland)) ahead.push_back(id);
  }
  std::unordered_set<SegmentId> unproven(ahead.begin(), ahead.end());
  std::vector<TurnKey> turns;
  std::vector<SegmentId> leading_out;
  for (size_t at = 0; at < ahead.size(); ++at) {
    for (const Turn& turn : map.turns(ahead[at])) {
      turns.push_back({turn.to, ahead[at]});
      if (is_mainland(turn.to)) {
        leading_out.push_back(turn.to);
      } else if (unproven.insert(turn.to).second) {
        ahead.push_back(turn.to);
      }
    }
  }
  std::ranges::sort(turns);
  for (size_t at = 0; at < leading_out.size(); ++at) {
    for (const TurnKey turn : std::ranges::equal_range(turns, leading_out[at], {}, &TurnKey::to)) {
      if (unproven.erase(turn.from) > 0) leading_out.push_back(turn.from);
    }
  }
  std::erase_if(leading_out, [&](SegmentId id) { return is_mainland(id) || map.segment(id).has(Segment::kCopy); });
  std::ranges::sort(leading_out);
  return leading_out;
}

}  // namespace kestrel::map
