#pragma once

#include <memory>
#include <string>
#include <vector>

#include "closures/plan_keeper.h"
#include "map/hours/timed_rules.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {

using OverrideSpeeds = std::shared_ptr<const std::vector<snapshot::SetSpeed>>;

// Keeps one region's barriers from one seal to the next, and plans them anew when a closure or a timed rule has started
// or ended where the last plan looked. Use it from one thread at a time.
class BarrierKeeper {
 public:
  BarrierKeeper(const map::Map& map, RegionId region) : map_(map), plan_(map, region) {}

  // `overrides` include every one that closes a road, anywhere on the map. Neighbours' plans must fit together, so all
  // owners plan by the rules of the cluster's `level`.
  void update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms, FeatureLevel level = kOwnFeatureLevel);

  // Null if there are none, and the blob is then empty.
  const std::shared_ptr<const map::Barriers>& barriers() const { return plan_.barriers(); }
  const std::string& blob() const { return blob_; }
  // Whether a timed rule closes a segment or has it walked, anywhere on the map.
  bool rules_set_speeds() const { return !in_force_.closed.empty() || !in_force_.walked.empty(); }
  // `speeds` has one entry for each segment of the range.
  void apply_rules(IdRange<SegmentId> range, std::span<map::Speed> speeds) const;

 private:
  const map::Map map_;
  std::vector<OverrideSpeeds> overrides_;
  map::InForce in_force_;
  FeatureLevel level_ = kOwnFeatureLevel;
  closures::PlanKeeper plan_;
  std::string blob_;
};

}  // namespace kestrel::ingest
