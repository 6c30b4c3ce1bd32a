// A route's legs, in the detail that steps and OSRM's annotations need.
#pragma once

#include <vector>

#include "kestrel/v1/kestrel.pb.h"
#include "map/map.h"

namespace kestrel::directions {

// The straight line between two successive OSM nodes, or the part of it that is driven.
struct Piece {
  int64_t from_node = 0;
  int64_t to_node = 0;
  Coordinate from;
  Coordinate to;
  double length_m = 0;
};

// The pieces of a segment between two offsets. There is always at least one.
std::vector<Piece> pieces_of(const map::Map& map, SegmentId segment, uint16_t from, uint16_t to);

// The driven part of one segment.
struct Drive {
  SegmentId segment;
  std::vector<Piece> pieces;
  double length_m = 0;
  uint32_t driving_ms = 0;
  // This is the time of the turn onto the next drive, and of the wait and the turn before this one if the leg starts
  // with those.
  uint32_t turn_ms = 0;
};

using Leg = std::vector<Drive>;

// Takes a route with its segment times. Parts of no length at either end of a leg are left out, unless it has no other.
std::vector<Leg> legs_of(const map::Map& map, const v1::RouteResponse& route);

// Goes on past a point that is only passed through. A segment that the point lies on stays one drive, and each piece
// starts at the node where the last has ended.
void extend(const map::Map& map, Leg& leg, const Leg& next);

// A toll booth's road can begin or end between two OSM nodes, so that two drives share a piece. This gives all of such
// a piece, with its time, to the first. The drives then no longer follow their segments, so make steps before.
Leg with_whole_pieces(Leg leg);

// The points of consecutive drives: the start of their first piece, and then each piece's end.
std::vector<Coordinate> line_of(std::span<const Drive> drives);

}  // namespace kestrel::directions
