// A climb carries times from one end of a trip up the tree: from a source to the exits of each cell around it, or to a
// target from each cell's entries. Every search is made of climbs.
#pragma once

#include <array>
#include <span>

#include "overlay/cells/arena.h"
#include "overlay/cells/cell_tree.h"
#include "overlay/search.h"

namespace kestrel::overlay {

// The longest time that is an answer. As a limit, it prunes nothing.
constexpr uint32_t kNoLimit = kNoPath - 1;

inline uint32_t add_times(uint32_t a, uint32_t b) { return sooner(a + b, kNoPath); }

inline CellCosts root_of(const TopCosts& top) { return {top.cells(), top.words()}; }
inline CellCosts root_of(const RegionCosts& region) { return {region.cells(), region.words()}; }
inline CellCosts child_of(CellCosts parent, Side side) { return {&parent->child(side), parent.words}; }

// One cell of a climb. Its times are those of the fastest paths within the cell. An end's positions may lie in several
// leaves, so a climb is a tree of steps, though nearly always a chain.
struct Step {
  // Collects the children's times, or starts from the positions or the label.
  void gather(Arena& arena);
  // Carries on to the boundary. Only times within `limit` are sure to be the fastest.
  void extend(uint32_t limit) const;
  // Does both, for this step and all below it.
  void run(Arena& arena, uint32_t limit);
  void run(Arena& arena, uint32_t limit, const auto& before_each) {
    for (Step* child : children) {
      if (child != nullptr) child->run(arena, limit, before_each);
    }
    before_each();
    gather(arena);
    extend(limit);
  }

  // The part of the cut that the children have times for.
  Run cut_part() const {
    if (children[kLeft] != nullptr && children[kRight] != nullptr) return {0, cell->cut_size()};
    return cell->cut(by, children[kLeft] != nullptr ? kLeft : kRight);
  }

  CellCosts cell;
  Boundary by = kExits;
  // Those in the cell, sorted. A label counts as a position on its region's first segment.
  std::span<const map::Position> positions;
  const Label* label = nullptr;
  std::array<Step*, 2> children{};

  // Indexed like the cut, for paths within a child. In a target's leaf, for every vertex instead.
  uint32_t* inner = nullptr;
  uint32_t* boundary = nullptr;
  // No time on the cut or the boundary is less.
  uint32_t least = kNoPath;

  // For planning.
  Step* next_to_plan = nullptr;
};

// By segment, and then by offset.
std::span<const map::Position> sorted_positions(std::span<const map::Position> positions, Arena& arena);

// The last step of the climb from an end up to `root`, with none below it yet. Null for an end off the map.
Step* last_step(const Costs& costs, CellCosts root, const End& end, Boundary by, Arena& arena);

// Lays out the steps just below one.
void plan_children(const Costs& costs, Step& step, Arena& arena);

// Lays out all the steps below some, level by level so that their cache misses overlap. Starts loading what they will
// read in cells of up to `prefetch_segments`.
void plan_climbs(const Costs& costs, std::span<Step* const> steps, uint32_t prefetch_segments, Arena& arena);

map::Position stand_in(const Costs& costs, const Label& label);

// Start loading what a step reads: of an inner cell for one child, and of a leaf for one position.
void prefetch_places(const Cell& cell, Boundary by, Side side);
void prefetch_step(CellCosts cell, Boundary by, Side side);
void prefetch_start(CellCosts leaf, Boundary by, map::Position position);

RegionId region_of(const Costs& costs, const End& end);

// The time from a position to the head of its segment.
inline uint32_t time_to_head(CellCosts leaf, map::Position source) {
  const map::Weight weight = leaf.weight(leaf->segments.index_of(source.segment));
  return weight.ms() - weight.part_ms(source.offset);
}

// The time from the head of a fork's vertex to a position, if the fork leads onto its segment; else kNoPath.
inline uint32_t time_onto(CellCosts leaf, const Fork& fork, map::Position target) {
  const uint32_t vertex = leaf->segments.index_of(target.segment);
  const map::Weight weight = leaf.weight(vertex);
  if (vertex - fork.first_to >= Fork::kWays || weight.closed()) return kNoPath;
  return fork.time_of(vertex - fork.first_to, weight.part_ms(target.offset));
}

// The fastest way between two ends that stays in a leaf that holds both.
struct LeafPath {
  uint32_t time = kNoPath;
  map::Position source;
  // Set only if the way stays on one segment.
  map::Position target;
};
LeafPath path_in_leaf(std::span<const map::Position> sources, const Step& target);

// Lowers `out` to the times between a step's end and a part of its cell's cut, by any path within the cell.
void close_cut(uint32_t* out, const Step& step, Run part, uint32_t limit, Arena& arena);

}  // namespace kestrel::overlay
