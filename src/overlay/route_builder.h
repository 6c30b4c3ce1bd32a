#pragma once

#include <vector>

#include "overlay/pair_search.h"

namespace kestrel::overlay {

// Unpacks a path into segments, leaving gaps where a region is not held.
class RouteBuilder {
 public:
  Route build(const Costs& costs, const Meeting& meeting);

  // Parts of routes, within one region. They have no time and no regions.
  Route build(const Costs& costs, Reach reach);
  Route build(const Costs& costs, const Crossing& crossing);

 private:
  // A part of the path. Pieces are worked on in the order that they were made, and linked in driving order.
  struct Piece {
    Crossing crossing;
    uint32_t next = 0;
    // What the piece adds to the route, if anything. The rest of its crossing is in the pieces after it.
    SegmentId segment;
    bool is_gap = false;
    // In a leaf: whether the next step's times have been asked for.
    bool is_loaded = false;
  };

  void start(const Costs& costs);
  void add_source(Reach reach);
  void add_target(Reach reach);
  void add_leaf_path(const Meeting& meeting);
  void unpack_crossings();
  void replace(uint32_t index);
  void walk(uint32_t index);
  uint32_t insert_after(uint32_t index, Piece piece);
  void add_gap(const Cell& region, SegmentId entry, SegmentId exit, uint64_t length_cm);
  SegmentId last_segment() const;
  Route finish();

  const Costs* costs_ = nullptr;
  const map::Map* map_ = nullptr;
  Route route_;
  // In driving order, and not yet pieces.
  std::vector<Crossing> crossings_;
  // The first only heads the list.
  std::vector<Piece> pieces_;
  // What is left after the crossings: a reach of the target's leaf or label.
  Reach arrival_;
};

}  // namespace kestrel::overlay
