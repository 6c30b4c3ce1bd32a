// A region's roads as straight pieces, laid out so that following a car reads one cache line for each.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/huge_pages.h"
#include "map/map.h"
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
};
static_assert(sizeof(Piece) == 32);

struct Spot {
  PieceId piece;
  float along_m = 0;
};

// Other regions' junctions whose fixes this region also gets, and those that a road joins to it.
std::set<JunctionId> rim_of(const map::Map& map, RegionId region);

// Holds the region's segments and a rim of other regions' around them, so that a car next door is not pulled onto our
// roads and one that arrives is already being followed. Such a graph is immutable.
//
// One of no region starts empty, and grows wherever on the map a search goes. It borrows the map.
class PieceGraph {
 public:
  PieceGraph(const map::Map& map, RegionId region);
  explicit PieceGraph(const map::Map& map) : map_(map) {}

  // Add the segments that leave a junction, or that follow a segment's last piece. Pieces keep their ids, but move.
  void grow_at(JunctionId junction);
  void grow_beyond(PieceId last);
  size_t size() const { return pieces_.size(); }

  const map::Map& map() const { return map_; }
  const Piece& operator[](PieceId id) const { return pieces_[id.value]; }

  // Starts to load what `spot_at` needs for both directions of a segment's road.
  void load_ahead(SegmentId segment) const;
  // The piece is not valid for a segment beyond the rim.
  Spot spot_at(map::Position position) const;
  map::Position position_of(Spot spot) const;
  float to_head_m(Spot spot) const { return length_m(spot.piece) - spot.along_m; }

 private:
  // Not valid beyond the rim.
  PieceId first_leaving(JunctionId junction) const;
  PieceId first_piece(SegmentId segment) const;
  float length_m(PieceId first) const;
  const Piece& at(PieceId id) const { return pieces_[id.value]; }
  void link_turns(Piece& last) const;

  std::unique_ptr<const map::Map> own_map_;
  const map::Map& map_;
  IdRange<JunctionId> junctions_;
  HugeVector<Piece> pieces_;
  std::vector<PieceId> own_first_;
  std::unordered_map<JunctionId, PieceId> rim_first_;
};

}  // namespace kestrel::match
