// Walks the spatial index: the tiles in a box, and the pieces near a place.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "map/lines.h"
#include "map/placing/piece_distances.h"
#include "map/roads.h"
#include "map/tiles.h"

namespace kestrel::map {

// Edges included. Longitudes may run past the antimeridian.
struct Box {
  int64_t west = 0;
  int64_t east = 0;
  int32_t south = 0;
  int32_t north = 0;
};

struct Tile {
  uint32_t index = 0;
  // On the same side of the antimeridian as the box that found it.
  int64_t centre_x = 0;
  int32_t centre_y = 0;
  // Units from its centre to its edges.
  int32_t half = 0;
};

// Calls visit(Tile) for a block's tiles that touch `side`: the part of a box that for_each_side moved by `shift`.
template <typename Visit>
void for_each_tile_of(const Block& block, const Box& side, int64_t shift, Visit visit) {
  const int bits = block.tile_bits;
  const int32_t half = 1 << (bits - 1);
  const Coordinate corner = block.south_west();
  const auto first_step = [bits](int64_t units) { return static_cast<int32_t>(std::max<int64_t>(units, 0) >> bits); };
  const auto last_step = [bits](int64_t units) {
    return static_cast<int32_t>(std::min<int64_t>(units, (1 << Block::kBits) - 1) >> bits);
  };
  const int32_t first_column = first_step(side.west - corner.x);
  const int32_t last_column = last_step(side.east - corner.x);
  const int32_t last_row = last_step(side.north - corner.y);
  for (int32_t row = first_step(side.south - corner.y); row <= last_row; ++row) {
    for (int32_t column = first_column; column <= last_column; ++column) {
      visit(Tile{static_cast<uint32_t>(block.first_tile + (row << (Block::kBits - bits)) + column),
                 corner.x + (column << bits) + half - shift, corner.y + (row << bits) + half, half});
    }
  }
}

// Calls visit(block, side, shift) for the blocks that have roads and touch a box.
template <typename Visit>
void for_each_block(const Tiles& tiles, const Box& box, Visit visit) {
  for_each_side(box.west, box.east, [&](int32_t west, int32_t east, int64_t shift) {
    for (int32_t row = box.south >> Block::kBits; row <= box.north >> Block::kBits; ++row) {
      for (int32_t column = west >> Block::kBits; column <= east >> Block::kBits; ++column) {
        const Block* block = tiles.find(Block::key_of(column, row));
        if (block != nullptr) visit(*block, Box{west, east, box.south, box.north}, shift);
      }
    }
  });
}

template <typename Visit>
void for_each_tile(const Tiles& tiles, const Box& box, Visit visit) {
  for_each_block(tiles, box, [&](const Block& block, const Box& side, int64_t shift) {
    for_each_tile_of(block, side, shift, visit);
  });
}

inline std::optional<Tile> tile_at(const Tiles& tiles, Coordinate place) {
  const Block* const block = tiles.find(Block::key_at(place));
  if (block == nullptr) return std::nullopt;
  const int bits = block->tile_bits, side_bits = Block::kBits - bits;
  const int32_t column = place.x >> bits, row = place.y >> bits, mask = (1 << side_bits) - 1, half = 1 << (bits - 1);
  return Tile{static_cast<uint32_t>(block->first_tile + ((row & mask) << side_bits) + (column & mask)),
              (column << bits) + half, (row << bits) + half, half};
}

// The pieces of one tile.
class TilePieces {
 public:
  TilePieces(const Tiles& tiles, uint32_t tile)
      : words_(tiles.words.data() + size_t{kPieceRows} * tiles.first_piece[tile]),
        size_(tiles.first_piece[tile + 1] - tiles.first_piece[tile]) {}
  TilePieces(const uint32_t* words, size_t size) : words_(words), size_(size) {}

  // Starts loading the rows from `first` up to `end`.
  void prefetch_rows(PieceRow first, PieceRow end) const { prefetch_words(row(first), row(end) - row(first)); }
  // With no branch for up to five lines.
  static void prefetch_words(const uint32_t* first, size_t count) {
    constexpr size_t kWordsPerLine = 16, kLines = 6;
    for (size_t at = 0; count > 0 && at + 1 < count + kWordsPerLine;) {
#pragma GCC unroll 6
      for (size_t line = 0; line < kLines; ++line, at += kWordsPerLine)
        prefetch(first + (at < count - 1 ? at : count - 1));
    }
  }

  size_t size() const { return size_; }
  const uint32_t* row(PieceRow row) const { return words_ + row * size_; }
  // Units from the tile's centre, for kStartRow or kEndRow.
  Coordinate point(PieceRow end, size_t piece) const {
    return {static_cast<int16_t>(row(end)[piece]), static_cast<int16_t>(row(end)[piece] >> 16)};
  }

