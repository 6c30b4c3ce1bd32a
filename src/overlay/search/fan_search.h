// Many sources to one target, or one source to many targets. The one end climbs to the first cell that holds the many
// and that no path within the limit leaves. Then one descent into the cells that hold the many turns the times on each
// cell's boundary, now over the whole map, into those on its children's.
#pragma once

#include <vector>

#include "overlay/search/climb.h"

namespace kestrel::overlay {

// Borrows the arena, which the caller clears before each run().
class FanSearch {
 public:
  // One position of one of the many ends. A label counts as a position on its region's first segment.
  struct Foot {
    map::Position position;
    uint32_t end = 0;
    bool is_label = false;
  };

  // A cell of the descent.
  struct Visit {
    CellCosts cell;
    std::span<Foot> feet;
    // The one end's step in this cell, if it has one.
    const Step* step = nullptr;
    Visit* parent = nullptr;
    // For a kRegion cell, the left child is the root of the region's own tree.
    std::array<Visit*, 2> children{};
    // Between the one end and the boundary that the many climb by.
    const uint32_t* times = nullptr;
    // In a large cell, only some places on that boundary are tried.
    uint32_t nearest = 0;
    std::span<const uint32_t> picked;
    // In a leaf, PathTree keeps each segment's node here.
    uint32_t* nodes = nullptr;
  };

  explicit FanSearch(Arena& arena) : arena_(arena) {}

  // `by` is kExits if the one end is the source. Lowers each of `times` to that of a path to or from its end in `many`,
  // which is the fastest path if that is within `limit`.
  void run(const Costs& costs, const End& one, Boundary by, std::span<const End> many, uint32_t limit,
           std::span<uint32_t> times);

  // For a PathTree: descends to some feet from a target that has climbed, by the paths that stay in the cell of its
  // last step.
  void descend_within(const Step& target, std::span<Foot> feet);

  // After run(): adds the regions whose border is within `time` of the one end. That must be within the limit.
  void add_regions_within(uint32_t time, std::vector<RegionId>& regions);

  Visit& root() { return root_; }
  // Returns the leaves that hold feet. Call it only after run().
  std::span<Visit* const> leaves() const { return leaves_; }
  // These extend the descent into a child of an inner cell. The first starts loading what the second reads. For a
  // region the second gives the root of its own tree, or null if it is not held.
  void open_child(Visit& visit, Side side);
  Visit* reach_child(const Costs& costs, Visit& visit, Side side);

 private:
  std::span<Foot> list_feet(const Costs& costs);
  const Step* climb(Step& step);
  void descend(const Costs& costs, uint32_t limit, std::span<uint32_t> times);
  void plan(const Costs& costs, Visit& visit);
  void plan_region(const Costs& costs, Visit& visit);
  void plan_children(Visit& visit, const auto& open);
  void add_child(Visit& visit, Side side);
  bool has_margins(const Visit& visit) const;
  void find_nearest(Visit& visit) const;
  void pick_places(Visit& visit, uint32_t limit);
  const uint32_t* hand_down(const Visit& visit, Side side, uint32_t limit);
  void finish(const Visit& visit, std::span<uint32_t> times);
  static uint32_t time_in_leaf(const Visit& leaf, const map::Position& source);
  void reach_targets(const Visit& leaf, std::span<uint32_t> times);
  void add_regions_within(Visit visit, uint32_t time, std::vector<RegionId>& regions);

  Arena& arena_;
  // What the many climb by.
  Boundary by_ = kExits;
  std::span<const End> many_;
  uint32_t limit_ = kNoLimit;
  Visit root_;
  std::vector<Visit*> leaves_;
  std::vector<Visit*> level_;
  std::vector<Visit*> next_level_;
};

}  // namespace kestrel::overlay
