#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "base/clock.h"
#include "overlay/labels.h"
#include "query/staging/memory_account.h"
#include "query/staging/recent_peak.h"

namespace kestrel::query {

// A held segment takes 160 to 200, and up to 300 during a map switch. The rest is for the pages of the map.
constexpr uint64_t kBytesForEachSegment = 400;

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
// that is cheap, the most rewarding first and as far as the node's memory goes. Use it from one thread at a time.
class LabelKeeper {
 public:
  // What a held segment takes on a continent. Labels may have the rest, less what the node is found to take beyond.
  static constexpr uint64_t kBytesInUse = 340;
  // The part of that which is for the pages of its map and of the roads round its region.
  static constexpr uint64_t kPageBytes = 150;

  // `max_segments` is what the node's memory would hold with no labels, through a map switch too.
  // `threads` are those that answer calls.
  explicit LabelKeeper(uint64_t max_segments, int threads = 1) : max_segments_(max_segments), threads_(threads) {}

  // Takes a measurement from the end of a staging. Lengths give way to all that it shows beyond the plan, and labels
  // once a third of the pages would not fit either.
  void note_memory(const MemoryAccount& account, uint64_t held_segments, Instant now);
  // What other metrics can have if labels have nothing. Any thread may call this.
  uint64_t room_for_metrics(uint64_t held_segments) const;

  // Returns true, and starts again with none, if the labels are far from fitting beside so many held segments. The
  // caller then drops those that it has. One more region, as a busy node is given, must not cost it all its labels.
  bool make_way_for(uint64_t held_segments);

  // Chooses regions, and fills in `costs.labels` for those that have labels in `last`. That may be null, or else is of
  // the same map. `held_segments` counts those of every map. Calls under these costs are to be counted in what it
  // returns. It works in the caller's TBB arena, and begins no more regions once the snapshot `is_late`. `rest` is
  // the snapshot's.
  std::shared_ptr<LabelDemand> label(overlay::Costs& costs, const overlay::Costs* last, uint64_t held_segments,
                                     Instant now, const std::function<bool()>& is_late = {}, Duration rest = 0s);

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

  uint64_t spare_bytes(uint64_t held_segments) const;
  uint64_t planned_bytes() const;
  void weigh_calls(const map::Map& map, Instant now, Duration period);
  // Returns all regions, the most rewarding first.
  std::vector<RegionId> mark_demand(const overlay::Costs& costs);
  std::vector<RegionId> choose(const overlay::Costs& costs, uint64_t left_bytes, uint64_t not_for_lengths);

  const uint64_t max_segments_;
  const int threads_;
  uint64_t held_segments_ = 0;
  // What has left the plan stays in memory until no call uses it. Were that an overrun, dropping some labels would
  // cost the others too.
  RecentPeak planned_for_labels_{45s};
  RecentPeak planned_for_regions_{45s};
  // It is held for long, so that memory does not change hands with every burst of calls.
  RecentPeak overrun_{120s};
  uint64_t page_bytes_ = 0;
  std::string map_id_;
  IdVector<RegionId, Region> regions_;
  std::vector<RegionId> chosen_;
  size_t without_room_ = 0;
  std::shared_ptr<LabelDemand> demand_;
  Instant weighed_;
};

}  // namespace kestrel::query
