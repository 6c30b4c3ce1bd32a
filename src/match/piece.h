#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "map/roads.h"
#include "match/vec.h"

namespace kestrel::match {

using PieceId = Id<struct PieceTag>;

// A straight part of an original segment, in its driving direction.
struct alignas(32) Piece {
  static constexpr uint32_t kMaxNext = 8;
  static constexpr float kDirectionScale = 32767;
  // What the router charges for a turn, in four bits. The last code is a banned turn.
  static constexpr std::array<float, 16> kTurnSeconds{0, 0.5, 1, 1.5, 2, 3, 4, 5, 6, 8, 10, 13, 16, 20, 30, 0};
  static constexpr uint32_t kBanned = 15;

  Vec direction() const { return Vec{static_cast<float>(east), static_cast<float>(north)} * (1 / kDirectionScale); }
  float free_flow_m_s() const { return metres_per_second(free_flow); }
  PieceId next(uint32_t choice) const { return PieceId{first_next.value + choice}; }
  // How many bits name one of the next pieces.
  int choice_bits() const { return std::bit_width(next_count - 1U); }
  uint32_t turn_code(uint32_t choice) const { return turn_codes >> (4 * choice) & 15; }

  Coordinate start;
  int16_t east = 0;
  int16_t north = 0;
  float length_m = 0;
  SegmentId segment;
  // The pieces that start where this one ends are consecutive. Banned turns are among them, as cars do take those.
  PieceId first_next;
  uint32_t turn_codes = 0;
  uint8_t next_count = 0;
  map::Speed free_flow;
  map::RoadClass road_class = map::RoadClass::kResidential;
  bool ends_segment : 1 = false;
  bool signal : 1 = false;
  // A turn at its end enters a restriction via ways. A packed piece does not tell.
  bool enters_restriction : 1 = false;
  uint8_t spare : 5 = 0;
};
static_assert(sizeof(Piece) == 32);

}  // namespace kestrel::match
