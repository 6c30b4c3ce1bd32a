// How a car that is under way passes a place. It stays bound by a restriction via ways that it is partway through. A
// zone lets it out again, as it had business there. See Segment for the copies that remember either.
#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "map/barriers.h"
#include "map/placing/snap.h"

namespace kestrel::map {

// The segment on which a car goes on after it has stopped on `arrived`: the same one, unless that is a zone's copy.
SegmentId segment_after_stop(const Map& map, SegmentId arrived);

// Whether closures and restrictions leave a car on a segment a lawful way on, be it by an avoided road.
bool has_way_on(const Map& map, const MapBarriers& barriers, SegmentId from);

// Moves the start of a car whose trail has entered a restriction via ways onto that one's copy, unless it has no way on
// from there.
void bind_to_restriction(const Map& map, const MapBarriers& barriers, const Pin& car, Snap& start);

// Where the map itself binds a start that has no way on, adds the copy that is free of the restriction.
void free_from_restriction(const Map& map, const MapBarriers& barriers, Snap& start);

// A stop at a shut gate gives a car no business behind it. So this drops the positions on that side, unless there are
// no others.
Snap outside_gates(const Map& map, const MapBarriers& barriers, Snap snap);

// One way to pass a place without turning round. All its positions are one place on one original and its copies.
struct Pass {
  std::span<const Position> arrivals() const { return {arrival_list.data(), arrival_list.size()}; }

  // Ascending.
  boost::container::small_vector<Position, 2> arrival_list;
  Position departure;
};
// A crossing of two-way streets has eight.
using Passes = boost::container::small_vector<Pass, 8>;

// Every position of append_arrivals is among the arrivals of exactly one.
Passes passes_at(const Map& map, const Snap& snap);

// One way to stop at a place and go on, turning round if need be, but never past a barrier, a ban or a closed road.
struct Halt {
  Snap arrivals;
  Snap departures;
  // If there are any, the car arrives only at these. They are one place on one original or its copies, ascending.
  std::vector<Position> only_arrivals;
};

// Takes the snap where a trip to the place ends. Each of its positions is among the arrivals of exactly one, and on a
// plain street or at a crossing of two-way streets there is only one.
std::vector<Halt> halts_at(const Map& map, const MapBarriers& barriers, const Snap& snap);

// The same as a rule has them. From version 6 on, a car that stops within a restriction via ways, or just before one,
// is still bound by it, unless that leaves it no way on. Each position of append_arrivals then has exactly one.
std::vector<Halt> halts_at(const Map& map, const MapBarriers& barriers, const Snap& snap, const SnapRule& rule);

// Whether open turns and turning round take a car from one position of a stop to another. Both are on originals.
bool may_halt_and_leave(const Map& map, const MapBarriers& barriers, Position arrival, Position departure);

// Where version 6 of the rule starts the next leg of a tour, for a car that has stopped at `arrived`. `own` is the stop
// as a start, which may lie elsewhere if barriers have moved the stop.
Snap start_after_stop(const Map& map, const MapBarriers& barriers, const SnapRule& rule, Position arrived,
                      bool goes_straight, const Snap& own);

}  // namespace kestrel::map
