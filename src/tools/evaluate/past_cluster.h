#pragma once

#include <map>
#include <mutex>
#include <span>

#include "base/metric.h"
#include "ingest/history/week_keeper.h"
#include "ingest/owner/barrier_keeper.h"
#include "traffic/map_traffic.h"

namespace kestrel::evaluate {

// All that answers rest on.
struct PastSnapshot {
  snapshot::Conditions live;
  IdVector<RegionId, snapshot::RegionSpeeds> today;
  snapshot::pb::Manifest manifest;
  snapshot::Blobs blobs;
};

// What a cluster would have known, had it been sent each fix as it was taken. It runs the owners' code, but makes
// snapshots only as often as the answers need. Borrows its arguments.
class PastCluster {
 public:
  // The fixes ascend by time. `report` is told after each seal how many have been sent.
  PastCluster(const map::Map& map, std::span<const traffic::Fix> fixes, std::function<void(size_t)> report);

  // The snapshot is made from the fixes before that time, or from those up to half a minute earlier. Times must not
  // fall.
  std::shared_ptr<const PastSnapshot> snapshot_at(int64_t unix_ms);

 private:
  void go_to(int64_t unix_ms);
  void step_towards(int64_t unix_ms);
  void seal();
  void seal(RegionId region);

  const map::Map& map_;
  std::span<const traffic::Fix> unsent_;
  size_t sent_ = 0;
  std::function<void(size_t)> report_;
  traffic::MapTraffic traffic_;
  IdVector<RegionId, ingest::WeekKeeper> keepers_;
  IdVector<RegionId, ingest::BarrierKeeper> barriers_;
  snapshot::pb::Manifest manifest_;
  IdVector<RegionId, snapshot::RegionSpeeds> today_;
  std::shared_ptr<const PastSnapshot> newest_;
  std::optional<int64_t> now_unix_ms_;
  int64_t sealed_unix_ms_ = 0;
};

// Slots' metrics, by the query nodes' code. Safe to share between threads. Borrows the map.
class Forecasts {
 public:
  explicit Forecasts(const map::Map& map);

  std::shared_ptr<const snapshot::Conditions> in_slot(const PastSnapshot& past, TimeSlot slot);

 private:
  struct Forecast {
    std::shared_ptr<const snapshot::Conditions> conditions;
    std::vector<uint64_t> keys;
  };

  snapshot::Conditions foresee(const PastSnapshot& past, TimeSlot slot);

  const map::Map& map_;
  std::mutex mutex_;
  IdVector<RegionId, closures::PlanKeeper> plans_;
  std::map<TimeSlot, Forecast> latest_;
};

}  // namespace kestrel::evaluate
