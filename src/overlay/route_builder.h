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
  void start(const Costs& costs);
  void add_source(Reach reach);
  void add_target(Reach reach);
  void add_leaf_path(const Meeting& meeting);
  void unpack_crossings();
  void add_gap(const Cell& region, SegmentId entry, SegmentId exit, uint64_t length_cm);
  SegmentId last_segment() const;
  Route finish();

  const Costs* costs_ = nullptr;
  Route route_;
  // In driving order.
  std::vector<Crossing> crossings_;
  std::vector<Crossing> next_crossings_;
  // What is left after the crossings: a reach of the target's leaf or label.
  Reach arrival_;
};

}  // namespace kestrel::overlay
