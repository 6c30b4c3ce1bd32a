// The vector kernels of the spatial index. But for `Likeliest`, they give the same bits on every vector width.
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
  Aim aim;

  // A piece's *plain score* is its distance plus the penalty of the better direction's angle, so its score is no less.
  // This one's is about the least. No piece scores below `least_m`, and no other one below `others_m`. Those are huge
  // if there is no such piece. These three may differ between processors.
  uint32_t piece;
  float least_m;
  float others_m;
};

// Fills in each one's second part, and starts loading the other rows of its piece.
void find_likeliest(std::span<Likeliest> searches);

// Some pins side by side, with a row for each of their numbers.
struct PinRows {
  static constexpr size_t kMostPins = 64;
  template <typename T>
  struct alignas(64) Row : std::array<T, kMostPins> {};

  // Writes the second part. It rounds as PinScores does.
  void find_aims(size_t pins);
  // Writes the fourth part, likewise.
  void place_on_pieces(size_t pins);

  Row<int32_t> y;
  // The heading's angles, within a turn.
  Row<double> degrees_from_east, degrees_from_north;
  Row<float> crosswise_m;

  Row<float> metres_per_x, east, north;

  // One piece for each pin: the Viewpoint of its tile, its words, and PinScores::road_penalty_m() of its ways.
  Row<int32_t> from_x, from_y, is_either_way;
  Row<uint32_t> start, end, offsets;
  Row<float> forward_m, backward_m;

  // As in NearPiece.
  Row<float> square_m2, share;
  Row<int32_t> offset;
  // Units from the pin to its place on the piece.
  Row<int32_t> to_x, to_y;
  Row<float> distance_m, score_m;
  // The least that this place may be from an end of its road.
  Row<float> to_end_m;
  // 1 for the forward way and 2 for the backward one, if the pin gets it.
  Row<int32_t> ways;
};

}  // namespace kestrel::map
