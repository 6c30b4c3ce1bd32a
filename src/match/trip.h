// The path that a whole trace was driven on. It depends on the map and the fixes alone. See
// journal/trips-from-traces.md.
#pragma once

#include <span>
#include <vector>

#include "map/path.h"
#include "map/placing/snap_rule.h"
#include "match/fix.h"

namespace kestrel::match {

// Where on the path a fix was taken.
struct Mark {
  // How the car came here from the mark before.
  enum class Way : uint8_t {
    kFollowed,
    // These two take the likeliest roads: for long there were no fixes, or only fixes that fit no road.
    kNoFixes,
    kOffRoad,
    // The path jumps.
    kNoRoad,
    // The phone gave one place for minutes. The car is taken to have stood, but may have driven off and come back.
    kSamePlace,
    // Taking other fixes for true is nearly as likely, and gives another length. Or no vehicle drives this fast.
    kDisputed,
  };

  // A gap of these two kinds spans fixes that have their places.
  bool spans_marks() const { return way == Way::kSamePlace || way == Way::kDisputed; }

  uint32_t fix = 0;
  // Into the trip's segments.
  uint32_t segment_index = 0;
  map::Position position;
  Way way = Way::kFollowed;
  // The path goes on from the same place on the next segment.
  bool turns_round = false;
  // From the first mark. A jump counts as a straight line.
  uint64_t driven_cm = 0;
};

struct Trip {
  // The way to a mark from the one before, unless the path jumps there.
  map::Path path_to(size_t mark) const;
  uint64_t length_cm() const { return marks.empty() ? 0 : marks.back().driven_cm; }

  // Originals, in driving order.
  std::vector<SegmentId> segments;
  // One for each fix that was not left out. Empty if no fix is near a road.
  std::vector<Mark> marks;
  // Fixes before the first mark, or after the last, were left out and lie over 100 m from it.
  bool lacks_start = false;
  bool lacks_end = false;
  // Roughly the chance that the length is right to 2% or 50 m.
  float confidence = 0;
};

// The fixes' times must all be 0 if they are not known. Fails with `invalid_argument` if they fall, or if the search
// grows too large. Where the map lacks the road that was driven, one that `keeps_to_roads` drives round and does not
// jump. From version 7 of the rule, a fix that is sent again changes nothing, and a drive that is too fast for its
// vehicle has no confidence.
Result<Trip> match_trip(const map::Map& map, std::span<const Fix> fixes, bool keeps_to_roads = false,
                        const map::SnapRule& rule = map::kSnapRule);

}  // namespace kestrel::match
