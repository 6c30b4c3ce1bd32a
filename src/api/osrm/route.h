#pragma once

#include "api/osrm/route_format.h"
#include "client/methods.h"

namespace kestrel::api::osrm {

// OSRM's route service, as one Route call.
class Route {
 public:
  static constexpr const auto& kMethod = client::kRoute;

  explicit Route(Url url);
  void write(Writer& json, const map::Map& map, const v1::RouteResponse& answer) const;

  v1::RouteRequest request;

 private:
  std::vector<size_t> waypoints_;
  bool skip_waypoints_;
  bool with_hints_;
  RouteFormat format_;
};

}  // namespace kestrel::api::osrm
