// What the route and the match service share.
#pragma once

#include <set>

#include "api/osrm/url.h"
#include "api/osrm/writer.h"
#include "directions/leg.h"

namespace kestrel::api::osrm {

// The points that legs run between, of at least two. The others are only passed through.
std::vector<size_t> take_waypoints(Url& url);

// How a caller wants routes written.
class RouteFormat {
 public:
  // Takes its options.
  explicit RouteFormat(Url& url);

  bool needs_segment_times() const { return steps_ || !annotations_.empty() || overview_ == "by_legs"; }
  // The members of a route.
  void write(Writer& json, const map::Map& map, const v1::RouteResponse& answer,
             std::span<const size_t> waypoints) const;

 private:
  void take_annotations(Url& url);
  void write_annotation(Writer& json, const directions::Leg& leg) const;

  bool steps_;
  std::string_view geometry_format_;
  std::string_view overview_;
  std::set<std::string, std::less<>> annotations_;
};

}  // namespace kestrel::api::osrm
