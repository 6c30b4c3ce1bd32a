#include "query/staging/label_keeper.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/timers.h"

namespace kestrel::query {
namespace {

constexpr std::chrono::duration<double> kLabellingASegment = 25ns;
// Lengths are made only for the blocks that have changed, which is about a third.
constexpr std::chrono::duration<double> kMeasuringASegment = 15ns;
// Calls come and go, and a region's first labels must fault their memory in, which costs as much as five more.
constexpr double kGainToStart = 1.75;
constexpr double kGainToKeep = 0.6;
constexpr Duration kGainMemory = 20s;
// A snapshot that is staged again for other regions is no new sample.
constexpr Duration kShortestSample = 1s;

// One snapshot is in service while the next is staged.
uint64_t room_for(const overlay::LabelLayout& layout, size_t label_bytes) { return layout.bytes() + 2 * label_bytes; }

}  // namespace

uint64_t LabelKeeper::spare_bytes(uint64_t held_segments) const {
  const uint64_t bytes = max_segments_ * kBytesForEachSegment;
  return bytes - std::min(held_segments * kBytesInUse, bytes);
}

// Calls also read the roads of regions that the node does not hold, in time nearly all of them. A page that labels have
// pushed out stops a serving thread for a read from disk, which costs more than labels save. So the whole map gets
// room, up to half of the memory. See journal/room-for-pages.md.
uint64_t LabelKeeper::bytes_for_other_pages(const overlay::Costs& costs) const {
  const map::Map& map = costs.map();
  uint64_t all = 0, held = 0;
  for (const RegionId id : map.regions()) {
    const uint64_t bytes = map.region(id).segments.size() * kPageBytes;
    all += bytes;
    if (costs.regions[id]) held += bytes;
  }
  return std::max(held, std::min(all, max_segments_ * kBytesForEachSegment / 2)) - held;
}

bool LabelKeeper::make_way_for(uint64_t held_segments) {
  uint64_t bytes = 0;
  for (const Region& region : regions_) bytes += region.layout ? region.bytes_in_all() : 0;
  // For the few seconds until label() chooses fewer, the pages of the map can give way.
  if (std::exchange(held_segments_, held_segments) >= held_segments || bytes <= spare_bytes(held_segments) * 3 / 2)
    return false;
  for (Region& region : regions_) region.layout = nullptr;
  return true;
}

std::shared_ptr<LabelDemand> LabelKeeper::label(overlay::Costs& costs, const overlay::Costs* last,
                                                uint64_t held_segments, Instant now,
                                                const std::function<bool()>& is_late, Duration rest) {
  weigh_calls(costs.map(), now, timers::kSnapshotPeriod + rest);
  const uint64_t spare = spare_bytes(held_segments);
  chosen_ = choose(costs, spare - std::min(bytes_for_other_pages(costs), spare));
  costs.labels.assign(chosen_.empty() ? 0 : regions_.size(), nullptr);
  for (const RegionId id : chosen_) {
    if (last == nullptr || last->labels.empty() || !last->labels[id]) continue;
    // New barriers need labels made from nothing, which a closure should not wait for.
    if (&last->regions[id]->layout() != &costs.regions[id]->layout()) continue;
    // So do lengths that come or go.
    if (has_lengths(*last->labels[id]) != regions_[id].layout->has_lengths()) continue;
    if (last->regions[id] == costs.regions[id]) {
      costs.labels[id] = last->labels[id];
    } else if (!is_late || !is_late()) {
      label_region(costs, id, last->labels[id].get());
    }
  }
  return demand_;
}

void LabelKeeper::label_region(overlay::Costs& costs, RegionId id, const overlay::RegionLabels* previous) {
  costs.labels[id] = make_labels(regions_[id].layout, costs.regions[id], previous);
  const overlay::LabelLayout& layout = *regions_[id].layout;
  regions_[id].bytes =
      room_for(layout, bytes_of(*costs.labels[id]) - (layout.has_lengths() ? layout.length_bytes() : 0));
}

// Labels are made for each snapshot, so the calls between two snapshots must pay for one labelling. A node that is late
// has had more calls meanwhile, and labels for those would make it later still.
void LabelKeeper::weigh_calls(const map::Map& map, Instant now, Duration period) {
  if (std::exchange(map_id_, map.id()) != map.id()) {
    regions_.assign(map.regions().size(), {});
    demand_ = std::make_shared<LabelDemand>(regions_.size());
  }
  if (now - weighed_ < kShortestSample) return;
  const double seconds = to_seconds(now - std::exchange(weighed_, now));
  const double periods = std::max(1.0, seconds / to_seconds(period));
  const double kept = std::exp(-seconds / to_seconds(kGainMemory));
  for (const RegionId id : map.regions()) {
    const auto weigh = [&](double& known, Duration saved, std::chrono::duration<double> a_segment) {
      const double gain = saved / (periods * a_segment * std::max(1U, map.region(id).segments.size()));
      // It rises at once, and falls over a few snapshots.
      known = std::max(gain, std::lerp(gain, known, kept));
    };
    weigh(regions_[id].gain, demand_->take(id), kLabellingASegment);
    weigh(regions_[id].gain_by_lengths, demand_->take_for_lengths(id), kMeasuringASegment);
  }
}

void LabelKeeper::Region::lay_out(const std::shared_ptr<const overlay::RegionLayout>& cells, uint64_t left_bytes) {
  const bool lengths_repay = gain_by_lengths >= (layout && layout->has_lengths() ? kGainToKeep : kGainToStart);
  const auto wants_lengths = [&] { return lengths_repay && bytes.value_or(0) + length_bytes < left_bytes; };
  const auto make = [&] {
    layout = std::make_shared<const overlay::LabelLayout>(cells, overlay::LabelLayout::kBlockSegments, wants_lengths());
  };
  if (!layout || layout->layout() != cells) {
    make();
    bytes = room_for(*layout, layout->most_label_bytes());
    length_bytes = 2 * layout->length_bytes();
    is_unfit = !layout->is_worth_labelling();
  }
  if (layout->has_lengths() != wants_lengths()) make();
}

std::vector<RegionId> LabelKeeper::choose(const overlay::Costs& costs, uint64_t left_bytes) {
  // Those that have labels go first, so that memory does not change hands with every snapshot.
  const auto merit = [&](RegionId id) {
    return regions_[id].gain / (regions_[id].layout ? kGainToKeep : kGainToStart);
  };
  std::vector<RegionId> order;
  for (const RegionId id : regions_.ids()) order.push_back(id);
  std::ranges::sort(order, std::greater{}, merit);
  const auto is_in_demand = [&](RegionId id) { return costs.regions[id] && merit(id) >= 1 && !regions_[id].is_unfit; };

  // Labels save several times as much as lengths of the same size, so lengths get only what all labels leave.
  uint64_t for_later_labels = 0;
  IdVector<RegionId, uint64_t> kept_for(regions_.size());
  for (const RegionId id : order) {
    const uint64_t bytes = is_in_demand(id) ? regions_[id].bytes.value_or(0) : 0;
    if (for_later_labels + bytes < left_bytes) for_later_labels += kept_for[id] = bytes;
  }

  std::vector<RegionId> chosen;
  size_t without_room = 0;
  for (const RegionId id : order) {
    Region& region = regions_[id];
    for_later_labels -= kept_for[id];
    const bool is_wanted = is_in_demand(id) && region.bytes.value_or(0) < left_bytes;
    if (is_wanted)
      region.lay_out(costs.regions[id]->shared_layout(), left_bytes - std::min(for_later_labels, left_bytes));
    if (!is_wanted || region.is_unfit || *region.bytes >= left_bytes) {
      without_room += is_in_demand(id);
      region.layout = nullptr;
      continue;
    }
    left_bytes -= region.bytes_in_all();
    chosen.push_back(id);
  }
  if (std::exchange(without_room_, without_room) != without_room || chosen.size() != chosen_.size())
    spdlog::info("regions with labels: {}, and with no memory for them: {}", chosen.size(), without_room);
  return chosen;
}

}  // namespace kestrel::query
