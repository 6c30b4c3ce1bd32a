#include "closures/open_roads.h"

#include <algorithm>

#include "map/paging/impatience.h"

namespace kestrel::closures {
namespace {

using map::TurnKey;

void keep_if(Turns& turns, const auto& is_kept) {
  turns.erase(std::remove_if(turns.begin(), turns.end(), std::not_fn(is_kept)), turns.end());
}

}  // namespace

boost::container::small_vector<SegmentId, 4> family_of(const map::Map& map, SegmentId id) {
  boost::container::small_vector<SegmentId, 4> family{map.original_of(id)};
  for (id = family[0].next(); map.segments().contains(id) && map.segment(id).has(map::Segment::kCopy); id = id.next()) {
    family.push_back(id);
  }
  return family;
}

OpenRoads::OpenRoads(const map::Map& map, map::Predecessors& predecessors, const Barred& barred)
    : map_(map),
      predecessors_(predecessors),
      barred_(barred),
      marks_(map),
      runs_read_(map.segments().size() / kRunSegments + 1) {
  for (const SegmentId id : barred.closed) marks_[id] |= kClosed;
  for (const TurnKey turn : barred.ruled_out) marks_[turn.to] |= kEndsRuledTurn;
  for (const TurnKey turn : barred.shut) marks_[turn.to] |= kEndsShutTurn;
}

std::span<const map::Turn> OpenRoads::turns_from(SegmentId id) const {
  for (const map::Turn& turn : map_.turns(id)) map::await_roads(map_, turn.to);
  return map_.turns(id);
}

std::span<const SegmentId> OpenRoads::ways_into(SegmentId id) {
  const std::span<const SegmentId> before = predecessors_.of(id);
  for (const SegmentId from : before) map::await_roads(map_, from);
  return before;
}

bool OpenRoads::is_ruled_out(TurnKey turn) {
  return has(turn.to, kEndsRuledTurn) && std::ranges::binary_search(barred_.ruled_out, turn);
}

bool OpenRoads::is_shut(TurnKey turn) {
  return std::ranges::any_of(alike(map::model_of(map_, turn.from), turn.to),
                             [&](TurnKey like) { return is_ruled_out(like) || is_shut_but_allowed(like); });
}

Turns OpenRoads::turns(SegmentId id, Way way) {
  Turns found;
  if (way == Way::kOut) {
    for (const map::Turn& turn : turns_from(id)) found.push_back({turn.to, id});
  } else {
    for (const SegmentId from : ways_into(id)) found.push_back({id, from});
  }
  return found;
}

Turns OpenRoads::open_turns(SegmentId id, Way way) {
  Turns found = turns(id, way);
  keep_if(found, [&](TurnKey turn) { return is_open(turn); });
  return found;
}

Turns OpenRoads::last_resorts(SegmentId id, Way way) {
  Turns found;
  const bool is_model = map::model_of(map_, id) == id;
  if (way == Way::kOut) {
    if (!is_model) return found;
    for (const map::Turn& turn : turns_from(id)) found.push_back({map::model_of(map_, turn.to), id});
  } else if (is_model) {
    for (const SegmentId onto : IdRange<SegmentId>{id, map::zone_copies_of(map_, id).last}) {
      for (const SegmentId from : ways_into(onto)) {
        if (map::model_of(map_, from) != from) continue;
        found.push_back({id, from});
        for (const SegmentId copy : map::zone_copies_of(map_, from)) found.push_back({id, copy});
      }
    }
    keep_if(found, [&](TurnKey turn) {
      return std::ranges::none_of(alike(turn.from, id), [&](TurnKey like) { return is_open(like); });
    });
  }
  keep_if(found, [&](TurnKey turn) { return is_last_resort(turn); });
  std::sort(found.begin(), found.end());
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

map::Reach::Steps OpenRoads::steps(Turns (OpenRoads::*turns_of)(SegmentId, Way), Way way) {
  return [this, turns_of, way](SegmentId id, std::vector<SegmentId>& next) {
    for (const TurnKey turn : (this->*turns_of)(id, way)) next.push_back(far_end(turn, way));
  };
}

bool OpenRoads::is_last_resort(TurnKey turn) {
  const bool is_own = std::ranges::count(turns_from(turn.from), turn.to, &map::Turn::to) > 0;
  if (is_closed(turn.to) || (is_own && !is_ruled_out(turn))) return false;
  const auto is_banned_to_all = [&](TurnKey like) {
    return is_ruled_out(like) && !std::ranges::binary_search(barred_.liftable, like);
  };
  return std::ranges::none_of(alike(turn.from, turn.to), is_banned_to_all) &&
         std::ranges::none_of(alike(map::model_of(map_, turn.from), turn.to), is_banned_to_all);
}

Turns OpenRoads::alike(SegmentId from, SegmentId to) const {
  Turns found;
  for (const map::Turn& turn : turns_from(from)) {
    if (map::model_of(map_, turn.to) == map::model_of(map_, to)) found.push_back({turn.to, from});
  }
  return found;
}

}  // namespace kestrel::closures
