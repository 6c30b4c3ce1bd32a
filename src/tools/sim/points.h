// Places on roads as points of the API.
#pragma once

#include "kestrel/v1/kestrel.pb.h"
#include "map/geometry.h"
#include "tools/sim/stretch.h"

namespace kestrel::sim {

inline void write_pin(Coordinate pin, v1::Point& point) {
  point.set_lon(pin.lon());
  point.set_lat(pin.lat());
}

inline void write_point(const map::Pose& pose, v1::Point& point) {
  write_pin(pose.place, point);
  point.set_heading(pose.heading);
}

template <typename Request>
Request request_for(Profile profile) {
  Request request;
  if (profile != Profile::kCar) request.set_profile(std::string{name_of(profile)});
  return request;
}

// A route that drives along a stretch.
inline v1::RouteRequest route_along(const map::Map& map, const Stretch& stretch) {
  auto request = request_for<v1::RouteRequest>(map.profile());
  for (const map::Position position : stretch.waypoints(map)) {
    write_point(map::pose_at(map, position), *request.add_points());
  }
  return request;
}

}  // namespace kestrel::sim
