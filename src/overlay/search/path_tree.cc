#include "overlay/search/path_tree.h"

#include <algorithm>
#include <bit>

#include "overlay/cells/kernels.h"
#include "overlay/search/crossing.h"
#include "overlay/search/odometer.h"
#include "overlay/search/region_set.h"

namespace kestrel::overlay {
namespace {

// From the head of one of a leaf's segments to the target.
uint32_t time_from(const FanSearch::Visit& leaf, uint32_t vertex) {
  const uint32_t time = kernels::least_sum(leaf.cell.to_exits()[vertex], leaf.times, leaf.cell->boundary[kExits]);
  return leaf.step == nullptr ? time : sooner(time, leaf.step->inner[vertex]);
}

void prefetch_turns(CellCosts leaf, uint32_t vertex) {
  const uint32_t first = leaf->forks[vertex].first_to;
  prefetch(leaf.weights() + first);
  prefetch(leaf.weights() + first + Fork::kWays - 1);
  for (uint32_t way = 0; way < Fork::kWays; ++way) prefetch(leaf.to_exits()[first + way]);
  prefetch(leaf.to_exits()[first + Fork::kWays - 1] + kLineWords - 1);
  prefetch(&leaf->forks[first]);
  prefetch(&leaf->forks[first + Fork::kWays - 1]);
}

}  // namespace

void PathTree::measure(const Costs& costs, std::span<const uint32_t> times, uint32_t limit,
                       std::span<uint64_t> lengths_cm, std::vector<RegionId>& regions, std::span<Entry> entries) {
  costs_ = &costs;
  map_ = &costs.map();
  regions_ = &regions;
  nodes_.clear();
  ties_.clear();
  starts_.clear();
  for (const Entry& entry : entries) enter(fan_.root(), entry);
  for (const Visit* leaf : fan_.leaves()) {
    for (const FanSearch::Foot& foot : leaf->feet)
      prefetch(&leaf->cell->forks[leaf->cell->segments.index_of(foot.position.segment)]);
  }
  for (Visit* leaf : fan_.leaves()) {
    for (const FanSearch::Foot& foot : leaf->feet) {
      if (times[foot.end] <= limit) start(*leaf, foot, times[foot.end]);
    }
  }
  walk();

  for (const Start& start : starts_) lengths_cm[start.foot->end] = kUnmeasured;
  for (const auto& [foot, node] : starts_) {
    uint64_t length = length_of(node);
    if (length != kUntold) length -= map::part_cm(map_->segment(foot->position.segment), foot->position.offset);
    agree(lengths_cm[foot->end], length);
  }
  for (uint32_t node = 0; node < entries.size(); ++node) entries[node].length_cm = length_of(node);
}

void PathTree::enter(Visit& cell, const Entry& entry) {
  Walker walker{&cell, entry.place, static_cast<uint32_t>(nodes_.size()), cell.step->boundary[entry.place]};
  nodes_.emplace_back();
  if (cell.cell->kind == Cell::kLeaf) {
    walker.vertex += cell.cell->segments.size();
    return entering_.push_back(walker);
  }
  walker.vertex += cell.cell->cut_size();
  fan_.open_child(cell, in_child(*cell.cell.cell, kEntries, walker.vertex).side);
  descending_.push_back(walker);
}

void PathTree::start(Visit& leaf, const FanSearch::Foot& foot, uint32_t time) {
  const map::Position from = foot.position;
  const uint32_t vertex = leaf.cell->segments.index_of(from.segment);
  const uint32_t onwards = time_from(leaf, vertex);
  if (time_to_head(leaf.cell, from) + onwards == time) {
    const bool is_exit = kernels::least(leaf.cell.to_exits()[vertex], leaf.cell->boundary[kExits]) == 0;
    starts_.push_back({&foot, node_at(leaf, vertex, onwards, is_exit)});
  }
  if (leaf.step == nullptr) return;
  const map::Weight weight = leaf.cell.weight(vertex);
  for (const map::Position to : leaf.step->positions) {
    if (to.segment != from.segment || to.offset < from.offset) continue;
    if (weight.part_ms(to.offset) - weight.part_ms(from.offset) == time) starts_.push_back({&foot, last_node(to)});
  }
}

[[gnu::flatten]] void PathTree::walk() {
  const auto step_all = [this](std::vector<Walker>& walkers, const auto& step) {
    in_hand_.clear();
    in_hand_.swap(walkers);
    for (const Walker& walker : in_hand_) step(walker);
  };
  while (!turning_.empty() || !leaving_.empty() || !entering_.empty() || !descending_.empty()) {
    step_all(turning_, [this](const Walker& walker) { turn(walker); });
    step_all(entering_, [this](const Walker& walker) {
      prefetch_turns(walker.visit->cell, walker.vertex);
      turning_.push_back(walker);
    });
    step_all(descending_, [this](const Walker& walker) { descend(walker); });
    step_all(leaving_, [this](const Walker& walker) { leave_leaf(walker); });
  }
}

void PathTree::turn(const Walker& walker) {
  Visit& leaf = *walker.visit;
  const CellCosts cell = leaf.cell;
  for (const Fork* fork = &cell->forks[walker.vertex];; fork = &cell->forks[fork->more]) {
    const uint32_t found = kernels::find_ways(cell, *fork, leaf.times, walker.time);
    uint32_t ways = found & ((1 << Fork::kWays) - 1);
    if (leaf.step != nullptr) ways |= turn_in_last_leaf(walker, *fork);
    for (; ways != 0; ways &= ways - 1) {
      const int way = std::countr_zero(ways);
      const uint32_t to = fork->first_to + way;
      const uint32_t onwards = walker.time - fork->time_of(way, cell.weight(to).ms());
      link(walker.node, node_at(leaf, to, onwards, (found >> (Fork::kWays + way) & 1) != 0));
    }
    if (fork->more == 0) return;
  }
}

// Ends the paths that turn onto a position of the target, and returns the ways that reach one without leaving the leaf.
uint32_t PathTree::turn_in_last_leaf(const Walker& walker, const Fork& fork) {
  const Step& target = *walker.visit->step;
  for (const map::Position position : target.positions) {
    if (time_onto(target.cell, fork, position) == walker.time) link(walker.node, last_node(position));
  }
  uint32_t ways = 0;
  for (uint32_t way = 0; way < Fork::kWays; ++way) {
    const uint32_t to = sooner(fork.first_to + way, target.cell->segments.size() - 1);
    ways |= (fork.time_of(way, time_to_enter(target.cell.weight(to))) + target.inner[to] == walker.time ? 1 : 0) << way;
  }
  return ways;
}

// Goes up to the cell on whose cut the walker's segment is.
void PathTree::leave_leaf(const Walker& walker) {
  const Visit* visit = walker.visit;
  const uint32_t* const row = visit->cell.to_exits()[walker.vertex];
  uint32_t place = kernels::find_sum(row, visit->times, visit->cell->boundary[kExits], walker.time);
  for (;; visit = visit->parent) {
    const Cell& above = *visit->parent->cell.cell;
    if (above.kind == Cell::kRegion) continue;
    const Side side = visit->parent->children[kLeft] == visit ? kLeft : kRight;
    const Run cut = above.cut(kExits, side), passed = above.passed(kExits, side);
    const uint32_t index = kernels::find_place(above.child_places(kExits, side), place);
    if (index < cut.size) {
      prefetch(in_child(above, kEntries, cut.first + index).place);
      fan_.open_child(*visit->parent, opposite(side));
      return descending_.push_back({visit->parent, cut.first + index, walker.node, walker.time});
    }
    place = passed.first + index - cut.size;
  }
}

// Goes down from a cut segment or an entry of an inner cell whose child there is open, until it has to open another.
void PathTree::descend(Walker walker) {
  for (ChildPlace below = in_child(*walker.visit->cell.cell, kEntries, walker.vertex);;) {
    Visit* const child = fan_.reach_child(*costs_, *walker.visit, below.side);
    const Visit& next = *walker.visit->children[below.side];
    if (next.cell->kind == Cell::kRegion && next.step != nullptr && next.step->label != nullptr)
      return end_at_label(walker, next, *below.place);
    if (child == nullptr) {
      nodes_[walker.node].length_cm = kUntold;
      return;
    }
    const Cell& cell = *child->cell.cell;
    if (child->parent != walker.visit) add_region(*regions_, cell.region);
    walker.visit = child;
    if (cell.kind == Cell::kLeaf) {
      walker.vertex = cell.segments.size() + *below.place;
      prefetch(&cell.forks[walker.vertex]);
      return entering_.push_back(walker);
    }
    walker.vertex = cell.cut_size() + *below.place;
    below = in_child(cell, kEntries, walker.vertex);
    if (child->children[below.side] != nullptr) continue;
    prefetch(below.place);
    fan_.open_child(*child, below.side);
    return descending_.push_back(walker);
  }
}

// The label tells the rest of the way, unless a fastest path leaves its region again.
void PathTree::end_at_label(const Walker& walker, const Visit& region, uint32_t entry) {
  const Label& label = *region.step->label;
  const uint32_t exits = region.cell->boundary[kExits];
  const uint32_t* const through = costs_->top->border(label.region).times_ms.data() + size_t{entry} * exits;
  uint32_t by_exits = kNoPath;
  for (uint32_t exit = 0; exit < exits; ++exit) by_exits = sooner(by_exits, through[exit] + region.times[exit]);
  nodes_.push_back({.length_cm = by_exits <= walker.time ? kUntold : label_length({region.step, entry})});
  link(walker.node, nodes_.size() - 1);
}

uint32_t PathTree::node_at(Visit& leaf, uint32_t vertex, uint32_t time, bool is_exit) {
  if (leaf.nodes == nullptr) {
    leaf.nodes = arena_.take<uint32_t>(leaf.cell->segments.size());
    kernels::fill_no_path(leaf.nodes, leaf.cell->segments.size());
  }
  uint32_t& node = leaf.nodes[vertex];
  if (node != kNoPath) return node;
  node = nodes_.size();
  nodes_.push_back({leaf.cell->segments[vertex]});
  if (!is_exit) prefetch_turns(leaf.cell, vertex);
  prefetch(&map_->segment(nodes_.back().segment).length_cm);
  (is_exit ? leaving_ : turning_).push_back({&leaf, vertex, node, time});
  return node;
}

uint32_t PathTree::last_node(map::Position target) {
  nodes_.push_back({.length_cm = map::part_cm(map_->segment(target.segment), target.offset)});
  return nodes_.size() - 1;
}

void PathTree::link(uint32_t from, uint32_t to) {
  Node& node = nodes_[from];
  if (node.next == kNone) {
    node.next = to;
  } else {
    ties_.push_back({to, node.tie});
    node.tie = ties_.size() - 1;
  }
}

// Depth first, with a stack of its own because paths are long.
uint64_t PathTree::length_of(uint32_t first) {
  const auto push_from = [this](uint32_t node) {
    for (; nodes_[node].length_cm == kUnmeasured; node = nodes_[node].next) unmeasured_.push_back(node);
  };
  push_from(first);
  while (!unmeasured_.empty()) {
    Node& node = nodes_[unmeasured_.back()];
    if (node.tie != kNone && nodes_[ties_[node.tie].node].length_cm == kUnmeasured) {
      push_from(ties_[node.tie].node);
      continue;
    }
    const uint64_t onwards = nodes_[node.next].length_cm;
    if (node.tie != kNone && nodes_[ties_[node.tie].node].length_cm == onwards) {
      node.tie = ties_[node.tie].more;
      continue;
    }
    const uint32_t own_cm = node.segment.valid() ? map_->segment(node.segment).length_cm : 0;
    node.length_cm = node.tie != kNone || onwards == kUntold ? kUntold : onwards + own_cm;
    unmeasured_.pop_back();
  }
  return nodes_[first].length_cm;
}

}  // namespace kestrel::overlay
