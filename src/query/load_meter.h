#pragma once

#include <atomic>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace kestrel::query {

// How many threads' worth of work each region brings, for the placement controller.
class LoadMeter {
 public:
  explicit LoadMeter(size_t regions) : spent_ns_(regions), loads_(regions) {}

  // From any thread. Work that belongs to no region is not counted.
  void add(RegionId region, Duration spent) {
    if (region.valid()) spent_ns_[region.value].fetch_add(spent.count(), std::memory_order_relaxed);
  }

  // Each region's load over about the last second. For one thread.
  const IdVector<RegionId, double>& sample(Instant now) {
    const double seconds = to_seconds(now - sampled_);
    if (seconds < 0.1) return loads_;
    sampled_ = now;
    for (const RegionId region : loads_.ids()) {
      const double recent = to_seconds(Duration{spent_ns_[region.value].exchange(0)}) / seconds;
      loads_[region] += (recent - loads_[region]) * std::min(1.0, 1.5 * seconds);
    }
    return loads_;
  }

 private:
  std::vector<std::atomic<int64_t>> spent_ns_;
  IdVector<RegionId, double> loads_;
  Instant sampled_;
};

}  // namespace kestrel::query
