#include "map/placing/islands.h"

namespace kestrel::map {
namespace {

// Whether no yard opens onto the piece's road.
bool has_no_entrances(const Map& map, const NearPiece& piece) {
  const Segment& segment = map.segment(WayWord::segment(std::min(piece.word(kForwardRow), piece.word(kBackwardRow))));
  return segment.has(Segment::kNoStopping) || segment.has(Segment::kTunnel) ||
         segment.road_class == RoadClass::kMotorway || segment.road_class == RoadClass::kFerry;
}

bool is_street_of_island(const Map& map, const NearPiece& piece) {
  const auto is_usable = [&](PieceRow row) { return (piece.word(row) & (WayWord::kAbsent | WayWord::kIsland)) == 0; };
  return !is_usable(kForwardRow) && !is_usable(kBackwardRow) && !has_no_entrances(map, piece);
}

}  // namespace

bool may_have_left_island(const Map& map, const Pin& pin, const NearPiece& best) {
  const bool is_placed_again = pin.rule->standing.motorway_m == kIslandM;
  return pin.rule->version >= 6 && !is_placed_again && best.square_m2 > kOnIslandM * kOnIslandM &&
         has_no_entrances(map, best);
}

bool has_left_island(const Map& map, const Pin& pin, const PinScores& scores, const NearPiece& best) {
  if (!may_have_left_island(map, pin, best)) return false;
  const Tiles& tiles = map.arrays().tiles;
  const float reach_m = std::sqrt(best.square_m2) - kOnIslandM;
  const float reach_m2 = reach_m * reach_m;
  bool found = false;
  scores.vicinity().for_each_tile_outwards(tiles, reach_m, [&](const Tile& tile) {
    scores.vicinity().for_each_piece(tiles, tile, reach_m2,
                                     [&](const NearPiece& piece) { found = found || is_street_of_island(map, piece); });
  });
  return found;
}

Snap place_from_island(const Map& map, Pin pin) {
  SnapRule rule = *pin.rule;
  rule.standing.motorway_m = rule.standing.expressway_m = rule.standing.tunnel_m = kIslandM;
  pin.rule = &rule;
  pin.heading.reset();
  return snap(map, pin);
}

}  // namespace kestrel::map
