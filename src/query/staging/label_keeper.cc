#include "query/staging/label_keeper.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/timers.h"

namespace kestrel::query {
namespace {

using Seconds = LabelOffer::Seconds;

// These two were timed on the same machine as the savings of LabelDemand. See journal/memory-for-labels.md. The first
// is for each byte that labels could take, and the second for each byte of lengths that is made anew.
constexpr Seconds kLabellingAByte = 0.45ns;
constexpr Seconds kMeasuringAByte = 1.5ns;
// This share of the node's threads may be lost on labels that repay only a part of their work.
constexpr double kShareForSubsidies = 0.005;
// A region that no probes have changed in so many stagings keeps its labels at no cost.
constexpr int kStill = 4;
// A region's calls and changes count at once when they rise, and fade over about this long.
constexpr Duration kMemory = 20s;
// A snapshot that is staged again for other regions is no new sample.
constexpr Duration kShortestSample = 1s;

// Labels that are over their share by less than this part of all memory wait for the next snapshot, in which lengths
// can go in their place.
constexpr uint64_t kPartThatMayWait = 32;

double changed_share(const overlay::RegionCosts* costs, const overlay::RegionCosts* last) {
  if (costs == nullptr || last == nullptr || costs == last || &costs->layout() != &last->layout()) return 0;
  return std::min(1.0, static_cast<double>(costs->bytes_beyond(*last)) / static_cast<double>(costs->bytes()));
}

const overlay::RegionLabels* labels_in(const overlay::Costs* costs, RegionId id) {
  return costs == nullptr || costs->labels.empty() ? nullptr : costs->labels[id].get();
}

}  // namespace

// Labels take up to three quarters of their bound. Their size is known before a second snapshot's are made.
uint64_t LabelKeeper::Region::label_bytes() const {
  return sizes->layout + (sizes->labels ? 2 * *sizes->labels : sizes->most_labels * 3 / 2);
}

uint64_t LabelKeeper::Region::length_bytes() const {
  return static_cast<uint64_t>(static_cast<double>(sizes->lengths) * (1 + changed));
}

LabelOffer LabelKeeper::Region::offer(RegionId id) const {
  constexpr double kLeastChanged = 0.2;
  const Seconds measuring = kMeasuringAByte * sizes->lengths * std::max(changed, kLeastChanged);
  return {.region = id,
          .labels = {saved_by_labels, kLabellingAByte * sizes->most_labels, label_bytes(), layout != nullptr},
          .lengths = {saved_by_lengths, measuring, length_bytes(), layout && layout->has_lengths()},
          .is_still = still_for == kStill};
}

void LabelKeeper::Region::lay_out(const std::shared_ptr<const overlay::RegionLayout>& cells, bool with_lengths) {
  if (layout && layout->layout() == cells && layout->has_lengths() == with_lengths) return;
  layout = std::make_shared<const overlay::LabelLayout>(cells, overlay::LabelLayout::kBlockSegments, with_lengths);
  sizes =
      Sizes{layout->bytes(), layout->most_label_bytes(), sizes ? sizes->labels : std::nullopt, layout->length_bytes()};
  is_warm = false;
  is_unfit = !layout->is_worth_labelling();
  if (is_unfit) layout = nullptr;
}

uint64_t LabelKeeper::planned_bytes() const {
  uint64_t bytes = 0;
  for (const RegionId id : chosen_) bytes += regions_[id].charged;
  return bytes;
}

bool LabelKeeper::try_charge() {
  const std::scoped_lock lock{mutex_};
  const uint64_t bytes = planned_bytes();
  if (bytes > charge_.bytes() && !charge_.try_set(bytes)) return false;
  planned_bytes_ = bytes;
  layout_bytes_ = 0;
  for (const RegionId id : chosen_) layout_bytes_ += regions_[id].layout->bytes();
  return true;
}

// What is beyond the charge counts as a part of the base, and lowers the labels' share for a while. Labels that are
// leaving must not do that, or each change would bring on the next.
uint64_t LabelKeeper::note_heaps(uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  const uint64_t in_memory =
      std::min(bytes + layout_bytes_, std::max(charge_.bytes(), planned_bytes_ + leaving_bytes_));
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
  const Duration period = timers::kSnapshotPeriod + rest;
  weigh(costs, last, now, period);
  // The charge fails only if another use has grown meanwhile.
  uint64_t leaving_bytes = 0;
  do {
    leaving_bytes += choose(costs, period);
  } while (!try_charge());
  {
    const std::scoped_lock lock{mutex_};
    leaving_bytes_ = leaving_bytes;
  }
  costs.labels.assign(chosen_.empty() ? 0 : regions_.size(), nullptr);
  for (const RegionId id : chosen_) {
    if (labels_in(last, id) != nullptr && last->regions[id] == costs.regions[id]) {
      costs.labels[id] = last->labels[id];
    } else if (regions_[id].is_warm && (!is_late || !is_late())) {
      label_region(costs, id, labels_in(last, id));
    }
  }
  return demand_;
}

std::vector<RegionId> LabelKeeper::unfinished(const overlay::Costs& costs) const {
  std::vector<RegionId> regions = chosen_;
  std::erase_if(regions, [&](RegionId id) {
    return costs.labels[id] && has_lengths(*costs.labels[id]) == regions_[id].layout->has_lengths();
  });
  return regions;
}

void LabelKeeper::label_region(overlay::Costs& costs, RegionId id, const overlay::RegionLabels* previous) {
  Region& region = regions_[id];
  costs.labels[id] = make_labels(region.layout, costs.regions[id], previous);
  region.sizes->labels = bytes_of(*costs.labels[id]) - (region.layout->has_lengths() ? region.sizes->lengths : 0);
  region.is_warm = true;
}

// Labels are made for each snapshot, so the calls between two snapshots must pay for one labelling. A node that is late
// has had more calls meanwhile, and labels for those would make it later still.
void LabelKeeper::weigh(const overlay::Costs& costs, const overlay::Costs* last, Instant now, Duration period) {
  if (std::exchange(map_id_, costs.map().id()) != costs.map().id()) {
    regions_.assign(costs.map().regions().size(), {});
    chosen_.clear();
    demand_ = std::make_shared<LabelDemand>(regions_.size());
  }
  const bool is_sample = now - weighed_ >= kShortestSample;
  const double seconds = is_sample ? to_seconds(now - std::exchange(weighed_, now)) : 0;
  const double periods = std::max(1.0, seconds / to_seconds(period));
  const double kept = std::exp(-seconds / to_seconds(kMemory));
  const auto note = [&]<typename T>(T& known, T value) { known = std::max(value, value + (known - value) * kept); };
  for (const RegionId id : regions_.ids()) {
    Region& region = regions_[id];
    const overlay::RegionCosts* const before = last != nullptr ? last->regions[id].get() : nullptr;
    region.still_for =
        last != nullptr && before == costs.regions[id].get() ? std::min(region.still_for + 1, kStill) : 0;
    note(region.changed, changed_share(costs.regions[id].get(), before));
    if (!is_sample) continue;
    const LabelDemand::Saved saved = demand_->take(id);
    note(region.saved_by_labels, Seconds{saved.by_labels / periods});
    note(region.saved_by_lengths, Seconds{saved.by_lengths / periods});
  }
}

std::vector<LabelOffer> LabelKeeper::offers(const overlay::Costs& costs) {
  std::vector<LabelOffer> offers;
  for (const RegionId id : regions_.ids()) {
    Region& region = regions_[id];
    if (!costs.regions[id] || region.saved_by_labels == Seconds{}) continue;
    if (!region.sizes) {
      region.lay_out(costs.regions[id]->shared_layout(), /*with_lengths=*/false);
      region.layout = nullptr;
    }
    if (!region.is_unfit) offers.push_back(region.offer(id));
  }
  return offers;
}

uint64_t LabelKeeper::choose(const overlay::Costs& costs, Duration period) {
  const LabelChoice choice =
      choose_labels(offers(costs), memory_->share(MemoryBudget::Use::kLabels), kShareForSubsidies * threads_ * period);
  uint64_t leaving_bytes = planned_bytes();
  const std::vector<RegionId> before = std::exchange(chosen_, {});
  size_t with_lengths = 0;
  for (const auto [id, has_lengths] : choice.picks) {
    Region& region = regions_[id];
    const std::shared_ptr<const overlay::LabelLayout> layout = region.layout;
    const uint64_t bytes = region.label_bytes() + (has_lengths ? region.length_bytes() : 0);
    region.lay_out(costs.regions[id]->shared_layout(), has_lengths);
    if (region.is_unfit) continue;
    if (region.layout == layout) leaving_bytes -= region.charged;
    region.charged = bytes;
    chosen_.push_back(id);
    with_lengths += has_lengths;
  }
  for (const RegionId id : before) {
    if (std::ranges::count(chosen_, id) == 0) regions_[id].layout = nullptr;
  }
  if (std::tuple{chosen_.size(), with_lengths, choice.without_room} !=
      std::tuple{before.size(), with_lengths_, without_room_}) {
    spdlog::info("regions with labels: {}, with lengths too: {}, and with too little memory: {}", chosen_.size(),
                 with_lengths, choice.without_room);
  }
  with_lengths_ = with_lengths;
  without_room_ = choice.without_room;
  return leaving_bytes;
}

}  // namespace kestrel::query