 private:
  const uint32_t* words_;
  size_t size_;
};

// A piece, and its place nearest to where a search looks from.
struct NearPiece {
  uint32_t word(PieceRow row) const { return pieces.row(row)[index]; }
  // Coordinate units from the search's place to the piece's start, and from there to its end.
  Coordinate start() const {
    return {pieces.point(kStartRow, index).x - from.x, pieces.point(kStartRow, index).y - from.y};
  }
  Coordinate step() const {
    const Coordinate first = pieces.point(kStartRow, index);
    const Coordinate last = pieces.point(kEndRow, index);
    return {last.x - first.x, last.y - first.y};
  }
  // For kStartRow or kEndRow.
  bool ends_road_at(PieceRow end) const {
    return static_cast<uint16_t>((word(kOffsetsRow) ^ uint32_t{Position::kEnd} << 16) >> 16 * end) == 0;
  }
  // Of one that is seen from the same place, perhaps in another tile.
  bool is_same(const NearPiece& other) const {
    return start() == other.start() && step() == other.step() && word(kForwardRow) == other.word(kForwardRow) &&
           word(kBackwardRow) == other.word(kBackwardRow) && word(kOffsetsRow) == other.word(kOffsetsRow);
  }
  // Along the forward segment.
  uint16_t offset() const {
    const auto first = static_cast<float>(word(kOffsetsRow) & 0xffff);
    const auto last = static_cast<float>(word(kOffsetsRow) >> 16);
    return static_cast<uint16_t>(first + share * (last - first) + 0.5F);  // NOLINT(bugprone-incorrect-roundings)
  }

  TilePieces pieces;
  Viewpoint from;
  size_t index;
  float square_m2;
  float share;
};

// Calls visit(NearPiece, kStartRow or kEndRow) for the pieces that start or end at a place. They are not measured.
template <typename Visit>
void for_each_piece_at(const Tiles& tiles, Coordinate place, Visit visit) {
  const auto open = [&](const Tile& tile) {
    const TilePieces pieces{tiles, tile.index};
    const uint32_t word =
        static_cast<uint16_t>(place.x - tile.centre_x) | static_cast<uint32_t>(place.y - tile.centre_y) << 16;
    for (size_t first = 0; first < pieces.size(); first += PieceDistances::kMaxPieces) {
      const size_t count = std::min(pieces.size() - first, PieceDistances::kMaxPieces);
      uint64_t found = pieces_ending_at(pieces.row(kStartRow) + first, pieces.row(kEndRow) + first, count, word);
      for (; found != 0; found &= found - 1) {
        const NearPiece piece{.pieces = pieces, .index = first + std::countr_zero(found)};
        visit(piece, static_cast<PieceRow>(piece.word(kStartRow) != word));
      }
    }
  };
  if (std::abs(place.x) >= kHalfTurnUnits) return for_each_tile(tiles, {place.x, place.x, place.y, place.y}, open);
  if (const std::optional<Tile> tile = tile_at(tiles, place)) open(*tile);
}

// Searches around one place, on a flat map that is true at its latitude.
class Vicinity {
 public:
  static constexpr auto kMetresPerY = static_cast<float>(kMetresPerUnit);

  Vicinity() = default;
  // See Viewpoint.
  explicit Vicinity(Coordinate place, bool is_either_way = false)
      : Vicinity(place, is_either_way, metres_per_x_at(place.y)) {}
  Vicinity(Coordinate place, bool is_either_way, float metres_per_x)
      : place_(place), metres_per_x_(metres_per_x), is_either_way_(is_either_way) {}

  static float metres_per_x_at(int32_t y) {
    return std::max(static_cast<float>(kMetresPerUnit * squeeze_at(y)),
                    static_cast<float>(kMetresPerUnit * kLeastSqueeze));
  }

  Coordinate place() const { return place_; }
  float metres_per_x() const { return metres_per_x_; }

  Box box(float radius_m) const {
    // The spare units cover rounding.
    const int32_t x = static_cast<int32_t>(radius_m / metres_per_x_) + 2;
    const int32_t y = static_cast<int32_t>(radius_m * (1 / kMetresPerY)) + 2;
    return {int64_t{place_.x} - x, int64_t{place_.x} + x, place_.y - y, place_.y + y};
  }

  Viewpoint viewpoint(const Tile& tile) const {
    return {static_cast<int32_t>(place_.x - tile.centre_x), place_.y - tile.centre_y, metres_per_x_, is_either_way_};
  }

  // A radius within which the tile holds every piece. Negative for a place outside it.
  float covered_m(const Tile& tile) const {
    if (std::abs(tile.centre_x) + tile.half >= kHalfTurnUnits) return -1;
    const Viewpoint from = viewpoint(tile);
    // The spare units cover rounding.
    return std::min((tile.half - std::abs(from.x) - 3) * metres_per_x_,
                    (tile.half - std::abs(from.y) - 3) * kMetresPerY);
  }

