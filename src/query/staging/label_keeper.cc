#include "query/staging/label_keeper.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/timers.h"

namespace kestrel::query {
namespace {

constexpr std::chrono::duration<double> kLabellingASegment = 25ns;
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

bool LabelKeeper::make_way_for(uint64_t held_segments) {
  uint64_t bytes = 0;
  for (const Region& region : regions_) bytes += region.layout ? region.bytes.value_or(0) : 0;
  // For the few seconds until label() chooses fewer, the pages of the map can give way.
  if (std::exchange(held_segments_, held_segments) >= held_segments || bytes <= spare_bytes(held_segments) * 3 / 2)
    return false;
  for (Region& region : regions_) region.layout = nullptr;
  return true;
}

std::shared_ptr<LabelDemand> LabelKeeper::label(overlay::Costs& costs, const overlay::Costs* last,
                                                uint64_t held_segments, Instant now,
                                                const std::function<bool()>& is_late) {
  weigh_calls(costs.map(), now);
  chosen_ = choose(costs, spare_bytes(held_segments));
  costs.labels.assign(chosen_.empty() ? 0 : regions_.size(), nullptr);
  for (const RegionId id : chosen_) {
    if (last == nullptr || last->labels.empty() || !last->labels[id]) continue;
    // New barriers need labels made from nothing, which a closure should not wait for.
    if (&last->regions[id]->layout() != &costs.regions[id]->layout()) continue;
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
  regions_[id].bytes = room_for(*regions_[id].layout, bytes_of(*costs.labels[id]));
}

// Labels are made for each snapshot, so the calls between two snapshots must pay for one labelling. A node that is late
// has had more calls meanwhile, and labels for those would make it later still.
void LabelKeeper::weigh_calls(const map::Map& map, Instant now) {
  if (std::exchange(map_id_, map.id()) != map.id()) {
    regions_.assign(map.regions().size(), {});
    demand_ = std::make_shared<LabelDemand>(regions_.size());
  }
  if (now - weighed_ < kShortestSample) return;
  const double seconds = to_seconds(now - std::exchange(weighed_, now));
  const double periods = std::max(1.0, seconds / to_seconds(timers::kSnapshotPeriod));
  const double kept = std::exp(-seconds / to_seconds(kGainMemory));
  for (const RegionId id : map.regions()) {
    const double gain =
        demand_->take(id) / (periods * kLabellingASegment * std::max(1U, map.region(id).segments.size()));
    // It rises at once, and falls over a few snapshots.
    regions_[id].gain = std::max(gain, std::lerp(gain, regions_[id].gain, kept));
  }
}

std::vector<RegionId> LabelKeeper::choose(const overlay::Costs& costs, uint64_t left_bytes) {
  // Those that have labels go first, so that memory does not change hands with every snapshot.
  const auto merit = [&](RegionId id) {
    return regions_[id].gain / (regions_[id].layout ? kGainToKeep : kGainToStart);
  };
  std::vector<RegionId> order;
  for (const RegionId id : regions_.ids()) order.push_back(id);
  std::ranges::sort(order, std::greater{}, merit);

  std::vector<RegionId> chosen;
  size_t without_room = 0;
  for (const RegionId id : order) {
    Region& region = regions_[id];
    const bool is_wanted =
        costs.regions[id] && merit(id) >= 1 && !region.is_unfit && region.bytes.value_or(0) < left_bytes;
    if (is_wanted && (!region.layout || region.layout->layout() != costs.regions[id]->shared_layout())) {
      region.layout = std::make_shared<const overlay::LabelLayout>(costs.regions[id]->shared_layout());
      region.bytes = room_for(*region.layout, region.layout->most_label_bytes());
      region.is_unfit = !region.layout->is_worth_labelling();
    }
    if (!is_wanted || region.is_unfit || *region.bytes >= left_bytes) {
      without_room += costs.regions[id] && merit(id) >= 1 && !region.is_unfit;
      region.layout = nullptr;
      continue;
    }
    left_bytes -= *region.bytes;
    chosen.push_back(id);
  }
  if (std::exchange(without_room_, without_room) != without_room || chosen.size() != chosen_.size())
    spdlog::info("regions with labels: {}, and with no memory for them: {}", chosen.size(), without_room);
  return chosen;
}

}  // namespace kestrel::query
