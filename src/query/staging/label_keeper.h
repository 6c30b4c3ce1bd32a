#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "base/clock.h"
#include "base/memory_budget.h"
#include "overlay/labels.h"

namespace kestrel::query {

// How much time labels would save in each region of one map, added up over its calls. Any thread may add.
class LabelDemand {
 public:
  // Threads add only one call in so many, so that they seldom share a cache line.
  static constexpr uint32_t kSampling = 16;

  explicit LabelDemand(size_t regions) : saved_us_(regions), saved_by_lengths_us_(regions) {}

  // `distances` is how many the call measured.
  void add_sample(RegionId region, size_t points, size_t distances = 0) {
    const size_t for_distances =
        distances > 0 && overlay::is_for_fans(distances, points) ? kSavedUsAFan + kSavedUsADistance * distances : 0;
    saved_us_[region.value].fetch_add(kSampling * (kSavedUs + std::min(points, kMostPoints) * 2 / 3 + for_distances),
                                      std::memory_order_relaxed);
    saved_by_lengths_us_[region.value].fetch_add(kSampling * for_distances, std::memory_order_relaxed);
  }
  Duration take(RegionId region) { return std::chrono::microseconds{saved_us_[region.value].exchange(0)}; }
  // The part of that which needs lengths.
  Duration take_for_lengths(RegionId region) {
    return std::chrono::microseconds{saved_by_lengths_us_[region.value].exchange(0)};
  }

 private:
  static constexpr size_t kSavedUs = 12;
  static constexpr size_t kSavedUsAFan = 6;
  static constexpr size_t kSavedUsADistance = 2;
  // Larger calls are mostly tables, which use no labels.
  static constexpr size_t kMostPoints = 60;

  std::vector<std::atomic<int64_t>> saved_us_;
  std::vector<std::atomic<int64_t>> saved_by_lengths_us_;
};

// Decides which regions get block labels, and makes them: those whose calls repay the work, and a few more while
// that is cheap, the most rewarding first and as far as their share of memory goes. Use it from one thread at a time.
class LabelKeeper {
 public:
  // `threads` are those that answer calls.
  explicit LabelKeeper(const std::shared_ptr<MemoryBudget>& memory, int threads = 1)
      : memory_(memory), threads_(threads), charge_(memory, MemoryBudget::Use::kLabels) {}

  // Labels that have been given up stay charged until this is told that their heaps have shrunk. Returns how much of
  // the charge is in memory. Any thread may call it.
  uint64_t note_heaps(uint64_t bytes);
  // Whether the labels are so far beyond their share that they cannot wait for the next snapshot. Any thread may ask.
  bool must_make_way() const;
  // If they are, this gives up the least rewarding and returns true. The caller then drops all but those of chosen().
  bool make_way();
  const std::string& map_id() const { return map_id_; }

  // Chooses regions, and fills in `costs.labels` for those that have labels in `last`. That may be null, or else is of
  // the same map. Calls under these costs are to be counted in what it returns. It works in the caller's TBB arena, and
  // begins no more regions once the snapshot `is_late`. `rest` is the snapshot's.
  std::shared_ptr<LabelDemand> label(overlay::Costs& costs, const overlay::Costs* last, Instant now,
                                     const std::function<bool()>& is_late = {}, Duration rest = 0s);

  // The most rewarding first. Those that label() left out can take seconds, so the
  // caller labels them once the snapshot is staged.
  const std::vector<RegionId>& chosen() const { return chosen_; }
  void label_region(overlay::Costs& costs, RegionId id, const overlay::RegionLabels* previous = nullptr);

 private:
  struct Region {
    // Gives it a layout for these cells, with lengths if they are in demand and fit too.
    void lay_out(const std::shared_ptr<const overlay::RegionLayout>& cells, uint64_t left_bytes);
    uint64_t bytes_in_all() const { return bytes.value_or(0) + (layout->has_lengths() ? length_bytes : 0); }

    // What labels save as a multiple of what they cost.
    double gain = 0;
    double gain_by_lengths = 0;
    // In how many stagings in a row its costs have not changed.
    int still_for = 0;
    bool is_in_demand = false;
    bool are_lengths_in_demand = false;
    // Null unless it is labelled.
    std::shared_ptr<const overlay::LabelLayout> layout;
    // This is the size of its labels and their layout, once that has been made. Before the first labels it is an upper
    // bound.
    std::optional<uint64_t> bytes;
    // What lengths add to that.
    uint64_t length_bytes = 0;
    bool is_unfit = false;
  };

  uint64_t planned_bytes() const;
  bool try_charge();
  void weigh_calls(const map::Map& map, Instant now, Duration period);
  // Returns all regions, the most rewarding first.
  std::vector<RegionId> mark_demand(const overlay::Costs& costs);
  std::vector<RegionId> choose(const overlay::Costs& costs, uint64_t left_bytes);

  const std::shared_ptr<MemoryBudget> memory_;
  const int threads_;
  std::string map_id_;
  IdVector<RegionId, Region> regions_;
  std::vector<RegionId> chosen_;
  size_t without_room_ = 0;
  std::shared_ptr<LabelDemand> demand_;
  Instant weighed_;

  mutable std::mutex mutex_;
  // This is what the chosen labels will take, and the part of it that is in no heap.
  uint64_t planned_bytes_ = 0;
  uint64_t layout_bytes_ = 0;
  MemoryBudget::Charge charge_;
};

}  // namespace kestrel::query
