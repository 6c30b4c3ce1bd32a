#include "overlay/labels/last_block.h"

#include <algorithm>

#include "overlay/labels/make_inside.h"
#include "overlay/search/odometer.h"

namespace kestrel::overlay {

void LastBlock::begin(const Costs& costs, const RegionLabels& labels, const Block& block) {
  costs_ = &costs;
  blocks_ = &labels.blocks();
  lengths_ = labels.lengths(block);
  leaves_ = blocks_->leaves + labels.inside_of(block).leaves.first;
  prefetch_exactly(lengths_.bytes, lengths_.shape.leaves * sizeof(LeafLengths) + lengths_.shape.gates * sizeof(Gate));
  prefetch_exactly(leaves_, lengths_.shape.leaves * sizeof(BlockLeaf));
  prefetch_exactly(block.cell, 2 * lengths_.shape.leaves * sizeof(Cell));
  visits_ = arena_.take<Visit*>(lengths_.shape.leaves);
  std::fill_n(visits_, lengths_.shape.leaves, nullptr);
  nodes_of_gates_ = arena_.take<uint32_t>(lengths_.shape.gates);
  std::fill_n(nodes_of_gates_, lengths_.shape.gates, kNone);
  nodes_.clear();
  strides_.clear();
  starts_.clear();
  for (const Visit* visit : fan_.leaves()) {
    for (const FanSearch::Foot& foot : visit->feet) prefetch(&costs.map().segment(foot.position.segment).length_cm);
  }
}

uint32_t LastBlock::node_at(uint32_t gate, uint32_t time) {
  uint32_t& node = nodes_of_gates_[gate];
  if (node != kNone) return node;
  node = nodes_.size();
  nodes_.push_back({gate, time});
  const Gate onto = lengths_.gates()[gate];
  const LeafLengths& leaf = lengths_.leaves()[onto.leaf];
  touch(bytes_at(lengths_.times_from_entry(leaf, onto.entry), leaf.exits + kLineWords / 2));
  return node;
}

FanSearch::Visit& LastBlock::visit_of(uint32_t leaf) {
  Visit*& known = visits_[leaf];
  if (known != nullptr) return *known;
  Visit* visit = &fan_.root();
  while (visit->cell->kind == Cell::kInner) {
    const Side side = visit->cell->side_of(leaves_[leaf].first_segment);
    visit = visit->children[side] != nullptr ? visit->children[side] : fan_.descend_into(*costs_, *visit, side);
  }
  return *(known = visit);
}

void LastBlock::add_feet(std::span<const uint32_t> times) {
  prefetch_inside(fan_.root().cell);
  for (Visit* visit : fan_.leaves()) {
    for (const FanSearch::Foot& foot : visit->feet) {
      if (times[foot.end] != kNoPath) add_foot(*visit, foot, times[foot.end]);
    }
  }
}

void LastBlock::add_foot(Visit& visit, const FanSearch::Foot& foot, uint32_t time) {
  const map::Position from = foot.position;
  const CellCosts cell = visit.cell;
  const uint32_t vertex = cell->segments.index_of(from.segment), leaf = &blocks_->leaf_of(from.segment) - leaves_;
  const map::Weight weight = cell.weight(vertex);
  const uint32_t node = nodes_.size(), to_head = time_to_head(cell, from);
  nodes_.push_back({.time = time - to_head});
  visits_[leaf] = &visit;
  if (to_head <= time) leave(node, visit, lengths_.leaves()[leaf], vertex, cell.to_exits()[vertex]);
  for (const map::Position to : visit.step == nullptr ? std::span<const map::Position>{} : visit.step->positions) {
    if (to.segment != from.segment || to.offset < from.offset) continue;
    if (weight.part_ms(to.offset) - weight.part_ms(from.offset) != time) continue;
    starts_.push_back({&foot, kNone, to.offset});
  }
  if (nodes_[node].steps.size > 0 || nodes_[node].length_cm != PathTree::kUnmeasured) starts_.push_back({&foot, node});
}

void LastBlock::walk() {
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].gate == kNone) continue;
    const Gate gate = lengths_.gates()[nodes_[node].gate];
    const LeafLengths& leaf = lengths_.leaves()[gate.leaf];
    leave(node, visit_of(gate.leaf), leaf, leaf.segments + gate.entry, lengths_.times_from_entry(leaf, gate.entry));
  }
}

