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
  // Those on which a bicycle must be walked.
  std::vector<SegmentId> walked;
  // Indexes into Map::Arrays::turns.
  std::vector<uint32_t> banned_turns;
  // Those of them that are banned only to through traffic.
  std::vector<uint32_t> liftable_turns;
  // Turns that pass a shut gate or enter a shut road, and those of them at gates that may have a way round.
  std::vector<uint32_t> shut_turns;
  std::vector<uint32_t> gate_turns;
};

// A rule of a whole segment that is its own exception. Releases up to 0.9.0 take it for one that never holds.
inline bool is_for_walking(const TimedRule& rule) { return rule.turn == TimedRule::kNone && rule.unless == rule.when; }
bool has_hours_for_walking(const Map& map, SegmentId segment);

// Gives those of the `walked` that lie in a range at most a walker's speed. `speeds` are the range's.
void slow_to_walking(std::span<const SegmentId> walked, IdRange<SegmentId> range, std::span<Speed> speeds);

// The segment from which one of Map::Arrays::turns is made.
SegmentId start_of_turn(const Map& map, uint32_t turn);

// Each rule goes by the clock, the holidays and the sun of its own place, and starts and ends on whole minutes. Depends
// on the map's bytes alone, so every node gets the same.
// It gives what is in force in any of so many minutes from then on, which are at most 32.
InForce rules_in_force(const Map& map, int64_t unix_ms, int minutes = 1);

}  // namespace kestrel::map
