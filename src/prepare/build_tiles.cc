#include "prepare/build_tiles.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace kestrel::prepare {
namespace {

using map::Block;
using map::Segment;
using map::WayWord;

// Tiles shrink until the tile of the average piece holds no more than this. Smaller ones mostly add copies.
constexpr double kCrowdedPieces = 48;

// Whether a piece's line passes through a square, edges included, given that its bounding box does.
bool line_touches(const Piece& piece, int32_t column, int32_t row, int bits) {
  const int64_t half = int64_t{1} << (bits - 1);
  const int64_t east = piece.end.x - piece.start.x;
  const int64_t north = piece.end.y - piece.start.y;
  const int64_t centre_x = (int64_t{column} << bits) + half - piece.start.x;
  const int64_t centre_y = (int64_t{row} << bits) + half - piece.start.y;
  return std::abs(east * centre_y - north * centre_x) <= half * (std::abs(east) + std::abs(north));
}

// Calls visit(column, row) for the squares of 2^bits units that a piece touches.
template <typename Visit>
void for_each_square(const Piece& piece, int bits, Visit visit) {
  const auto [west, east] = std::minmax(piece.start.x, piece.end.x);
  const auto [south, north] = std::minmax(piece.start.y, piece.end.y);
  for (int32_t row = south >> bits; row <= north >> bits; ++row) {
    for (int32_t column = west >> bits; column <= east >> bits; ++column) {
      if (line_touches(piece, column, row, bits)) visit(column, row);
    }
  }
}

// A block's key above a piece's index.
using Entry = uint64_t;
uint32_t key_of(Entry entry) { return entry >> 32; }

std::vector<Entry> sorted_entries(std::span<const Piece> pieces) {
  std::vector<Entry> entries;
  entries.reserve(pieces.size() + pieces.size() / 4);
  for (size_t index = 0; index < pieces.size(); ++index) {
    for_each_square(pieces[index], Block::kBits, [&](int32_t column, int32_t row) {
      entries.push_back(Entry{Block::key_of(column, row)} << 32 | index);
    });
  }
  tbb::parallel_sort(entries);
  return entries;
}

// One block while it is being made.
struct Draft {
  uint32_t key() const { return key_of(entries.front()); }

  // Calls visit(tile within the block, the tile's centre, piece) for each piece of each tile.
  template <typename Visit>
  void for_each_copy(std::span<const Piece> pieces, Visit visit) const {
    const int shift = Block::kBits - tile_bits;
    const int32_t mask = (1 << shift) - 1;
    const int32_t half = 1 << (tile_bits - 1);
    for (const Entry entry : entries) {
      const Piece& piece = pieces[static_cast<uint32_t>(entry)];
      for_each_square(piece, tile_bits, [&](int32_t column, int32_t row) {
        if (Block::key_of(column >> shift, row >> shift) != key()) return;
        visit((row & mask) << shift | (column & mask),
              Coordinate{(column << tile_bits) + half, (row << tile_bits) + half}, piece);
      });
    }
  }

  void choose_tile_size(std::span<const Piece> pieces) {
    for (tile_bits = Block::kMaxTileBits;; --tile_bits) {
      counts.assign(size_t{1} << 2 * (Block::kBits - tile_bits), 0);
      for_each_copy(pieces, [&](size_t tile, Coordinate, const Piece&) { ++counts[tile]; });
      const double squares = std::inner_product(counts.begin(), counts.end(), counts.begin(), 0.0);
      const double total = std::accumulate(counts.begin(), counts.end(), 0.0);
      if (squares <= total * kCrowdedPieces || tile_bits == Block::kMinTileBits) return;
    }
  }

  std::span<const Entry> entries;
  int tile_bits = 0;
  // Of pieces, for each tile.
  std::vector<uint32_t> counts;
  uint32_t first_tile = 0;
};

std::vector<Draft> drafts_of(std::span<const Entry> entries) {
  std::vector<Draft> drafts;
  while (!entries.empty()) {
    const size_t count = std::ranges::upper_bound(entries, key_of(entries.front()), {}, key_of) - entries.begin();
    drafts.push_back({.entries = entries.first(count)});
    entries = entries.subspan(count);
  }
  return drafts;
}

uint32_t way_word(const map::RoadNetwork& network, SegmentId id) {
  if (!id.valid()) return WayWord::kAbsent;
  const Segment& segment = network.segments[id];
  const bool no_stopping =
      segment.road_class == map::RoadClass::kMotorway || segment.road_class == map::RoadClass::kFerry;
  return id.value | (segment.has(Segment::kIsland) ? WayWord::kIsland : 0) |
         (segment.has(Segment::kTunnel) ? WayWord::kTunnel : 0) | (no_stopping ? WayWord::kNoStopping : 0);
}

uint32_t halves(int32_t low, int32_t high) { return static_cast<uint16_t>(low) | static_cast<uint32_t>(high) << 16; }

void fill_tiles(const map::RoadNetwork& network, const RoadPieces& roads, const Draft& draft, BuiltTiles& tiles) {
  std::vector<uint32_t> filled(draft.counts.size());
  draft.for_each_copy(roads.pieces, [&](size_t tile, Coordinate centre, const Piece& piece) {
    uint32_t* words =
        &tiles.words[size_t{map::kPieceRows} * tiles.first_piece[draft.first_tile + tile] + filled[tile]++];
    const size_t count = draft.counts[tile];
    words[map::kStartRow * count] = halves(piece.start.x - centre.x, piece.start.y - centre.y);
    words[map::kEndRow * count] = halves(piece.end.x - centre.x, piece.end.y - centre.y);
    words[map::kForwardRow * count] = way_word(network, roads.ways[piece.road].forward);
    words[map::kBackwardRow * count] = way_word(network, roads.ways[piece.road].backward);
    words[map::kOffsetsRow * count] = halves(piece.start_offset, piece.end_offset);
  });
}

std::vector<Block> hash_table_of(std::span<const Draft> drafts) {
  std::vector<Block> blocks(std::bit_ceil(2 * drafts.size()));
  for (const Draft& draft : drafts) {
    size_t slot = Block::home_slot(draft.key(), blocks.size());
    while (blocks[slot].key != Block::kNoKey) slot = (slot + 1) % blocks.size();
    blocks[slot] = {draft.key(), draft.first_tile, static_cast<uint32_t>(draft.tile_bits)};
  }
  return blocks;
}

}  // namespace

BuiltTiles build_tiles(const map::RoadNetwork& network, const RoadPieces& roads) {
  const std::vector<Entry> entries = sorted_entries(roads.pieces);
  std::vector<Draft> drafts = drafts_of(entries);
  tbb::parallel_for(size_t{0}, drafts.size(), [&](size_t index) { drafts[index].choose_tile_size(roads.pieces); });

  BuiltTiles tiles{.first_piece = {0}};
  for (Draft& draft : drafts) {
    draft.first_tile = tiles.first_piece.size() - 1;
    for (const uint32_t count : draft.counts) tiles.first_piece.push_back(tiles.first_piece.back() + count);
  }
  tiles.blocks = hash_table_of(drafts);
  tiles.words.resize(size_t{map::kPieceRows} * tiles.first_piece.back() + map::Tiles::kPaddingWords);
  tbb::parallel_for(size_t{0}, drafts.size(), [&](size_t index) { fill_tiles(network, roads, drafts[index], tiles); });
  return tiles;
}

}  // namespace kestrel::prepare
