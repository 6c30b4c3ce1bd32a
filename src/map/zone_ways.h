// Streets that closures have shut in, but for a service, private or destination-only road.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "map/barriers.h"
#include "map/reach.h"

namespace kestrel::map {

class OpenGround;

// An *area* is a connected group of open segments that have lost their way to a network. It gets spare turns into and
// out of a zone only if that gives nobody a way through: no open street leads into the area, and the zone meets the
// other streets at one junction.
class ZoneWays {
 public:
  explicit ZoneWays(OpenGround& ground);

  // The spare turns from a segment of an area onto a zone, and those onto it from the zone's copies.
  std::vector<SegmentId> ways_on_from(SegmentId id);
  std::vector<SegmentId> ways_onto(SegmentId id);

 private:
  struct Way {
    JunctionId gate;
    // The zone's segments that lead from the area to the gate, ascending.
    std::vector<SegmentId> segments;
  };

  bool is_in_area(SegmentId id);
  bool is_zoned(SegmentId id) const;
  // The gate is not valid if the area gets no turns.
  const Way& way_of(SegmentId member);
  std::vector<SegmentId> entrances_from(SegmentId id);
  Way way_from(SegmentId entrance);
  bool is_entered_only_at(SegmentId copy, JunctionId gate, uint32_t area);

  OpenGround& ground_;
  const Map& map_;
  // An index of `ways_` from 1, or 0.
  SegmentTable<uint32_t> area_of_;
  std::deque<Way> ways_;
};

}  // namespace kestrel::map
