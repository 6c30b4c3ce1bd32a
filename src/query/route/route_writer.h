// Writes a route's reply from its legs. Routes with and without dwells share it, so that they read alike.
#pragma once

#include "directions/tolls.h"
#include "kestrel/v1/kestrel.pb.h"
#include "overlay/search.h"

namespace kestrel::query {

inline bool needs_times(const v1::RouteRequest& request) {
  return request.with_segment_times() || request.with_steps();
}
inline bool needs_segments(const v1::RouteRequest& request) { return request.with_positions() || needs_times(request); }

// A reply cannot hold a time of overlay::kNoPath or more.
inline tl::unexpected<Error> too_long_a_route() {
  return error(Code::kNotFound, "the route takes over 24 days; split it");
}

// Borrows its arguments.
class RouteWriter {
 public:
  // Until the snapshot has feature level 3, replies must be like those of 0.10.0.
  RouteWriter(const map::Map& map, const v1::RouteRequest& request, bool has_level_3, v1::RouteResponse& response)
      : map_(map), request_(request), has_level_3_(has_level_3), response_(response) {}

  // The route's segments from `first_copy` on stand for their arrival copies. There is a weight for each segment if the
  // request needs times. The leg's arrival counts only the driving.
  v1::Leg& add_leg(const overlay::Route& route, size_t first_copy, std::span<const map::Weight> weights);
  // Writes what the legs give together: the length, the line, the tolls and the steps.
  void finish();

  std::span<const Coordinate> line() const { return line_; }

 private:
  const map::Map& map_;
  const v1::RouteRequest& request_;
  const bool has_level_3_;
  v1::RouteResponse& response_;
  uint64_t length_cm_ = 0;
  std::vector<Coordinate> line_;
  std::vector<map::TollPiece> tolls_;
};

}  // namespace kestrel::query
