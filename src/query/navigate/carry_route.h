// Finds a route of one map in another, road by road, as live speeds are carried over. See map/identity/same_road.h.
#pragma once

#include <optional>
#include <vector>

#include "map/path.h"

namespace kestrel::query {

// Its legs borrow its segments, so it cannot be copied.
struct CarriedRoute {
  CarriedRoute() = default;
  CarriedRoute(CarriedRoute&&) = default;
  CarriedRoute& operator=(CarriedRoute&&) = default;

  std::vector<SegmentId> segments;
  std::vector<map::Path> legs;
};

// Nothing if a road of the route is gone or redrawn, or one of its turns is no longer allowed. Both maps must be of the
// route's profile.
std::optional<CarriedRoute> carry_route(const map::Map& from, std::span<const map::Path> legs, const map::Map& to);

}  // namespace kestrel::query
