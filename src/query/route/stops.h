// The ways to pass the points of a trip, and the choice among them. Routes and a matrix's `via` share both.
#pragma once

#include <optional>
#include <tuple>

#include "map/placing/waypoints.h"
#include "query/points.h"

namespace kestrel::query {

// One way to pass a point: by one halt, or by one pass if the car must leave as it arrived.
struct Stop {
  // Adds it to a search's sources or targets.
  void add_to(const map::Map& map, Side& side) const;
  bool has_arrival(const map::Map& map, map::Position at) const;
  // Whether the car arrives and leaves at the same positions in both. They may be of different points.
  bool is_like(const Stop& other) const;

  int point = 0;
  // Where the car arrives, and where it leaves from.
  map::Snap snap;
  map::Snap departure;
  std::optional<map::Pass> pass;
  // closures::shut_in_waypoint explains when a stop is shut in.
  bool is_shut_in = false;
  // map::Halt explains these positions.
  std::vector<map::Position> only_arrivals;
};
using Stops = ShortList<Stop, 2>;

// Adds every way to pass one of the snapped points between two others. If barriers move it, `moved` lists it as a
// "point".
void add_waypoint(const overlay::Costs& costs, Snapped& snapped, int point, bool goes_straight, MovedPoints& moved,
                  Stops& stops);

// The positions from which a driver goes to one of the `stops`, which are the ways to pass the first waypoint. A
// position that is at that waypoint makes it at once. It makes it on a *later pass* only if the trip cannot go on
// otherwise. That holds from version 7 of placing on.
map::Snap start_for(const map::Map& map, const map::Snap& driver, std::span<const Stop> stops, const Stop& stop);

// How a tour's vehicle has come to a stop, under the barriers of the leg that led there.
struct MadeStop {
  Stop stop;
  map::Position arrived;
  bool is_on_closed_road = false;
};

// The stop as the next leg leaves it, under that leg's barriers. If those are the same there, so is the stop. The first
// of the snapped points is the stop's, placed as an end.
Stop stop_on_leaving(const overlay::Costs& costs, Snapped& snapped, const MadeStop& made);

// Where a car goes on from whose road has been closed while it stood at these positions. It faces the nearer way out,
// and stays at the junction if it has not yet left that.
map::Snap off_closed_road(const map::Map& map, const map::MapBarriers& barriers, const map::SnapRule& rule,
                          const map::Snap& standing);

// A way to have come to a stop.
struct Arrival {
  Arrival then(uint32_t leg_ms, bool ends_shut_in, bool is_later_pass = false) const {
    return {shut_in_stops + int{ends_shut_in}, has_later_pass || is_later_pass, time_ms + leg_ms, stops_ms + time_ms};
  }
  // The best makes the most stops where they were asked for, has no later pass if it can, and is then the fastest.
  bool beats(const std::optional<Arrival>& other) const { return !other || rank() < other->rank(); }
  std::tuple<int, bool, uint64_t, uint64_t> rank() const { return {-shut_in_stops, has_later_pass, time_ms, stops_ms}; }

  int shut_in_stops = 0;
  bool has_later_pass = false;
  uint64_t time_ms = 0;
  // The sum of the times to the stops before, so that one which is passed twice is made at the first pass.
  uint64_t stops_ms = 0;
};

}  // namespace kestrel::query
