#include "overlay/labels/walked_parts.h"

#include <algorithm>

namespace kestrel::overlay {

void WalkedParts::reset(const Costs& costs, std::vector<RegionId>& regions) {
  costs_ = &costs;
  regions_ = &regions;
  legs_.clear();
  hops_.clear();
  entries_.clear();
}

uint32_t WalkedParts::add_entry(uint32_t place) {
  const uint32_t entry = std::ranges::find(entries_, place, &PathTree::Entry::place) - entries_.begin();
  if (entry == entries_.size()) entries_.push_back({place});
  return entry;
}

void WalkedParts::measure(std::span<uint64_t> lengths_cm) {
  measure_hops_and_starts();
  measure_last_block(lengths_cm);
}

void WalkedParts::measure_hops_and_starts() {
  const RegionLabels& labels = *fan_.labels;
  for (const WalkedHop& each : hops_) {
    if (const HopLine* const line = labels.find_line(each.hop)) prefetch(line);
  }
  for (auto& [hop, leg, length_cm] : hops_) {
    if (const std::optional<uint32_t> kept_cm = labels.find_length_cm(hop)) {
      length_cm = *kept_cm;
    } else {
      leg = add_leg({labels.blocks().links_of(*hop.block, kEntries)[hop.entry].segment, nullptr, hop.exit, hop.time});
    }
  }
  measure_legs(costs_->map(), labels, legs_, fan_.arena);
  for (auto& [hop, leg, length_cm] : hops_) {
    if (leg) labels.keep_length(hop, length_cm = length_of(*leg));
  }
}

// A tree needs the descent of a FanSearch, so the block is descended again. Its lines are all in the cache.
void WalkedParts::measure_last_block(std::span<uint64_t> lengths_cm) {
  const std::span<const LabelFan::Foot> inside = fan_.descent.feet;
  const std::span feet{fan_.arena.take<FanSearch::Foot>(inside.size()), inside.size()};
  for (size_t i = 0; i < feet.size(); ++i) feet[i] = {inside[i].position, inside[i].source};
  last_block_.descend_within(*fan_.descent.root->step, feet);
  tree_.measure(*costs_, times_, kFar, lengths_cm, *regions_, entries_);
}

}  // namespace kestrel::overlay
