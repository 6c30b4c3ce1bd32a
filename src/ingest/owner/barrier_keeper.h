#pragma once

#include <memory>
#include <string>
#include <vector>

#include "map/main_network.h"
#include "map/timed_rules.h"
#include "snapshot/overrides.h"

namespace kestrel::ingest {

using OverrideSpeeds = std::shared_ptr<const std::vector<snapshot::SetSpeed>>;

// Keeps one region's barriers from one seal to the next, and plans them anew when a closure or a timed rule has started
// or ended. Use it from one thread at a time.
class BarrierKeeper {
 public:
  BarrierKeeper(const map::Map& map, RegionId region)
      : map_(map), region_(region), near_(map::regions_near(map, region)) {}

  void update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms);

  // Null if there are none, and the blob is then empty.
  const std::shared_ptr<const map::Barriers>& barriers() const { return barriers_; }
  const std::string& blob() const { return blob_; }
  // The segments that a timed rule closes, in the region and near it.
  const std::vector<SegmentId>& closed_by_rules() const { return in_force_.closed; }

 private:
  const map::Map map_;
  const RegionId region_;
  const std::vector<RegionId> near_;
  std::vector<OverrideSpeeds> overrides_;
  std::vector<SegmentId> closed_;
  map::InForce in_force_;
  std::shared_ptr<const map::Barriers> barriers_;
  std::string blob_;
};

}  // namespace kestrel::ingest
