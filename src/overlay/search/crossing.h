// Unpacking stored times into paths. No parent pointers are kept: a path is found again by seeing which sums attain its
// time. Every choice among ties looks only at the cell and the two vertices, which makes paths the same in every call.
//
// These rules pick among equally fast paths:
//
//   1. Of the cells where a fastest path has its highest cut segment, take the last in postorder.
//   2. On that cut, take the first segment at which such a path last enters the target's child, and then the first by
//      which it leaves the source's.
//   3. Between an end and a cell's boundary, take the first cut segment that attains the time, if there is one.
//   4. Across a cell, go to the nearest cut segment on a fastest path, and repeat. In a leaf, take the first turn.
#pragma once

#include <algorithm>
#include <vector>

#include "overlay/search/climb.h"

namespace kestrel::overlay {

struct ChildPlace {
  Side side = kLeft;
  const uint16_t* place = nullptr;
};

// Where a cut segment or, counting on after the cut, an element of the boundary is on a child's boundary.
// Written without branches, since no predictor can guess the sides.
inline ChildPlace in_child(const Cell& cell, Boundary by, uint32_t vertex) {
  const uint32_t cut = cell.cut_size(), rightwards = cell.leaving[kLeft];
  const uint32_t left_cut = cell.cut(by, kLeft).size, left_passed = cell.passed_by_left[by];
  const bool on_cut = vertex < cut;
  const bool right = on_cut ? (vertex < rightwards) == (by == kEntries) : vertex - cut >= left_passed;
  const uint32_t cut_index =
      (vertex < rightwards ? vertex : vertex - rightwards) + (right ? left_cut + left_passed : 0);
  const uint32_t passed_index = right ? vertex : vertex - cut + left_cut;
  return {right ? kRight : kLeft, cell.child_places(by, kLeft) + (on_cut ? cut_index : passed_index)};
}

// The path within a cell from one vertex to another. It leaves out the first one's segment and includes the second's.
struct Crossing {
  static Crossing through(CellCosts cell, uint32_t entry, uint32_t exit, uint32_t time) {
    const uint32_t first_entry = cell->kind == Cell::kLeaf ? cell->segments.size() : cell->cut_size();
    return {cell, first_entry + entry, cell->cut_size() + exit, time};
  }

  CellCosts cell;
  // Counts the cut, or a leaf's segments, and then the entries.
  uint32_t from = 0;
  // Counts the cut and then the exits.
  uint32_t to = 0;
  uint32_t time = 0;
};

// The path between a climb's end and one place on the boundary of one of its steps.
struct Reach {
  uint32_t time() const { return step->boundary[place]; }

  const Step* step = nullptr;
  uint32_t place = 0;
};

// The reach of a child that ends at a cut segment or, counting on after the cut, on the step's own boundary.
Reach reach_of_child(const Step& step, uint32_t vertex);

// A reach of an inner cell is a reach of a child and then, unless that ends on the boundary, a crossing.
struct ReachParts {
  Reach below;
  std::optional<Crossing> crossing;
};
ReachParts split(Reach reach);

// For a reach of a source's leaf: the position that it starts at, and its crossing of the leaf.
std::pair<map::Position, Crossing> leave_source(Reach reach);

// A trip's path, in the highest cell whose cut it crosses.
struct Summit {
  Reach source;
  Crossing crossing;
  Reach target;
};

// Takes the first place on target.cut_part() where the trip attains its time, and the time from the source to there.
Summit summit_at(const Step& source, const Step& target, uint32_t cut_place, uint32_t time_to_there);

}  // namespace kestrel::overlay
