// Where the API's points lie on the map.
#pragma once

#include "kestrel/v1/kestrel.pb.h"
#include "map/placing/snap_rule.h"
#include "tools/check/dijkstra.h"

namespace kestrel::check {

// Where a trip from the point may start, and where a trip to it may end.
Positions departures_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule = map::kSnapRule,
                        const map::MapBarriers& barriers = {});
Positions arrivals_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule = map::kSnapRule,
                      const map::MapBarriers& barriers = {});

// Where a driver may start who goes first to a waypoint, and may be just past that.
Positions departures_for(const map::Map& map, const v1::Point& driver, const v1::Point& waypoint,
                         const map::SnapRule& rule, const map::MapBarriers& barriers);
// The same for trips that go straight to these ends.
Positions departures_for(const map::Map& map, const v1::Point& driver, std::span<const v1::Point* const> ends,
                         const map::SnapRule& rule, const map::MapBarriers& barriers);

// Where a leg of a tour may end, if another follows.
Positions arrivals_to_go_on(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                            const map::MapBarriers& barriers);
// Where a leg of a tour may start, if the one before has ended at `arrived`.
Positions departures_after(const map::Map& map, map::Position arrived, bool goes_straight, const v1::Point& point,
                           const map::SnapRule& rule, const map::MapBarriers& barriers);

// One way to pass a waypoint: a car that has come to one of the arrivals may go on from any of the departures.
struct Stop {
  Positions arrivals;
  Positions departures;
  // A route takes as many of these as it can.
  bool is_shut_in = false;
};
// A route's flaws count before its time. Each shut-in stop outweighs coming back to the first.
inline int flaws_of(const Stop& stop, bool comes_back) { return int{comes_back} - 2 * int{stop.is_shut_in}; }
std::vector<Stop> stops_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                           const map::MapBarriers& barriers, bool goes_straight);
// Those of a driver's starts that go to one of the ways to pass the first waypoint. From version 7 of the rule on,
// a start that is at the waypoint drives off and comes back to it only if the trip cannot go on otherwise.
Positions starts_to(const Stop& stop, std::span<const Stop> all, Positions starts, const map::SnapRule& rule);
// For a car that leaves as it has arrived.
std::vector<Stop> straight_through(const map::Map& map, const Positions& arrivals);

// A position on an original, and the same place on each of its copies.
Positions with_copies(const map::Map& map, map::Position position);

}  // namespace kestrel::check
