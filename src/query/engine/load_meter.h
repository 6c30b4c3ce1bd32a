#pragma once

#include <atomic>
#include <vector>

#include "base/clock.h"
#include "base/map_key.h"
#include "store/entry.h"

namespace kestrel::query {

// How many threads' worth of work each region of the map being served brings, for the placement controller.
class LoadMeter {
 public:
  // Any thread may call this. Work that belongs to no region is not counted.
  void add(RegionId region, Duration spent) {
    if (region.value < spent_ns_.size()) spent_ns_[region.value].fetch_add(spent.count(), std::memory_order_relaxed);
  }

  // From any thread, for a call that is passed on.
  void add_hop() { hops_.fetch_add(1, std::memory_order_relaxed); }
  // Returns the rate at which calls were passed on, as the last sample found it.
  double hops_per_second() const { return hops_per_second_; }

  // Each region's load over about the last second. Under another map than the last, it starts again. For one thread.
  const IdVector<RegionId, double>& sample(MapKey map, size_t regions, Instant now) {
    if (std::exchange(map_, map) != map || regions != loads_.size()) {
      loads_.assign(regions, 0);
      for (std::atomic<int64_t>& spent : spent_ns_) spent = 0;
    }
    const double seconds = to_seconds(now - sampled_);
    if (seconds < 0.1) return loads_;
    sampled_ = now;
    hops_per_second_ += (hops_.exchange(0) / seconds - hops_per_second_) * std::min(1.0, 1.5 * seconds);
    for (const RegionId region : loads_.ids()) {
      const double recent = to_seconds(Duration{spent_ns_.at(region.value).exchange(0)}) / seconds;
      loads_[region] += (recent - loads_[region]) * std::min(1.0, 1.5 * seconds);
    }
    return loads_;
  }

 private:
  std::vector<std::atomic<int64_t>> spent_ns_ = std::vector<std::atomic<int64_t>>(store::Entry::kMaxRegions);
  std::atomic<uint32_t> hops_ = 0;
  double hops_per_second_ = 0;
  MapKey map_;
  IdVector<RegionId, double> loads_;
  Instant sampled_;
};

}  // namespace kestrel::query
