// The blocks that a path crosses on its way to its hub and from it.
#pragma once

#include <vector>

#include "overlay/labels/border_search.h"
#include "overlay/labels/hub_search.h"
#include "overlay/search/crossing.h"

namespace kestrel::overlay {

// Holds scratch space.
class HubPath {
 public:
  // Takes a meeting that was made for a path. False if several paths are fastest and differ in where they pass from one
  // block to the next. Only the search of the cells knows which of them counts, so there is one rule for ties.
  bool trace(const HubMeeting& meeting);
  // Likewise for a path from one region to another. Also false if it passes a region that has no labels.
  bool trace(const Costs& costs, const BorderSearch& search, std::span<const Passage> passages);

  Reach source() const { return source_; }
  // In driving order.
  std::span<const Hop> hops() const { return hops_; }
  Reach target() const { return target_; }

 private:
  bool trace_through(const Costs& costs, const Passage& passage);

  Reach source_;
  std::vector<Hop> hops_;
  Reach target_;
  // Those after the hub, the last first.
  std::vector<Hop> backwards_;
};

inline Crossing crossing_of(const Hop& hop) {
  return Crossing::through(hop.labels->cell_of(*hop.block), hop.entry, hop.exit, hop.time);
}

}  // namespace kestrel::overlay
