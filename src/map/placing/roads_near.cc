#include <algorithm>

#include "map/placing/pin_scores.h"
#include "map/placing/snap.h"
#include "map/placing/tile_search.h"

namespace kestrel::map {
namespace {

// Keeps the nearest piece of each of the nearest roads. Until finish, distances are squared and directions are steps.
class NearestRoads {
 public:
  NearestRoads(std::span<NearRoad> slots, float radius_m) : slots_(slots), limit_m2_(radius_m * radius_m) {}

  const float& limit_m2() const { return limit_m2_; }

  void offer(const NearPiece& piece) {
    const SegmentId forward = WayWord::segment(piece.word(kForwardRow));
    const SegmentId backward = WayWord::segment(piece.word(kBackwardRow));
    size_t slot = 0;
    while (slot < count_ && (slots_[slot].forward != forward || slots_[slot].backward != backward)) ++slot;
    slot = std::min(slot, slots_.size() - 1);
    if (slot < count_ && slots_[slot].distance_m <= piece.square_m2) return;
    count_ = std::max(count_, slot + 1);
    for (; slot > 0 && slots_[slot - 1].distance_m > piece.square_m2; --slot) slots_[slot] = slots_[slot - 1];
    slots_[slot] = {forward,
                    backward,
                    piece.offset(),
                    piece.square_m2,
                    static_cast<float>(piece.step().x),
                    static_cast<float>(piece.step().y)};
    if (count_ == slots_.size()) limit_m2_ = slots_.back().distance_m;
  }

  std::span<NearRoad> finish(float metres_per_x) {
    for (NearRoad& road : slots_.first(count_)) {
      const float east = road.east * metres_per_x;
      const float north = road.north * Vicinity::kMetresPerY;
      const float per_metre = 1 / std::max(std::sqrt(east * east + north * north), 1e-6F);
      road.east = east * per_metre;
      road.north = north * per_metre;
      road.distance_m = std::sqrt(road.distance_m);
    }
    return slots_.first(count_);
  }

 private:
  std::span<NearRoad> slots_;
  size_t count_ = 0;
  float limit_m2_;
};

// Whether the line between two places, given from the box's south-west corner, touches a box of this size.
bool touches(Metres start, Metres end, Metres size) {
  if (std::max(start.east, end.east) < 0 || std::min(start.east, end.east) > size.east) return false;
  if (std::max(start.north, end.north) < 0 || std::min(start.north, end.north) > size.north) return false;
  const Metres step{end.east - start.east, end.north - start.north};
  const double across = step.east * (size.north - 2 * start.north) - step.north * (size.east - 2 * start.east);
  return std::abs(across) <= std::abs(step.east) * size.north + std::abs(step.north) * size.east;
}

}  // namespace

std::span<NearRoad> roads_near(const Map& map, Coordinate place, float radius_m, std::span<NearRoad> nearest) {
  if (nearest.empty()) return nearest;
  radius_m = std::clamp(radius_m, 0.0F, Pin::kMaxRadiusM);
  const Tiles& tiles = map.arrays().tiles;
  const Vicinity vicinity{place};
  NearestRoads roads{nearest, radius_m};
  for_each_tile(tiles, vicinity.box(radius_m), [&](const Tile& tile) {
    vicinity.for_each_piece(tiles, tile, roads.limit_m2(), [&](const NearPiece& piece) { roads.offer(piece); });
  });
  return roads.finish(vicinity.metres_per_x());
}

std::vector<NearPosition> positions_near(const Map& map, const Pin& pin, float radius_m) {
  const Tiles& tiles = map.arrays().tiles;
  const PinScores scores{map, pin};
  std::vector<NearPosition> found;
  const auto add = [&](const NearPiece& piece) {
    const float agreement = scores.agreement(scores.step_of(piece));
    const Position forward{WayWord::segment(piece.word(kForwardRow)), piece.offset()};
    const Position backward{WayWord::segment(piece.word(kBackwardRow)),
                            static_cast<uint16_t>(Position::kEnd - forward.offset)};
    if (forward.segment.valid() && agreement >= 0) found.push_back({forward, std::sqrt(piece.square_m2)});
    if (backward.segment.valid() && agreement <= 0) found.push_back({backward, std::sqrt(piece.square_m2)});
  };
  for_each_tile(tiles, scores.vicinity().box(radius_m),
                [&](const Tile& tile) { scores.vicinity().for_each_piece(tiles, tile, radius_m * radius_m, add); });
  std::ranges::stable_sort(found, {}, &NearPosition::distance_m);
  return found;
}

std::vector<SegmentId> segments_in_box(const Map& map, Coordinate south_west, Coordinate north_east) {
  const Tiles& tiles = map.arrays().tiles;
  std::vector<SegmentId> found;
  const auto add_from = [&](const Tile& tile, const Box& box) {
    const TilePieces pieces{tiles, tile.index};
    const auto from_corner = [&](Coordinate point) {
      return Metres{static_cast<double>(tile.centre_x + point.x - box.west),
                    static_cast<double>(tile.centre_y + point.y - box.south)};
    };
    const Metres size{static_cast<double>(box.east - box.west), static_cast<double>(box.north - box.south)};
    for (size_t index = 0; index < pieces.size(); ++index) {
      if (!touches(from_corner(pieces.point(kStartRow, index)), from_corner(pieces.point(kEndRow, index)), size))
        continue;
      for (const PieceRow row : {kForwardRow, kBackwardRow}) {
        if (const SegmentId id = WayWord::segment(pieces.row(row)[index]); id.valid()) found.push_back(id);
      }
    }
  };
  if (north_east.y < south_west.y) return found;
  const int64_t east = north_east.x + (north_east.x < south_west.x ? 2 * kHalfTurnUnits : 0);
  const Box box{south_west.x, east, south_west.y, north_east.y};
  // Going by the map's blocks rather than by the box's bounds the work, however large the box.
  for (const Block& block : tiles.blocks) {
    if (block.key == Block::kNoKey) continue;
    for_each_side(box.west, box.east, [&](int32_t side_west, int32_t side_east, int64_t shift) {
      for_each_tile_of(block, {side_west, side_east, box.south, box.north}, shift,
                       [&](const Tile& tile) { add_from(tile, box); });
    });
  }
  std::ranges::sort(found);
  found.erase(std::ranges::unique(found).begin(), found.end());
  return found;
}

}  // namespace kestrel::map
