// A descent carries one end's times back down the tree, into any cell. Unlike a climb's, they hold for all paths.
#pragma once

#include "overlay/search/climb.h"

namespace kestrel::overlay {

// One cell of a descent. Only times within the limit are sure to be the fastest. All that it gives lies in the arena.
class Descent {
 public:
  // Climbs to the root. The end must be on the map.
  Descent(const Costs& costs, const End& end, Boundary by, uint32_t limit, Arena& arena);

  const Cell& cell() const { return *cell_.cell; }
  // Whether the end lies in the cell, or a path within the limit passes its boundary.
  bool is_reached() const;

  // Takes over the times of another descent in this cell, made so much later. Returns false if that one's end lies
  // here.
  bool absorb(const Descent& other, uint32_t later_ms);

  // Of an inner cell: the times of its cut, and from those its children.
  uint32_t* cut_times() const;
  Descent child(Side side, const uint32_t* cut_times) const;
  // Of a region, which must be held: the root of its own tree.
  Descent entered(const Costs& costs) const;

  // Of a leaf, for each of its segments.
  struct LeafTimes {
    const uint32_t* heads = nullptr;
    // From a source only: the time of having turned onto it.
    const uint32_t* tails = nullptr;
  };
  LeafTimes leaf_times() const { return by_ == kExits ? times_from_source() : times_to_target(); }

 private:
  LeafTimes times_from_source() const;
  LeafTimes times_to_target() const;
  uint32_t outer_size() const { return cell_->boundary[opposite(by_)]; }

  CellCosts cell_;
  Boundary by_;
  uint32_t limit_;
  Arena* arena_;
  // Null if the end lies outside.
  const Step* step_ = nullptr;
  // From a source to the entries, or from the exits to a target.
  const uint32_t* outer_ = nullptr;
};

// See the methods of Search.
Plateaus find_plateaus(const Costs& costs, const End& source, const End& target, const Detours& wanted, Arena& arena);
void spread_from(const Costs& costs, std::span<const TimedEnd> ends, Spread& spread, Arena& arena);

}  // namespace kestrel::overlay
