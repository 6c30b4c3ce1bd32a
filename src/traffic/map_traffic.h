#pragma once

#include <functional>
#include <span>
#include <vector>

#include "traffic/region_traffic.h"
#include "traffic/steady_speeds.h"

namespace kestrel::traffic {

// The traffic of every region in one process, for tools that replay probes without a cluster. Borrows the map.
class MapTraffic {
 public:
  // Called from several threads, but from one at a time for each region. A fix near a border is decided by each side.
  // It may be null.
  using OnMatch = std::function<void(RegionId, const Match&)>;

  MapTraffic(const map::Map& map, const OnMatch& on_match, const MakeJamEstimator& jam_estimator = nullptr);

  // Rounds the fixes as the store would, gives each to the regions near it, and advances all regions to `now_unix_ms`.
  // Their times must lie within kPackedTimeRangeMs of that.
  void advance(std::span<const Fix> fixes, int64_t now_unix_ms, Use use = Use::kEvidence);

  // Forgets all that a seal does not hold, as when every region gets a new owner.
  void restart_from_seals(int64_t now_unix_ms);

  // As a snapshot made now would have them.
  IdVector<SegmentId, map::Weight> weights();
  // As a seal made now would hold it.
  Estimate seal(RegionId region);
  // Does the same, but gives only the speeds, the waits and the evidence. Threads may ask for different regions at
  // once.
  Estimate speeds(RegionId region);
  // Tells each region what its neighbours have heard, as the publisher does after a round of seals.
  void share_news();
  RegionTraffic& of(RegionId region) { return regions_[region]; }

 private:
  RegionTraffic new_region(RegionId region) const;

  const map::Map& map_;
  OnMatch on_match_;
  MakeJamEstimator jam_estimator_;
  IdVector<RegionId, RegionTraffic> regions_;
  IdVector<RegionId, SteadySpeeds> steady_;
  int64_t now_unix_ms_ = 0;
};

}  // namespace kestrel::traffic
