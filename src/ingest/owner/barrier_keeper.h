#pragma once

#include <memory>
#include <string>
#include <vector>

#include "closures/plan_keeper.h"
#include "map/timed_rules.h"
#include "snapshot/overrides.h"

namespace kestrel::ingest {

using OverrideSpeeds = std::shared_ptr<const std::vector<snapshot::SetSpeed>>;

// Keeps one region's barriers from one seal to the next, and plans them anew when a closure or a timed rule has started
// or ended where the last plan looked. Use it from one thread at a time.
class BarrierKeeper {
 public:
  BarrierKeeper(const map::Map& map, RegionId region) : map_(map), plan_(map, region) {}

  // `overrides` include every one that closes a road, anywhere on the map.
  void update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms,
              closures::Readers readers = closures::Readers::kCurrent);

  // Null if there are none, and the blob is then empty.
  const std::shared_ptr<const map::Barriers>& barriers() const { return plan_.barriers(); }
  const std::string& blob() const { return blob_; }
  // The segments that a timed rule closes, anywhere on the map.
  const std::vector<SegmentId>& closed_by_rules() const { return in_force_.closed; }

 private:
  const map::Map map_;
  std::vector<OverrideSpeeds> overrides_;
  map::InForce in_force_;
  closures::Readers readers_ = closures::Readers::kCurrent;
  closures::PlanKeeper plan_;
  std::string blob_;
};

}  // namespace kestrel::ingest
