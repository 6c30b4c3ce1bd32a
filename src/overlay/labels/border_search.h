// One source to one target in different regions. Labels give the times between each end and its region's border, and
// the search of the cells above the regions joins them, as it does for ends that lie on other nodes.
#pragma once

#include "overlay/labels/block_end.h"
#include "overlay/search/pair_search.h"

namespace kestrel::overlay {

// One end's way to its region's exits, or from its entries.
struct BorderEnd {
  // The block that attains the time of one place on the border. Null if several do.
  const BlockEnd* only_block_for(uint32_t place) const;

  const RegionLabels* labels = nullptr;
  std::span<BlockEnd> blocks;
  Label label;
};

// A path's way through one region, as places on its border. The first has no entry, and the last no exit.
struct Passage {
  RegionId region;
  uint32_t entry_place = 0;
  uint32_t exit_place = 0;
};

// Holds scratch space.
class BorderSearch {
 public:
  // Nothing unless the ends lie in two regions that have labels, and those can tell. With `for_path` both ends climb.
  // What it returns lies in the arena, and borrows this.
  std::optional<Meeting> meet(const Costs& costs, const End& source, const End& target, bool for_path, Arena& arena);

  const BorderEnd& end(Boundary by) const { return ends_[by]; }
  // Of that meeting's path, in driving order.
  std::span<const Passage> passages(const Meeting& meeting);

 private:
  void add_source(Reach reach);
  void add_crossing(const Crossing& crossing);

  std::array<BorderEnd, 2> ends_;
  std::vector<Passage> passages_;
  std::vector<Crossing> pending_;
};

}  // namespace kestrel::overlay
