// The legs of the route that a Navigate call sends as one list of segments.
#pragma once

#include <functional>

#include "kestrel/v1/kestrel.pb.h"
#include "query/navigate/token.h"
#include "query/points.h"

namespace kestrel::query {

// The map that a route is of, and how a call's points are placed on it. Borrows all.
struct Ground {
  const map::Map& map;
  const map::MapBarriers& barriers;
  const map::SnapRule& rule;
  std::function<map::Pin(const v1::Point&, Role)> pin_of;
  // The map is no longer served, so where closures moved the route's points is not known. A token is then believed.
  bool is_bygone = false;
};

// A course borrows the route's segments, which must outlive it.
struct Course {
  // A reason to think that the driver is past a place. It is weighed once, with the call's last fix.
  struct Sign {
    // The driver is on this segment or a later one, and on this one at least at the offset.
    size_t index = 0;
    uint16_t offset = 0;
    // This is added to the cost of any place that lies before that one.
    float cost = 0;
    // Whether a stop that has been made may lie somewhere on the segment.
    bool may_be_stop = false;
    // Whether the route turns round to enter the segment.
    bool turns_round = false;
  };

  // Up to the next stop, or the destination.
  std::span<const map::Path> legs_under_way() const { return std::span{legs}.first(next + 1); }

  // A tail of those that were sent. The legs divide it up.
  std::span<const SegmentId> segments;
  std::vector<map::Path> legs;
  // The leg to the next stop. Any before lead to stops that the call no longer lists.
  size_t next = 0;
  std::vector<Sign> signs;
  // Without a token: the index of each segment of the first leg that leads into a closure and on through it, in order.
  std::vector<size_t> closures;
  // Whether the legs come from a token. If not, a stop that has been made may hide in the first.
  bool is_as_planned = false;
  bool may_end_either_way = false;
};

// Nothing unless the route makes the request's stops and ends at its destination. `remembered` may be null.
std::optional<Course> read_course(const Ground& ground, const v1::NavigateRequest& request,
                                  std::span<const SegmentId> route, const Remembered* remembered);

// Whether a leg to a stop or to the destination may end on a segment: where it was asked for, or where barriers move
// it.
bool lies_at(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& point, Role role, SegmentId last);

// How many of the first `passed` segments a caller without a token can leave out, and still show its stops.
size_t without_hiding_stops(const Ground& ground, const Course& course, size_t passed);

// Whether the two are the directions of one road.
bool turns_round(const map::Map& map, SegmentId from, SegmentId to);

}  // namespace kestrel::query
