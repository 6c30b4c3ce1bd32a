#include "query/staging/label_keeper.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/timers.h"

namespace kestrel::query {
namespace {

// These two were timed on the same machine as the savings of LabelDemand. See journal/one-budget.md.
constexpr std::chrono::duration<double> kLabellingASegment = 80ns;
// Lengths are made only for the blocks that have changed, which is about a third.
constexpr std::chrono::duration<double> kMeasuringASegment = 40ns;
// A quicker call is worth a little CPU that no call waits for. So what repays only this part of its work is made too,
// with up to this share of the node's threads.
constexpr double kPartToSubsidize = 0.3;
constexpr double kShareForSubsidies = 0.02;
// A region that no probes have changed in so many stagings keeps its labels at no cost.
constexpr int kStill = 4;
// Calls come and go, and a region's first labels must fault their memory in, which costs as much as five more.
constexpr double kGainToStart = 1.75;
constexpr double kGainToKeep = 0.6;
constexpr Duration kGainMemory = 20s;
// A snapshot that is staged again for other regions is no new sample.
constexpr Duration kShortestSample = 1s;

// Labels that are over their share by less than this part of all memory wait for the next snapshot, in which lengths
// can go in their place.
constexpr uint64_t kPartThatMayWait = 32;

uint64_t less(uint64_t bytes, uint64_t by) { return bytes - std::min(by, bytes); }

// One snapshot is in service while the next is staged.
uint64_t room_for(const overlay::LabelLayout& layout, size_t label_bytes) { return layout.bytes() + 2 * label_bytes; }

}  // namespace

uint64_t LabelKeeper::planned_bytes() const {
  uint64_t bytes = 0;
  for (const Region& region : regions_) bytes += region.layout ? region.bytes_in_all() : 0;
  return bytes;
}

bool LabelKeeper::try_charge() {
  const std::scoped_lock lock{mutex_};
  const uint64_t bytes = planned_bytes();
  if (bytes > charge_.bytes() && !charge_.try_set(bytes)) return false;
  planned_bytes_ = bytes;
  layout_bytes_ = 0;
  for (const Region& region : regions_) layout_bytes_ += region.layout ? region.layout->bytes() : 0;
  return true;
}

uint64_t LabelKeeper::note_heaps(uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  const uint64_t in_memory = std::min(bytes + layout_bytes_, charge_.bytes());
  charge_.set(std::max(planned_bytes_, in_memory));
  return in_memory;
}

bool LabelKeeper::must_make_way() const {
  const std::scoped_lock lock{mutex_};
  return planned_bytes_ > memory_->share(MemoryBudget::Use::kLabels) + memory_->limit() / kPartThatMayWait;
}

bool LabelKeeper::make_way() {
  if (!must_make_way()) return false;
  do {
    for (; !chosen_.empty() && planned_bytes() > memory_->share(MemoryBudget::Use::kLabels); chosen_.pop_back())
      regions_[chosen_.back()].layout = nullptr;
  } while (!try_charge() && !chosen_.empty());
  spdlog::info("regions with labels: {}, as others need the memory", chosen_.size());
  return true;
}

std::shared_ptr<LabelDemand> LabelKeeper::label(overlay::Costs& costs, const overlay::Costs* last, Instant now,
                                                const std::function<bool()>& is_late, Duration rest) {
  weigh_calls(costs.map(), now, timers::kSnapshotPeriod + rest);
  for (const RegionId id : regions_.ids()) {
    int& still_for = regions_[id].still_for;
    still_for = last != nullptr && last->regions[id] == costs.regions[id] ? std::min(still_for + 1, kStill) : 0;
  }
  // The charge fails only if another use has grown meanwhile.
  do {
    chosen_ = choose(costs, memory_->share(MemoryBudget::Use::kLabels));
  } while (!try_charge());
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
    chosen_.clear();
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
  const auto wants_lengths = [&] { return are_lengths_in_demand && bytes.value_or(0) + length_bytes < left_bytes; };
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

std::vector<RegionId> LabelKeeper::mark_demand(const overlay::Costs& costs) {
  // Those that have labels go first, so that memory does not change hands with every snapshot.
  const auto merit = [&](RegionId id) {
    return regions_[id].gain / (regions_[id].layout ? kGainToKeep : kGainToStart);
  };
  std::vector<RegionId> order;
  for (const RegionId id : regions_.ids()) order.push_back(id);
  std::ranges::sort(order, std::greater{}, merit);

  std::chrono::duration<double> subsidies = kShareForSubsidies * threads_ * timers::kSnapshotPeriod;
  const auto is_worth = [&](double its_merit, RegionId id, std::chrono::duration<double> a_segment) {
    const auto work = a_segment * (regions_[id].still_for < kStill ? costs.map().region(id).segments.size() : 0);
    if (its_merit >= 1) return true;
    if (its_merit < kPartToSubsidize || work > subsidies) return false;
    subsidies -= work;
    return true;
  };
  for (const RegionId id : order)
    regions_[id].is_in_demand =
        costs.regions[id] && !regions_[id].is_unfit && is_worth(merit(id), id, kLabellingASegment);
  for (const RegionId id : order) {
    Region& region = regions_[id];
    const double needed = region.layout && region.layout->has_lengths() ? kGainToKeep : kGainToStart;
    region.are_lengths_in_demand =
        region.is_in_demand && is_worth(region.gain_by_lengths / needed, id, kMeasuringASegment);
  }
  return order;
}

std::vector<RegionId> LabelKeeper::choose(const overlay::Costs& costs, uint64_t left_bytes) {
  const std::vector<RegionId> order = mark_demand(costs);
  const auto is_in_demand = [&](RegionId id) { return regions_[id].is_in_demand && !regions_[id].is_unfit; };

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
    if (is_wanted) region.lay_out(costs.regions[id]->shared_layout(), less(left_bytes, for_later_labels));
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
