#include "closures/nearest_open.h"

#include <bitset>
#include <unordered_map>

#include "closures/ties.h"
#include "map/placing/snap.h"
#include "map/placing/tile_search.h"

namespace kestrel::closures {
namespace {

bool takes_pickups(const map::Map& map, const map::MapBarriers& barriers, SegmentId id, map::Visit visit) {
  if (!id.valid() || is_barred(map, barriers, id, visit)) return false;
  const map::Segment& segment = map.segment(id);
  return segment.road_class != map::RoadClass::kMotorway && segment.road_class != map::RoadClass::kFerry &&
         !segment.has(map::Segment::kNoStopping) && !segment.has(map::Segment::kTunnel) &&
         !segment.has(map::Segment::kIsland);
}

// Which tiles have a road that takes pickups, for the blocks that have been asked about.
class OpenTiles {
 public:
  using OfBlock = std::bitset<1U << 2 * (map::Block::kBits - map::Block::kMinTileBits)>;

  // Forgets all unless the map and the barriers are those of the last call.
  void follow(const map::Map& map, const map::MapBarriers& barriers) {
    if (is_of(map, barriers)) return;
    *this = {};
    map_id_ = map.id();
    for (const RegionId region : map.regions()) regions_.add(barriers.of(region));
  }

  const OfBlock& of(const map::Map& map, const map::MapBarriers& barriers, const map::Block& block) {
    const auto [entry, is_new] = blocks_.try_emplace(block.key);
    const auto is_open = [&](uint32_t way) {
      return takes_pickups(map, barriers, map::WayWord::segment(way), map::Visit::kEnds);
    };
    for (uint32_t tile = 0; is_new && tile < 1U << 2 * (map::Block::kBits - block.tile_bits); ++tile) {
      const map::TilePieces pieces{map.arrays().tiles, block.first_tile + tile};
      entry->second[tile] = std::any_of(pieces.row(map::kForwardRow), pieces.row(map::kOffsetsRow), is_open);
    }
    return entry->second;
  }

 private:
  bool is_of(const map::Map& map, const map::MapBarriers& barriers) const {
    if (map.id() != map_id_) return false;
    for (const RegionId region : map.regions()) {
      const std::weak_ptr<const map::Barriers>& known = regions_[region];
      if (known.owner_before(barriers.of(region)) || barriers.of(region).owner_before(known)) return false;
    }
    return true;
  }

  std::string map_id_;
  IdVector<RegionId, std::weak_ptr<const map::Barriers>> regions_;
  std::unordered_map<uint32_t, OfBlock> blocks_;
};

}  // namespace

map::Position nearest_open(const map::Map& map, const map::MapBarriers& barriers, Coordinate place, map::Visit visit,
                           const map::SnapRule& rule) {
  // A map's profiles share its id and its barriers, but not its tiles.
  thread_local ByProfile<OpenTiles> kept;
  OpenTiles& open_tiles = kept[map.profile()];
  open_tiles.follow(map, barriers);

  const map::Tiles& tiles = map.arrays().tiles;
  const map::Vicinity vicinity{place};
  float limit_m = map::Pin::kMaxRadiusM, limit_m2 = limit_m * limit_m;
  map::Position best;
  const auto rank = [&](map::Position at) { return tie_rank(map, at.segment, rule.version < 4); };
  const auto offer = [&](map::Position at, float square_m2) {
    if (square_m2 > limit_m2 || !takes_pickups(map, barriers, at.segment, visit)) return;
    if (square_m2 == limit_m2 && best.segment.valid() && rank(at) >= rank(best)) return;
    best = at;
    limit_m2 = square_m2;
    limit_m = std::sqrt(square_m2);
  };
  const OpenTiles::OfBlock* open = nullptr;
  uint32_t first_tile = 0;
  const auto enter = [&](const map::Block& block) {
    open = &open_tiles.of(map, barriers, block);
    first_tile = block.first_tile;
    return open->any();
  };
  vicinity.for_each_tile_outwards(tiles, limit_m, enter, [&](const map::Tile& tile) {
    if (!open->test(tile.index - first_tile)) return;
    vicinity.for_each_piece(tiles, tile, limit_m2, [&](const map::NearPiece& piece) {
      offer({map::WayWord::segment(piece.word(map::kForwardRow)), piece.offset()}, piece.square_m2);
      offer({map::WayWord::segment(piece.word(map::kBackwardRow)),
             static_cast<uint16_t>(map::Position::kEnd - piece.offset())},
            piece.square_m2);
    });
  });
  return best;
}

}  // namespace kestrel::closures
