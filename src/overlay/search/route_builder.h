#pragma once

#include <vector>

#include "overlay/search/pair_search.h"

namespace kestrel::overlay {

// Unpacks a path into segments, leaving gaps where a region is not held. Holds scratch space.
class RouteBuilder {
 public:
  Route build(const Costs& costs, const Meeting& meeting);
  // From one end by some crossings to the other, with no time. The parts need not join up.
  Route build(const Costs& costs, Reach source, std::span<const Crossing> between, Reach target);
  // After that: where in the segments each of those crossings starts, and then where the target's part does.
  std::span<const uint32_t> crossing_starts() const { return starts_; }

  // Parts of routes, within one region. They have no time and no regions.
  Route build(const Costs& costs, Reach reach);
  Route build(const Costs& costs, const Crossing& crossing);

 private:
  // A part of the path. Pieces are worked on in the order that they were made, and linked in driving order.
  struct Piece {
    Crossing crossing;
    uint32_t next = 0;
    // What the piece itself adds to the route. A piece that was split adds nothing.
    bool is_gap = false;
    uint32_t segments = 0;
    uint32_t at = 0;
  };

  void start(const Costs& costs);
  void add_source(Reach reach);
  void add_target(Reach reach);
  void add_leaf_path(const Meeting& meeting);
  void split_crossings();
  void link_after(uint32_t index);
  void walk_leaves();
  void collect_pieces();
  void add_gap(RegionId region, SegmentId exit, uint32_t at, uint64_t length_cm);
  void name_gap_entries();
  Route finish();

  const Costs* costs_ = nullptr;
  const map::Map* map_ = nullptr;
  Route route_;
  // In driving order, and not yet pieces.
  std::vector<Crossing> crossings_;
  // The first only heads the list.
  std::vector<Piece> pieces_;
  // The pieces in leaves that have segments left, and the segments so far with their pieces.
  std::vector<uint32_t> walking_;
  std::vector<std::pair<uint32_t, SegmentId>> walked_;
  // What is left after the crossings: a reach of the target's leaf or label.
  Reach arrival_;
  std::vector<uint32_t> starts_;
};

}  // namespace kestrel::overlay
