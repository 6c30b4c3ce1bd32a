// Rules that hold only at times: conditional access, one-way streets, gates and turn bans.
//
// The map's graph holds all that is allowed at some time, and these rules take from it. Hours for destination traffic
// only are banned turns: a car that enters such a road has one turn onto the original, which is then banned, and one
// onto a copy, which does not lead out again. So cars inside can leave, and trips can end there.
#pragma once

#include <cstdint>
#include <vector>

#include "map/map.h"

namespace kestrel::map {

// All ascending, with copies included.
struct InForce {
  bool operator==(const InForce&) const = default;

  // The segments that nobody may enter.
  std::vector<SegmentId> closed;
  // Indexes into Map::Arrays::turns.
  std::vector<uint32_t> banned_turns;
  // Those of them that are banned only to through traffic.
  std::vector<uint32_t> liftable_turns;
  // Turns that pass a shut gate or enter a shut road, and those of them at gates that may have a way round.
  std::vector<uint32_t> shut_turns;
  std::vector<uint32_t> gate_turns;
};

// The segment from which one of Map::Arrays::turns is made.
SegmentId start_of_turn(const Map& map, uint32_t turn);

// Depends on the map's bytes alone, which hold its time zone's offsets, so every node gets the same. Rules start and
// end on whole minutes. If the map has several time zones, a rule is in force while it is so in any of them.
InForce rules_in_force(const Map& map, int64_t unix_ms);

}  // namespace kestrel::map
