#pragma once

#include <set>

#include "api/osrm/leg.h"
#include "api/osrm/url.h"
#include "api/osrm/writer.h"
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
  void take_annotations(Url& url);
  void write_route(Writer& json, const map::Map& map, const v1::RouteResponse& answer) const;
  void write_annotation(Writer& json, const Leg& leg) const;

  // The points that legs run between. The others are only passed through.
  std::vector<size_t> waypoints_;
  bool skip_waypoints_;
  bool with_hints_;
  bool steps_;
  std::string_view geometry_format_;
  std::string_view overview_;
  std::set<std::string, std::less<>> annotations_;
};

}  // namespace kestrel::api::osrm