// Finds the ways on from one vertex of a leaf.
void LastBlock::leave(uint32_t node, Visit& visit, const LeafLengths& leaf, uint32_t vertex, const uint32_t* to_exits) {
  const uint32_t time = nodes_[node].time, first = strides_.size();
  kernels::for_each_sum(to_exits, visit.times, leaf.exits, time, [&](uint32_t exit) {
    strides_.push_back({node_at(leaf.first_gate + exit, visit.times[exit]), lengths_.from_vertex(leaf, vertex, exit)});
    prefetch(strides_.back().length);
  });
  nodes_[node].steps = {first, static_cast<uint32_t>(strides_.size() - first)};
  if (visit.step != nullptr && visit.step->inner[vertex] == time)
    nodes_[node].length_cm = length_in_last_leaf(visit, vertex);
}

// Of the fastest paths that stay in a leaf of the target.
uint64_t LastBlock::length_in_last_leaf(Visit& visit, uint32_t vertex) {
  const CellCosts leaf = visit.cell;
  const uint32_t segments = leaf->segments.size(), *const times = visit.step->inner;
  const map::Segment* const own = &costs_->map().segment(leaf->segments.first);
  if (visit.nodes == nullptr) {
    visit.nodes = arena_.take<uint32_t>(leaf->vertices());
    kernels::fill_no_path(visit.nodes, leaf->vertices());
    prefetch_exactly(own, segments * sizeof(map::Segment));
  }
  uint32_t& known_cm = visit.nodes[vertex];
  if (known_cm != kNoPath) return told(known_cm);
  uint64_t length_cm = PathTree::kUnmeasured;
  for (const Fork* fork = &leaf->forks[vertex];; fork = &leaf->forks[fork->more]) {
    for (const map::Position to : visit.step->positions) {
      if (time_onto(leaf, *fork, to) == times[vertex])
        PathTree::agree(length_cm, map::part_cm(costs_->map().segment(to.segment), to.offset));
    }
    uint32_t ways = 0;
    for (uint32_t way = 0; way < Fork::kWays; ++way) {
      const uint32_t to = sooner(fork->first_to + way, segments - 1);
      ways |= (fork->time_of(way, time_to_enter(leaf.weight(to))) + times[to] == times[vertex] ? 1 : 0) << way;
    }
    for (; ways != 0; ways &= ways - 1) {
      const uint32_t to = fork->first_to + std::countr_zero(ways);
      PathTree::agree(length_cm, add_lengths(length_in_last_leaf(visit, to), own[to].length_cm));
    }
    if (fork->more == 0) break;
  }
  return told(known_cm = std::min<uint64_t>(length_cm, kFar));
}

uint64_t LastBlock::length_of(uint32_t index) {
  Node& node = nodes_[index];
  const Run steps = std::exchange(node.steps, {});
  for (const Stride& stride : std::span{strides_}.subspan(steps.first, steps.size))
    PathTree::agree(node.length_cm, add_lengths(length_of(stride.node), length_at(stride.length)));
  return node.length_cm;
}

void LastBlock::measure_feet(std::span<uint64_t> lengths_cm) {
  for (const auto& [foot, node, last_offset] : starts_) {
    const map::Segment& segment = costs_->map().segment(foot->position.segment);
    const uint32_t behind_cm = map::part_cm(segment, foot->position.offset);
    PathTree::agree(lengths_cm[foot->end], node == kNone ? map::part_cm(segment, last_offset) - behind_cm
                                                         : add_lengths(length_of(node), segment.length_cm - behind_cm));
  }
}

}  // namespace kestrel::overlay
