// A region's roads as straight pieces, laid out so that following a car reads one cache line for each.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "map/placing/snap.h"
#include "match/first_pieces.h"
#include "match/packed_pieces.h"

namespace kestrel::match {

struct Spot {
  PieceId piece;
  float along_m = 0;
};

// Other regions' junctions whose fixes this region also gets, and those that a road joins to it.
std::set<JunctionId> rim_of(const map::Map& map, RegionId region);

extern const map::LayoutRecipe kPiecesRecipe;

// Holds the region's segments and a rim of other regions' around them, so that a car next door is not pulled onto our
// roads and one that arrives is already being followed. Such a graph is packed and immutable.
//
// One of no region starts empty, and grows wherever on the map a search goes. It borrows the map.
class PieceGraph {
 public:
  PieceGraph(const map::Map& map, RegionId region);
  explicit PieceGraph(const map::Map& map) : map_(map) {}
  static map::Layout lay_out(const map::Map& map, RegionId region);

  // Add an original segment, or those that follow a segment's last piece. Pieces keep their ids, but move. Their turns
  // tell only whether they are banned.
  void grow_along(SegmentId segment);
  void grow_beyond(PieceId last);
  // Empties a graph that grows.
  void clear();
  size_t size() const { return packed_.size() + pieces_.size(); }

  const map::Map& map() const { return map_; }
  Piece operator[](PieceId id) const { return pieces_.empty() ? packed_[id] : pieces_[id.value]; }
  // For a caller that knows which kind of graph it is.
  template <bool kGrows>
  decltype(auto) at(PieceId id) const {
    if constexpr (kGrows) {
      return pieces_[id.value];
    } else {
      return packed_[id];
    }
  }

  // Only of a region's graph.
  void load_ahead(PieceId id) const { packed_.load_ahead(id); }
  // Starts to load what `spot_at` needs for both directions of a segment's road.
  void load_ahead(SegmentId segment) const;
  // The same for a graph that grows.
  void load_ahead(std::span<const map::NearRoad> roads) const;
  // The piece is not valid for a segment beyond the rim.
  Spot spot_at(map::Position position) const;
  map::Position position_of(Spot spot) const;
  float to_head_m(Spot spot) const { return length_m(spot.piece) - spot.along_m; }
  // The copy for a restriction via ways that a car is on after it has turned from a segment's last piece onto an
  // original, given the copy that it was on. Neither is valid for a car that is in no restriction.
  SegmentId copy_after(SegmentId copy, const Piece& last, SegmentId onto) const;

 private:
  struct RimJunction {
    JunctionId junction;
    PieceId first;
  };

  void number_rim(std::span<const RimJunction> rim);
  // Not valid beyond the rim.
  PieceId first_leaving(JunctionId junction) const;
  PieceId first_piece(SegmentId segment) const;
  float length_m(PieceId first) const;
  void link_turns(Piece& last, PieceId first) const;
  // The first of the slots for the opening pieces of a junction's segments. One that is not cut yet has no length.
  PieceId slots_at(JunctionId junction);

  std::unique_ptr<const map::Map> own_map_;
  const map::Map& map_;
  IdRange<JunctionId> junctions_;
  // One of these two is empty.
  PackedPieces packed_;
  HugeVector<Piece> pieces_;
  map::SharedArray<PieceId> own_first_;
  FirstPieces rim_first_;
};

}  // namespace kestrel::match