  // Calls visit(NearPiece) for the pieces of a tile within `limit_m2`, which the visitor may lower as it goes.
  // With kNearestFirst it starts from the nearest of each batch, after which a lowered limit often leaves no other.
  template <bool kNearestFirst = false, typename Visit>
  void for_each_piece(const Tiles& tiles, const Tile& tile, const float& limit_m2, Visit visit) const {
    const TilePieces pieces{tiles, tile.index};
    const Viewpoint from = viewpoint(tile);
    PieceDistances distances;
    for (size_t first = 0; first < pieces.size(); first += PieceDistances::kMaxPieces) {
      const size_t count = std::min(pieces.size() - first, PieceDistances::kMaxPieces);
      uint64_t within =
          measure_pieces(pieces.row(kStartRow) + first, pieces.row(kEndRow) + first, count, from, limit_m2, distances);
      const auto visit_lane = [&](int lane) {
        visit(NearPiece{pieces, from, first + lane, distances.square_m2[lane], distances.share[lane]});
      };
      if (kNearestFirst && within != 0) {
        const int nearest = nearest_lane(distances, within);
        visit_lane(nearest);
        within = lanes_within(distances, within ^ uint64_t{1} << nearest, limit_m2);
      }
      for (; within != 0; within &= within - 1) visit_lane(std::countr_zero(within));
    }
  }

  // Calls visit(Tile) for the tiles within `limit_m`, which the visitor may lower as it goes. The nearest blocks come
  // first, so that a wide search opens only the edge of the town that it comes upon.
  template <typename Visit>
  void for_each_tile_outwards(const Tiles& tiles, const float& limit_m, Visit visit) const {
    for_each_tile_outwards(tiles, limit_m, [](const Block&) { return true; }, visit);
  }
  // Only in the blocks that are wanted.
  template <typename Wants, typename Visit>
  void for_each_tile_outwards(const Tiles& tiles, const float& limit_m, Wants wants, Visit visit) const {
    struct NearBlock {
      float distance_m;
      const Block* block;
      Box side;
      int64_t shift;
    };
    std::vector<NearBlock> blocks;
    for_each_block(tiles, box(limit_m), [&](const Block& block, const Box& side, int64_t shift) {
      constexpr int32_t kHalf = 1 << (Block::kBits - 1);
      const Coordinate corner = block.south_west();
      blocks.push_back({distance_to_square_m(corner.x - shift + kHalf, corner.y + kHalf, kHalf), &block, side, shift});
    });
    std::ranges::sort(blocks, {}, &NearBlock::distance_m);
    for (const NearBlock& near : blocks) {
      if (near.distance_m > limit_m) return;
      if (!wants(*near.block)) continue;
      const int32_t half = 1 << (near.block->tile_bits - 1);
      for_each_tile_of(*near.block, near.side, near.shift, [&](const Tile& tile) {
        if (distance_to_square_m(tile.centre_x, tile.centre_y, half) <= limit_m) visit(tile);
      });
    }
  }

 private:
  // Bounds the width of a search near the poles.
  static constexpr double kLeastSqueeze = 0.01;

  // Neither of these two branches on a distance, which would be mispredicted.
  static int nearest_lane(const PieceDistances& distances, uint64_t lanes) {
    uint64_t least = UINT64_MAX;
    for (; lanes != 0; lanes &= lanes - 1) {
      const int lane = std::countr_zero(lanes);
      least = std::min(least, uint64_t{std::bit_cast<uint32_t>(distances.square_m2[lane])} << 8 | lane);
    }
    return static_cast<int>(least & 0xff);
  }
  static uint64_t lanes_within(const PieceDistances& distances, uint64_t lanes, float limit_m2) {
    uint64_t within = 0;
    for (; lanes != 0; lanes &= lanes - 1) {
      const int lane = std::countr_zero(lanes);
      within |= static_cast<uint64_t>(distances.square_m2[lane] <= limit_m2) << lane;
    }
    return within;
  }

  // A metre short, which covers rounding.
  float distance_to_square_m(int64_t centre_x, int32_t centre_y, int32_t half) const {
    const auto gap = [half](int64_t units) { return static_cast<float>(std::max<int64_t>(std::abs(units) - half, 0)); };
    const float east = gap(centre_x - place_.x) * metres_per_x_;
    const float north = gap(centre_y - place_.y) * kMetresPerY;
    return std::sqrt(east * east + north * north) - 1;
  }

  Coordinate place_;
  float metres_per_x_ = kMetresPerY;
  bool is_either_way_ = false;
};

}  // namespace kestrel::map
