// Shut roads that would be short cuts between streets which are themselves behind shut entrances.
//
// The map's own rules keep only the main network's traffic off shut roads. A *short cut* is a turn onto shut roads
// whose every way off can also be reached by open turns nearby. Only trips that end on those roads may take it, as an
// approach.
#pragma once

#include <map>

#include "closures/open_roads.h"

namespace kestrel::closures {

// Works out only what it is asked. Borrows the roads.
class ShortCuts {
 public:
  // No turn is one if `is_exempt` holds for the segment before it, or for one of those roads.
  ShortCuts(OpenRoads& roads, std::function<bool(SegmentId)> is_exempt);
  ShortCuts(const ShortCuts&) = delete;
  ShortCuts& operator=(const ShortCuts&) = delete;

  bool has(map::TurnKey turn);
  // Whether one leads to the segment by shut turns alone.
  bool lead_to(SegmentId id) { return roads_.ends_shut_turn(id) && behind_.is_joined(id); }
  // As an approach.
  bool need(map::TurnKey turn) { return has(turn) || (is_shut(turn) && lead_to(turn.from)); }

 private:
  bool is_shut(map::TurnKey turn) { return roads_.is_shut_but_allowed(turn) && roads_.is_open(turn); }
  void append_shut_ways_in(SegmentId id, std::vector<SegmentId>& before);
  bool ends_one(SegmentId id);
  bool judge(map::TurnKey turn);

  OpenRoads& roads_;
  const std::function<bool(SegmentId)> is_exempt_;
  std::map<map::TurnKey, bool> verdicts_;
  map::Reach behind_;
};

}  // namespace kestrel::closures
