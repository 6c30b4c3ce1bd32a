// Roads as short straight pieces: what the spatial index and the region grid are made from.
#pragma once

#include <vector>

#include "map/road_network.h"

namespace kestrel::prepare {

// Reaches at most map::kMaxPieceUnits east or north. One that crosses the antimeridian ends beyond 180 degrees.
struct Piece {
  Coordinate start;
  Coordinate end;
  RoadId road;
  uint16_t start_offset = 0;
  uint16_t end_offset = 0;
};

// A road's original segments. On a one-way road, one is not valid.
struct Ways {
  SegmentId forward;
  SegmentId backward;
};

struct RoadPieces {
  IdVector<RoadId, Ways> ways;
  // By road, then along it. A piece that crosses the antimeridian is here twice, once for each side.
  std::vector<Piece> pieces;
};

// Takes the roads of these segments. The network's last road must be the one that only ends the points.
RoadPieces cut_into_pieces(const map::RoadNetwork& network, IdRange<SegmentId> segments);

}  // namespace kestrel::prepare
