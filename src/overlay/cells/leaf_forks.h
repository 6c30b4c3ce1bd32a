#pragma once

#include <algorithm>
#include <span>

#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay {

// The turns that barriers ban or add onto a range of segments. Borrows the barriers, which may be null.
struct TurnChanges {
  TurnChanges(const map::Barriers* barriers, IdRange<SegmentId> onto);
  bool operator==(const TurnChanges& other) const {
    return std::ranges::equal(banned, other.banned) && std::ranges::equal(added, other.added);
  }

  std::span<const map::TurnKey> banned;
  std::span<const map::TurnKey> added;
};

// The turns at a leaf's junctions: those of its entries, and of its segments that end inside it.
class LeafForks {
 public:
  // `barriers` may be null.
  LeafForks(const map::Map& map, const map::Barriers* barriers, IdRange<JunctionId> junctions,
            std::span<const SegmentId> entries);

  struct Counts {
    size_t forks = 0;
    // Of those, the ones that lead on from a segment.
    size_t swept = 0;
  };
  Counts count() const;
  // For a leaf that has been laid out with other barriers. Throws a Failure if these add too many turns.
  void count_into(Cell& leaf) const;

  // Writes Cell::forks and Cell::sweep_order.
  //
  // Sweeps carry times backwards along the turns. So first come the segments that lead away from a root junction,
  // farthest first, and then those that lead towards it, nearest first: one sweep then settles every path that goes in
  // and out once, and so nearly all paths in a tree of streets.
  void write(Fork* forks, uint16_t* sweep_order) const;

 private:
  size_t vertices() const { return segments_.size() + entries_.size(); }
  void for_each_fork(size_t vertex, const auto& use) const;

  const map::Map& map_;
  IdRange<JunctionId> junctions_;
  IdRange<SegmentId> segments_;
  std::span<const SegmentId> entries_;
  TurnChanges changes_;
};

}  // namespace kestrel::overlay
