#pragma once

#include <map>
#include <span>

#include "base/metric.h"
#include "ingest/history/week_keeper.h"
#include "ingest/owner/barrier_keeper.h"
#include "traffic/map_traffic.h"

namespace kestrel::evaluate {

// What a cluster would have known, had it been sent each fix as it was taken. It runs the owners' and the query nodes'
// code, but makes snapshots only as often as the answers need. Borrows its arguments.
class PastCluster {
 public:
  // The fixes ascend by time.
  PastCluster(const map::Map& map, std::span<const traffic::Fix> fixes);

  // Goes on to a snapshot of the fixes before that time, or of those up to half a minute earlier. Times must not fall.
  void go_to(int64_t unix_ms);

  // Under that snapshot. Either lasts until the next call.
  const snapshot::Conditions& live() const { return live_; }
  const snapshot::Conditions& in_slot(TimeSlot slot);

 private:
  struct Forecast {
    snapshot::Conditions conditions;
    IdVector<RegionId, uint64_t> keys;
  };

  void step_towards(int64_t unix_ms);
  void seal();
  void seal(RegionId region);

  const map::Map& map_;
  std::span<const traffic::Fix> unsent_;
  traffic::MapTraffic traffic_;
  IdVector<RegionId, ingest::WeekKeeper> keepers_;
  // The live barriers, and those of the last slot.
  IdVector<RegionId, ingest::BarrierKeeper> barriers_;
  IdVector<RegionId, closures::PlanKeeper> plans_;
  snapshot::pb::Manifest manifest_;
  IdVector<RegionId, snapshot::RegionSpeeds> today_;
  snapshot::Conditions live_;
  std::map<TimeSlot, Forecast> forecasts_;
  std::optional<int64_t> now_unix_ms_;
  int64_t sealed_unix_ms_ = 0;
};

}  // namespace kestrel::evaluate
