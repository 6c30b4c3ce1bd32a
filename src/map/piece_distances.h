// The vector kernels of the spatial index. They give the same bits on every vector width.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace kestrel::map {

// A place as seen from one tile.
struct Viewpoint {
  // Coordinate units from the tile's centre.
  int32_t x;
  int32_t y;
  float metres_per_x;
  // Measures each piece from its southern end, so that two which are drawn in opposite directions tie exactly.
  bool is_either_way;
};

// For each of a batch of pieces, its place nearest to a viewpoint.
struct PieceDistances {
  static constexpr size_t kMaxPieces = 64;

  alignas(64) std::array<float, kMaxPieces> square_m2;
  // From 0 at the piece's start to 1 at its end.
  alignas(64) std::array<float, kMaxPieces> share;
};

// Measures 1 to kMaxPieces pieces, and returns a bit for each that is no further than the limit. Reads whole vectors.
uint64_t measure_pieces(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from,
                        float limit_m2, PieceDistances& distances);

// Likewise, returns a bit for each that has this word for its start or its end.
uint64_t pieces_ending_at(const uint32_t* starts, const uint32_t* ends, size_t count, uint32_t word);

// A unit vector, and the penalty of a piece at right angles to it. All are 0 for a pin without a heading.
struct Aim {
  float east = 0;
  float north = 0;
  float crosswise_m = 0;
};

// The search of one tile for the piece that suits a pin best.
struct Likeliest {
  // The tile's rows, as in tiles.h.
  const uint32_t* words;
  uint32_t size;
  Viewpoint from;
  const Aim* aim;

  // The least of distance plus the penalty of the better direction's angle: to the bit, the score of a plain two-way
  // street. The largest float if the tile is empty.
  float score_m;
  // A piece that has that score, and whether another has it too.
  uint32_t piece;
  float square_m2;
  float share;
  bool is_tied;
};

// Fills in each one's second part, and starts loading the other rows of its piece.
void find_likeliest(std::span<Likeliest> searches);

}  // namespace kestrel::map
