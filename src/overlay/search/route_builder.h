#pragma once

#include <vector>

#include "overlay/search/pair_search.h"
#include "overlay/search/unpack.h"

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
  void start(const Costs& costs);
  void add_source(Reach reach);
  void add_target(Reach reach);
  void add_leaf_path(const Meeting& meeting);
  void add_crossing(const Crossing& crossing);
  void split_into_leaves();
  void collect_pieces();
  void add_gap(RegionId region, SegmentId exit, uint32_t at, uint64_t length_cm);
  void name_gap_entries();
  Route finish();

  const Costs* costs_ = nullptr;
  const map::Map* map_ = nullptr;
  Route route_;
  Pieces pieces_;
  // The last in driving order, until they are split.
  uint32_t last_piece_ = 0;
  // For each piece, where in the route's segments it ends.
  std::vector<uint32_t> ends_;
  // What is left after the crossings: a reach of the target's leaf or label.
  Reach arrival_;
  std::vector<uint32_t> starts_;
};

}  // namespace kestrel::overlay
