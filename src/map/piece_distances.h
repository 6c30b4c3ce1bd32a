// The vector kernels of the spatial index. They give the same bits on every vector width.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace kestrel::map {

// A place as seen from one tile.
struct Viewpoint {
  // Coordinate units from the tile's centre.
  int32_t x = 0;
  int32_t y = 0;
  float metres_per_x = 0;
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

// A unit vector, and the penalty of a piece at right angles to it. All are 0 for a pin without a heading.
struct Aim {
  float east = 0;
  float north = 0;
  float crosswise_m = 0;
};

struct Likeliest {
  // Distance plus the penalty of the better direction's angle: to the bit, the score of a plain two-way street.
  float score_m = 0;
  // A bit for each piece that has it.
  uint64_t pieces = 0;
};

// Measures pieces likewise, and finds those with the least score.
Likeliest likeliest_pieces(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from,
                           const Aim& aim, PieceDistances& distances);

}  // namespace kestrel::map
