#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "map/barrier_planner.h"
#include "map/detour_choice.h"
#include "map/timed_rules.h"
#include "map/town_exits.h"
#include "snapshot/overrides.h"

namespace kestrel::ingest {

using OverrideSpeeds = std::shared_ptr<const std::vector<snapshot::SetSpeed>>;

// Keeps one region's barriers from one seal to the next, and plans them anew when a closure or a timed rule has started
// or ended where the last plan looked. Use it from one thread at a time.
class BarrierKeeper {
 public:
  BarrierKeeper(const map::Map& map, RegionId region) : map_(map), region_(region) {}

  // `overrides` include every one that closes a road, anywhere on the map.
  void update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms);
  // Makes the barriers for a seal with these weights. Call it after each update.
  void settle(const map::WeightOf& weight_of);

  // Null if there are none, and the blob is then empty.
  const std::shared_ptr<const map::Barriers>& barriers() const { return barriers_; }
  const std::string& blob() const { return blob_; }
  // The segments that a timed rule closes, anywhere on the map.
  const std::vector<SegmentId>& closed_by_rules() const { return in_force_.closed; }

 private:
  struct Barred {
    bool operator==(const Barred&) const = default;
    Barred relevant_to(const map::BarrierPlan& plan) const;

    std::vector<SegmentId> closed;
    std::vector<map::TurnKey> turns;
    std::vector<map::TurnKey> liftable;
  };

  // Returns whether that has changed which are open. `afresh` says that the plan or the exits have changed.
  bool settle_detours(const map::WeightOf& weight_of, bool afresh);

  const map::Map map_;
  const RegionId region_;
  std::vector<OverrideSpeeds> overrides_;
  map::InForce in_force_;
  std::optional<map::BarrierPlan> plan_;
  // What was barred, of all that the plan depends on.
  Barred barred_;
  bool is_plan_new_ = false;
  std::vector<map::ShutInTown::Exit> exits_;
  std::vector<map::Detour> detours_;
  int seals_until_retry_ = 0;
  std::shared_ptr<const map::Barriers> barriers_;
  std::string blob_;
};

}  // namespace kestrel::ingest
