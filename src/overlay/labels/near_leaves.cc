#include "overlay/labels/near_leaves.h"

#include <algorithm>

#include "overlay/layout.h"

namespace kestrel::overlay {

uint32_t NearLeaves::leaf_abroad(SegmentId id) {
  for (const auto& [labels, first_leaf] : others_) {
    if (labels->blocks().segments.contains(id)) return first_leaf + labels->blocks().leaf_number(id);
  }
  if (!may_leave_home() || others_.size() == others_.capacity()) return outside();
  const RegionLabels* const labels = costs_->labels[costs_->map().region_of(id)].get();
  if (labels == nullptr || labels->blocks().leaf_parts == nullptr) return outside();
  const uint32_t leaves = labels->blocks().leaf_exits.outside;
  if ((uint64_t{count_} + leaves) << numbers_.exit_bits > UINT32_MAX) return outside();
  others_.push_back({labels, std::exchange(count_, count_ + leaves)});
  return others_.back().first_leaf + labels->blocks().leaf_number(id);
}

NearLeaves::Leaf NearLeaves::abroad(uint32_t leaf) const {
  auto other = others_.rbegin();
  while (other->first_leaf > leaf) ++other;
  return {other->labels, leaf - other->first_leaf};
}

NearLeaves::Exit NearLeaves::exit_behind(uint32_t leaf, uint32_t entry) {
  const Leaf own = (*this)[leaf];
  const CellTree& patched = own.labels->layout().layout()->tree();
  const CellTree& tree = patched.base ? *patched.base : patched;
  // In preorder, a few less than half of the cells before a leaf are leaves.
  const uint32_t own_cell = own.part().cell;
  const CellTree::Leaf* listed = &tree.leaves[own_cell / 2];
  while (listed->cell != own_cell) --listed;
  const SegmentId segment = tree.leaf_entries[listed->first_entry + entry];
  const uint32_t before = leaf_of(segment);
  if (before == outside()) return {before};
  const CellCosts cell = (*this)[before].cell();
  const std::span<const uint16_t> exits = cell->exit_vertices();
  const auto exit = std::ranges::find(exits, cell->segments.index_of(segment));
  KESTREL_CHECK(exit != exits.end());
  return {before, static_cast<uint32_t>(exit - exits.begin())};
}

// An exit whose number is too wide for these is left to exit_behind() too.
void NearLeaves::renumber_links(uint32_t leaf, uint32_t* links) const {
  const Leaf own = abroad(leaf);
  const LeafExits theirs = own.labels->blocks().leaf_exits;
  const LeafLengths lengths = own.labels->lengths(own.part());
  for (uint32_t entry = 0; entry < lengths.entries; ++entry) {
    const uint32_t before = theirs.leaf_of(lengths.links[entry]), exit = theirs.exit_of(lengths.links[entry]);
    const bool is_told = before != theirs.outside && exit == numbers_.exit_of(exit);
    links[entry] = is_told ? numbers_.number_of(leaf - own.number + before, exit) : numbers_.number_of(outside(), 0);
  }
}

}  // namespace kestrel::overlay
