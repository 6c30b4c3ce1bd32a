#include "overlay/labels/fan_lengths.h"

#include <algorithm>

#include "overlay/search/odometer.h"

namespace kestrel::overlay {
namespace {

constexpr uint64_t kUntold = PathTree::kUntold;

}  // namespace

void FanLengths::run(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix) {
  std::ranges::fill(matrix.lengths_cm, kUntold);
  const RegionLabels* const labels = labels_at(costs, target);
  if (labels == nullptr || !has_lengths(*labels)) return;
  const auto block_of = [labels](map::Position at) { return labels->blocks().leaf_of(at.segment).block; };
  positions_.assign(target.positions.begin(), target.positions.end());
  for (std::span left{positions_}; !left.empty();) {
    const uint32_t block = block_of(left.front());
    const std::span others{std::ranges::partition(left, [&](map::Position at) { return block_of(at) == block; })};
    const bool is_first = left.size() == positions_.size();
    times_.resize(sources.size());
    lengths_cm_.assign(sources.size(), kUntold);
    fan_.run(costs, sources, {left.first(left.size() - others.size())}, times_);
    measure(costs, times_, lengths_cm_);
    for (size_t i = 0; i < sources.size(); ++i) {
      uint32_t& time = matrix.times_ms[i];
      // A time that labels cannot tell might be the least.
      if (is_first || times_[i] == kNoPath || (time != kNoPath && times_[i] < time)) {
        time = times_[i];
        matrix.lengths_cm[i] = lengths_cm_[i];
      } else if (times_[i] == time) {
        PathTree::agree(matrix.lengths_cm[i], lengths_cm_[i]);
      }
    }
    left = others;
  }
}

void FanLengths::measure(const Costs& costs, std::span<const uint32_t> times, std::span<uint64_t> lengths_cm) {
  if (fan_.targets.size() != 1) return;
  map_ = &costs.map();
  starts_.clear();
  tied_sources_.clear();
  to_hubs_.clear();
  from_hubs_.clear();
  expect_lengths();
  last_block_.begin(costs, *fan_.labels, *fan_.targets[0].block);
  for (const LabelFan::Group& group : fan_.groups) {
    const size_t first_trail = to_hubs_.size();
    for (const LabelFan::Foot& foot : group.feet) {
      if (times[foot.source] == kNoPath) continue;
      lengths_cm[foot.source] = PathTree::kUnmeasured;
      if (!start(group, foot, times[foot.source], first_trail)) tied_sources_.push_back(foot.source);
    }
  }
  last_block_.add_feet(times);
  follow_trails();
  last_block_.walk();

  for (const auto& [trail, length] : hops_) trail->length_cm = add_lengths(trail->length_cm, length_at(length));
  last_block_.measure_feet(lengths_cm);
  for (const Start& start : starts_) PathTree::agree(lengths_cm[start.foot->source], length_of(start));
  for (const uint32_t source : tied_sources_) lengths_cm[source] = kUntold;
}

void FanLengths::expect_lengths() const {
  const RegionLabels& labels = *fan_.labels;
  const Block& target = *fan_.targets[0].block;
  prefetch(&labels.inside_of(target));
  for (const LabelFan::Group& group : fan_.groups) prefetch(&labels.inside_of(*group.block));
  prefetch_exactly(labels.blocks().links_of(target, kEntries), target.boundary[kEntries] * sizeof(BlockLink));
  for (const LabelFan::Group& group : fan_.groups) {
    for (const LabelFan::Foot& foot : group.feet) {
      prefetch(&labels.lengths_of(*foot.leaf));
      prefetch(&map_->segment(foot.position.segment).length_cm);
    }
  }
}

// Starts measuring a foot's path, if one of that time leaves its block. False if it may go by several hubs. The group's
// trails start at `first_trail`.
bool FanLengths::start(const LabelFan::Group& group, const LabelFan::Foot& foot, uint32_t time, size_t first_trail) {
  const RegionLabels& labels = *fan_.labels;
  bool has_one_hub = true;
  kernels::for_each_sum(foot.times, group.times, group.block->boundary[kExits], time, [&](uint32_t exit) {
    const uint32_t trail =
        std::ranges::find(to_hubs_.begin() + first_trail, to_hubs_.end(), exit, &Trail::key) - to_hubs_.begin();
    if (trail == to_hubs_.size() && !add_trail_to_hub(group, exit)) {
      has_one_hub = false;
      return;
    }
    const Departure from{labels, *foot.leaf, foot.position};
    const BlockLengths lengths = labels.lengths(*group.block);
    const LeafLengths& leaf = labels.lengths_of(*foot.leaf);
    const uint32_t vertex = foot.position.segment.value - foot.leaf->first_segment.value;
    kernels::for_each_sum(
        from.row, labels.table(*foot.leaf), exit, foot.leaf->exits, foot.times[exit] - from.to_head, [&](uint32_t k) {
          starts_.push_back(
              {&foot, {lengths.from_vertex(leaf, vertex, k), lengths.from_gate(leaf.first_gate + k, exit)}, trail});
          for (const uint8_t* const length : starts_.back().lengths) prefetch(length);
        });
  });
  return has_one_hub;
}

// False if the way from the exit may go by several hubs.
bool FanLengths::add_trail_to_hub(const LabelFan::Group& group, uint32_t exit) {
  const auto columns = fan_.labels->columns(*group.block, kExits);
  std::optional<uint32_t> hub;
  uint32_t onwards = 0;
  const uint32_t time = group.times[exit];
  for (const LabelFan::Tried* tried = group.tried; tried != nullptr; tried = tried->more) {
    const auto [hubs, from_hubs, more] = *tried;
    for (size_t k = 0; k < hubs.size(); ++k) {
      if (columns[hubs[k]][exit] + from_hubs[k] != time) [[likely]]
        continue;
      if (hub.value_or(hubs[k]) != hubs[k]) return false;
      hub = hubs[k];
      onwards = from_hubs[k];
    }
  }
  KESTREL_CHECK(hub.has_value());
  const uint32_t from_hub = trail_from_hub(SharedHubs{*group.block, *fan_.targets[0].block}.in_label(*hub), onwards);
  to_hubs_.push_back({{*fan_.labels, *group.block, exit, *hub, group.times[exit] - onwards}, exit, from_hub});
  return true;
}

uint32_t FanLengths::trail_from_hub(uint32_t hub, uint32_t time) {
  const uint32_t trail = std::ranges::find(from_hubs_, hub, &Trail::key) - from_hubs_.begin();
  if (trail < from_hubs_.size()) return trail;
  const BlockEnd& target = fan_.targets[0];
  const HubWalker walker{*fan_.labels, kEntries, target, hub, time};
  from_hubs_.push_back({walker, hub, walker.is_lost() ? 0 : last_block_.add_entry(walker.place())});
  return trail;
}

// Lists their hops.
void FanLengths::follow_trails() {
  unfinished_.clear();
  hops_.clear();
  for (std::vector<Trail>* trails : {&to_hubs_, &from_hubs_}) {
    for (Trail& trail : *trails) unfinished_.push_back(&trail);
  }
  while (std::erase_if(unfinished_, [](const Trail* trail) { return trail->walker.is_done(); }), !unfinished_.empty()) {
    for (Trail* trail : unfinished_) trail->walker.enter_next_block();
    for (const Trail* trail : unfinished_) trail->walker.load_column();
    for (Trail* trail : unfinished_) {
      if (const std::optional<Hop> hop = trail->walker.cross_block()) {
        hops_.push_back({trail, fan_.labels->lengths(*hop->block).from_gate(hop->entry, hop->exit)});
        prefetch(hops_.back().length);
      }
    }
  }
}

uint64_t FanLengths::length_of(const Start& start) {
  const Trail &to_hub = to_hubs_[start.trail], &from_hub = from_hubs_[to_hub.onwards];
  if (to_hub.walker.is_lost() || from_hub.walker.is_lost()) return kUntold;
  uint64_t length_cm = length_to_head(*map_, start.foot->position);
  for (const uint64_t part_cm : {length_at(start.lengths[0]), length_at(start.lengths[1]), to_hub.length_cm,
                                 from_hub.length_cm, last_block_.length_of(from_hub.onwards)})
    length_cm = add_lengths(length_cm, part_cm);
  return length_cm;
}

}  // namespace kestrel::overlay
