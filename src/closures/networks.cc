#include "closures/networks.h"

#include <algorithm>

namespace kestrel::closures {

Networks::Networks(OpenRoads& roads)
    : roads_(roads), out_(searches(Way::kOut)), in_(searches(Way::kIn)), ranks_(roads.map()) {}

Networks::Searches Networks::searches(Way way) {
  const map::Map& map = roads_.map();
  const map::Reach::Steps steps = roads_.steps(&OpenRoads::open_turns, way);
  const auto is_public = [&map](SegmentId id) { return !map::is_zoned(map, id); };
  return {.large{map, {.steps = steps, .enough_size = kMainSegments, .is_anchor = is_public, .heads_for_joined = true}},
          .small{map, {.steps = steps, .is_goal = [this](SegmentId id) { return is_in_small_network(id); }}},
          .town{map, {.steps = steps, .enough_size = map::kOwnNetworkSegments, .is_anchor = is_public}},
          .anyhow{map,
                  {.steps = roads_.steps(&OpenRoads::turns, way),
                   .is_goal = [this, way](SegmentId id) { return going(way).large.is_joined(id); },
                   .is_anchor = is_public}}};
}

bool Networks::is_joined_to_town(SegmentId id, Way way) {
  map::Reach& town = going(way).town;
  return town.is_joined(id) || town.piece_of(id).size >= map::kOwnNetworkSegments;
}

// Of pieces that are equally large, all count.
bool Networks::is_in_small_network(SegmentId id) {
  if (roads_.map().segment(id).has(map::Segment::kIsland) || roads_.is_closed(id)) return false;
  const auto has_larger = [&](map::Reach& anyhow) {
    return anyhow.is_joined(id) || anyhow.piece_of(id).largest_ahead > anyhow.piece_of(id).size;
  };
  if (ranks_[id] == Rank::kUnknown && !has_larger(out_.anyhow) && !has_larger(in_.anyhow)) {
    const std::vector<SegmentId> members = out_.anyhow.members_of(out_.anyhow.piece_of(id));
    const auto size_at = [&](SegmentId member) {
      const map::Reach::Piece piece = out_.large.piece_of(member);
      return piece.has_anchor ? piece.size : 0;
    };
    uint32_t largest = 2;
    for (const SegmentId member : members) largest = std::max(largest, size_at(member));
    for (const SegmentId member : members) ranks_[member] = size_at(member) == largest ? Rank::kLargest : Rank::kLesser;
  }
  return ranks_[id] == Rank::kLargest;
}

}  // namespace kestrel::closures
