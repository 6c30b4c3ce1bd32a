// A toll booth's own road can end at a point that OSM lacks (see booth.h). That point repeats the id of the node beside
// it on the booth's road. Callers know only OSM's nodes, so whatever reads or writes their ids must look past it.
#pragma once

#include "map/map.h"

namespace kestrel::map {

enum class SegmentEnd : uint8_t { kTail, kHead };

// Whether that end of a segment is such a point. It is false for the roads that adjoin the booth's.
bool has_added_point(const Map& map, SegmentId id, SegmentEnd end);

// Whether there is such a point at that very place. It takes a search.
bool is_added_point(const Map& map, Coordinate place);

// The id of the OSM node at that end, or of the first one beyond it if it is an added point.
int64_t node_at_or_beyond(const Map& map, SegmentId id, SegmentEnd end);

}  // namespace kestrel::map
