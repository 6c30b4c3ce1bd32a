#include "map/nearest_open.h"

#include <bitset>
#include <unordered_map>

#include "map/snap.h"
#include "map/tile_search.h"

namespace kestrel::map {
namespace {

bool takes_pickups(const Map& map, const MapBarriers& barriers, SegmentId id, Visit visit) {
  if (!id.valid() || is_barred(map, barriers, id, visit)) return false;
  const Segment& segment = map.segment(id);
  return segment.road_class != RoadClass::kMotorway && segment.road_class != RoadClass::kFerry &&
         !segment.has(Segment::kNoStopping) && !segment.has(Segment::kTunnel) && !segment.has(Segment::kIsland);
}

// Which tiles have a road that takes pickups, for the blocks that have been asked about.
class OpenTiles {
 public:
  using OfBlock = std::bitset<1U << 2 * (Block::kBits - Block::kMinTileBits)>;

  // Forgets all unless the map and the barriers are those of the last call.
  void follow(const Map& map, const MapBarriers& barriers) {
    if (is_of(map, barriers)) return;
    *this = {};
    map_id_ = map.id();
    for (const RegionId region : map.regions()) regions_.add(barriers.of(region));
  }

  const OfBlock& of(const Map& map, const MapBarriers& barriers, const Block& block) {
    const auto [entry, is_new] = blocks_.try_emplace(block.key);
    const auto is_open = [&](uint32_t way) {
      return takes_pickups(map, barriers, WayWord::segment(way), Visit::kEnds);
    };
    for (uint32_t tile = 0; is_new && tile < 1U << 2 * (Block::kBits - block.tile_bits); ++tile) {
      const TilePieces pieces{map.arrays().tiles, block.first_tile + tile};
      entry->second[tile] = std::any_of(pieces.row(kForwardRow), pieces.row(kOffsetsRow), is_open);
    }
    return entry->second;
  }

 private:
  bool is_of(const Map& map, const MapBarriers& barriers) const {
    if (map.id() != map_id_) return false;
    for (const RegionId region : map.regions()) {
      const std::weak_ptr<const Barriers>& known = regions_[region];
      if (known.owner_before(barriers.of(region)) || barriers.of(region).owner_before(known)) return false;
    }
    return true;
  }

  std::string map_id_;
  IdVector<RegionId, std::weak_ptr<const Barriers>> regions_;
  std::unordered_map<uint32_t, OfBlock> blocks_;
};

}  // namespace

Position nearest_open(const Map& map, const MapBarriers& barriers, Coordinate place, Visit visit) {
  thread_local OpenTiles open_tiles;
  open_tiles.follow(map, barriers);

  const Tiles& tiles = map.arrays().tiles;
  const Vicinity vicinity{place};
  float limit_m = Pin::kMaxRadiusM, limit_m2 = limit_m * limit_m;
  Position best;
  const auto offer = [&](Position at, float square_m2) {
    if (std::pair{square_m2, at.segment} >= std::pair{limit_m2, best.segment}) return;
    if (!takes_pickups(map, barriers, at.segment, visit)) return;
    best = at;
    limit_m2 = square_m2;
    limit_m = std::sqrt(square_m2);
  };
  const OpenTiles::OfBlock* open = nullptr;
  uint32_t first_tile = 0;
  const auto enter = [&](const Block& block) {
    open = &open_tiles.of(map, barriers, block);
    first_tile = block.first_tile;
    return open->any();
  };
  vicinity.for_each_tile_outwards(tiles, limit_m, enter, [&](const Tile& tile) {
    if (!open->test(tile.index - first_tile)) return;
    vicinity.for_each_piece(tiles, tile, limit_m2, [&](const NearPiece& piece) {
      offer({WayWord::segment(piece.word(kForwardRow)), piece.offset()}, piece.square_m2);
      offer({WayWord::segment(piece.word(kBackwardRow)), static_cast<uint16_t>(Position::kEnd - piece.offset())},
            piece.square_m2);
    });
  });
  return best;
}

}  // namespace kestrel::map
