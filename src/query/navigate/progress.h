// How far a driver has got along the route that a Navigate call sends. It depends on no speeds.
#pragma once

#include "overlay/costs.h"
#include "query/navigate/driver_fit.h"

namespace kestrel::query {

// Borrows the route's segments.
struct Progress {
  // Of the remainder, and then of the later legs.
  std::vector<SegmentId> segments_left() const;

  // A Remainder's, unless that is "closed". An error if the segments are no route.
  Result<std::string_view> problem;
  DriverFit driver;
  // Those of the leg that is being driven. Any before lead to stops that have been made.
  std::span<const SegmentId> segments;
  // A tail of those, and empty if there is a problem.
  map::Path remainder;
  // A tail of that: what is left if the driver is at the last of several equally likely places.
  map::Path least_remainder;
  // The segments before the first where the driver may be. Those that are said to be passed are never sent again.
  size_t passed = 0;
  // From each stop on.
  std::vector<map::Path> later_legs;
  bool may_leave_stops = true;
};

// `route` has the request's segments, with the map's own in place of arrival copies.
Progress find_progress(const overlay::Costs& costs, const v1::NavigateRequest& request, const map::SnapRule& rule,
                       std::span<const SegmentId> route);

// Whether a trip from there would set off forwards, and not turn round or start at a junction behind.
bool is_sent_on_from(const overlay::Costs& costs, const map::SnapRule& rule, map::Position at);

}  // namespace kestrel::query
