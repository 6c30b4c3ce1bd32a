#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "overlay/labels.h"

namespace kestrel::query {

// How much time labels and lengths would save in each region of one map, added up over its calls. Any thread may add.
// The figures are from journal/memory-for-labels.md.
class LabelDemand {
 public:
  // Threads add only one call in so many, so that they seldom share a cache line.
  static constexpr uint32_t kSampling = 16;

  struct Call {
    size_t points = 0;
    // How many it measured.
    size_t distances = 0;
    // The points in its sources' `via`, each of which needs a search of its own.
    size_t stops = 0;
  };
  struct Saved {
    Duration by_labels{};
    // This is on top of what labels save.
    Duration by_lengths{};
  };

  explicit LabelDemand(size_t regions) : counts_(regions) {}

  void add_sample(RegionId region, const Call& call) {
    const bool is_measured = call.distances > 0 && overlay::is_for_fans(call.distances, call.points);
    const size_t by_labels_us = 12 + std::min(call.points, kMostPoints) / 2 + 5 * call.stops;
    const size_t by_lengths_us = (is_measured ? 6 + call.distances * 5 / 4 : 0) + 9 * call.stops;
    counts_[region.value].by_labels_us.fetch_add(kSampling * by_labels_us, std::memory_order_relaxed);
    counts_[region.value].by_lengths_us.fetch_add(kSampling * by_lengths_us, std::memory_order_relaxed);
  }
  // Returns what has been added since it was last asked.
  Saved take(RegionId region) {
    return {std::chrono::microseconds{counts_[region.value].by_labels_us.exchange(0)},
            std::chrono::microseconds{counts_[region.value].by_lengths_us.exchange(0)}};
  }

 private:
  // Larger calls are mostly tables, which use no labels.
  static constexpr size_t kMostPoints = 60;

  struct Counts {
    std::atomic<int64_t> by_labels_us;
    std::atomic<int64_t> by_lengths_us;
  };

  std::vector<Counts> counts_;
};

}  // namespace kestrel::query
