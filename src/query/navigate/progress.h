// How far a driver has got along the route that a Navigate call sends. It depends on no speeds.
#pragma once

#include "query/navigate/course.h"

namespace kestrel::query {

// This borrows the route's segments, which must outlive it.
struct Progress {
  // Returns the segments of the remainder, followed by those of the later legs.
  std::span<const SegmentId> segments_left() const;
  // How many of `segments` lie before the remainder.
  size_t segments_driven() const { return remainder.segments.data() - segments.data(); }

  // A Remainder's, unless that is "closed". An error if the segments are no route.
  Result<std::string_view> problem;
  // Those of the leg that is being driven. Any before lead to stops that have been made.
  std::span<const SegmentId> segments;
  // What is left of that leg, which is nothing if there is a problem.
  map::Path remainder;
  // Each of these legs starts at a stop. The first `dropped_stops` begin at stops that are ahead, though the call no
  // longer lists them.
  std::vector<map::Path> later_legs;
  size_t dropped_stops = 0;
  // A tail of the remainder: what is left if the driver is at the last of several equally likely places.
  map::Path least_remainder;
  // The first segment that the next call may need, in the array of those sent.
  const SegmentId* first_needed = nullptr;
  // Whether earlier fixes show the driver's place and direction better than the last one alone.
  bool is_followed = false;
  bool is_fix_a_stray = false;
  // Whether the driver is on the way out of a closure that the route was planned with.
  bool is_on_way_out = false;
  // Whether the call's own token has said where the driver was.
  bool is_remembered = false;
  // The driver's next call brings this token back. It has no legs if the route does not lead to the destination.
  pb::Token token;
};

// `route` has the map's own segments in place of arrival copies. `remembered` may be null.
Progress find_progress(const Ground& ground, const v1::NavigateRequest& request, std::span<const SegmentId> route,
                       const Remembered* remembered);

}  // namespace kestrel::query
