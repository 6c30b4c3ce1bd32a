// One source to one target, from both ends.
#pragma once

#include "overlay/search/crossing.h"

namespace kestrel::overlay {

// Where two climbs meet best. Among cells that tie, the last in postorder counts, so a cell before those within it.
struct Meeting {
  bool found() const { return time != kNoPath; }
  bool in_leaf() const { return source->cell->kind == Cell::kLeaf; }
  LeafPath leaf_path() const { return path_in_leaf(source->positions, *target); }
  Summit summit() const;

  uint32_t time = kNoPath;
  const Step* source = nullptr;
  const Step* target = nullptr;
  // The times from the source to the part `near_target` of the cut.
  const uint32_t* to_cut = nullptr;
  Run near_target;
};

// Exact if the time is within `limit`. Otherwise it may give the time of a slower path, or none.
Meeting search_pair(const Costs& costs, const End& source, const End& target, uint32_t limit, Arena& arena);

// Starts loading the small cells round the ends of those trips whose regions have no labels.
void expect_in_cells(const Costs& costs, std::span<const ComingTrip> trips, Arena& arena);

}  // namespace kestrel::overlay
