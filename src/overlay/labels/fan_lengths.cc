#include "overlay/labels/fan_lengths.h"

#include <algorithm>

#include "overlay/search/odometer.h"

namespace kestrel::overlay {
namespace {

constexpr uint64_t kUntold = PathTree::kUntold;

uint64_t add_lengths(uint64_t a, uint64_t b) { return a == kUntold || b == kUntold ? kUntold : a + b; }

}  // namespace

void FanLengths::run(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix) {
  std::ranges::fill(matrix.lengths_cm, kUntold);
  const RegionLabels* const labels = labels_at(costs, target);
  if (labels == nullptr) return;
  const auto block_of = [labels](map::Position at) { return labels->blocks().leaf_of(at.segment).block; };
  positions_.assign(target.positions.begin(), target.positions.end());
  for (std::span left{positions_}; !left.empty();) {
    const uint32_t block = block_of(left.front());
    const std::span others{std::ranges::partition(left, [&](map::Position at) { return block_of(at) == block; })};
    const bool is_first = left.size() == positions_.size();
    times_.resize(sources.size());
    lengths_cm_.assign(sources.size(), kUntold);
    fan_.run(costs, sources, {left.first(left.size() - others.size())}, times_);
    measure(costs, times_, lengths_cm_, matrix.regions);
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

void FanLengths::measure(const Costs& costs, std::span<const uint32_t> times, std::span<uint64_t> lengths_cm,
                         std::vector<RegionId>& regions) {
  if (fan_.targets.size() != 1) return;
  map_ = &costs.map();
  legs_.clear();
  starts_.clear();
  tied_sources_.clear();
  to_hubs_.clear();
  from_hubs_.clear();
  entries_.clear();
  const Blocks& blocks = fan_.labels->blocks();
  prefetch_exactly(blocks.links_of(*fan_.targets[0].block, kEntries),
                   fan_.targets[0].block->boundary[kEntries] * sizeof(BlockLink));
  for (const LabelFan::Group& group : fan_.groups) {
    const size_t first_trail = to_hubs_.size();
    for (const LabelFan::Foot& foot : group.feet) {
      if (times[foot.source] == kNoPath) continue;
      lengths_cm[foot.source] = PathTree::kUnmeasured;
      if (!start(group, foot, times[foot.source], first_trail)) tied_sources_.push_back(foot.source);
    }
  }
  follow_trails();
  measure_hops_and_starts();
  inside_.measure(costs, times, kFar, lengths_cm, regions, entries_);

  for (const Start& start : starts_) PathTree::agree(lengths_cm[start.foot->source], length_of(start));
  for (const uint32_t source : tied_sources_) lengths_cm[source] = kUntold;
}

// Starts measuring a foot's path, if one of that time leaves its block. False if several do. The group's trails start
// at `first_trail`.
bool FanLengths::start(const LabelFan::Group& group, const LabelFan::Foot& foot, uint32_t time, size_t first_trail) {
  const uint32_t exits = group.block->boundary[kExits];
  const uint32_t exit = kernels::find_sum(foot.times, group.times, exits, time);
  if (exit == exits) return true;
  const uint32_t rest = exits - exit - 1;
  if (kernels::find_sum(foot.times + exit + 1, group.times + exit + 1, rest, time) != rest) return false;

  const uint32_t trail =
      std::ranges::find(to_hubs_.begin() + first_trail, to_hubs_.end(), exit, &Trail::key) - to_hubs_.begin();
  if (trail == to_hubs_.size() && !add_trail_to_hub(group, exit)) return false;
  const uint32_t from_head = foot.times[exit] - Departure{*fan_.labels, *foot.leaf, foot.position}.to_head;
  starts_.push_back({&foot, add_leg({foot.position.segment, foot.leaf, exit, from_head}), trail});
  return true;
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
  const uint32_t entry = std::ranges::find(entries_, walker.place(), &PathTree::Entry::place) - entries_.begin();
  if (entry == entries_.size() && !walker.is_lost()) entries_.push_back({walker.place()});
  from_hubs_.push_back({walker, hub, entry});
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
      last_hop_.clear();
      trail->walker.cross_block(last_hop_);
      for (const Hop& hop : last_hop_) hops_.push_back({trail, hop});
    }
  }
}

void FanLengths::measure_hops_and_starts() {
  const RegionLabels& labels = *fan_.labels;
  for (const TrailHop& each : hops_) {
    if (const HopLine* const line = labels.find_line(each.hop)) prefetch(line);
  }
  std::erase_if(hops_, [&](const TrailHop& each) {
    const std::optional<uint32_t> kept_cm = labels.find_length_cm(each.hop);
    each.trail->length_cm += kept_cm.value_or(0);
    return kept_cm.has_value();
  });
  for (auto& [trail, hop, leg] : hops_)
    leg = add_leg({labels.blocks().links_of(*hop.block, kEntries)[hop.entry].segment, nullptr, hop.exit, hop.time});
  measure_legs(*map_, labels, legs_, fan_.arena);
  for (const auto& [trail, hop, leg] : hops_) {
    const uint64_t length_cm = legs_[leg].length_cm.value_or(kUntold);
    labels.keep_length(hop, length_cm);
    trail->length_cm = add_lengths(trail->length_cm, length_cm);
  }
}

uint64_t FanLengths::length_of(const Start& start) const {
  const Trail &to_hub = to_hubs_[start.trail], &from_hub = from_hubs_[to_hub.onwards];
  if (to_hub.walker.is_lost() || from_hub.walker.is_lost()) return kUntold;
  const uint64_t length_cm = add_lengths(add_lengths(legs_[start.leg].length_cm.value_or(kUntold), to_hub.length_cm),
                                         add_lengths(from_hub.length_cm, entries_[from_hub.onwards].length_cm));
  return add_lengths(length_to_head(*map_, start.foot->position), length_cm);
}

}  // namespace kestrel::overlay
