// The route of a Navigate call on the snapshot's map, with how it was planned and how far the driver has got.
#pragma once

#include "map/library.h"
#include "query/navigate/progress.h"

namespace kestrel::query {

// Its progress borrows its segments, so it cannot be copied.
struct Trip {
  Trip() = default;
  Trip(Trip&&) = default;

  // The map's own, in place of arrival copies, which another snapshot may lack.
  std::vector<SegmentId> segments;
  // Whether those are what is left of a route of another map, and not the request's.
  bool is_carried_over = false;
  bool continue_straight = false;
  google::protobuf::RepeatedPtrField<pb::Token::Spot> asked_stops;
  Progress progress;
};

// A route of another map is carried over if that is among `maps`, which may be null.
Trip find_trip(const overlay::Costs& costs, const v1::NavigateRequest& request, const map::SnapRule& rule,
               const map::Library* maps);

}  // namespace kestrel::query
