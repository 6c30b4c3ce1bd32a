// The snapshots that a query node can answer from.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/memory_budget.h"
#include "base/metric.h"
#include "client/node_chooser.h"
#include "map/library.h"
#include "overlay/costs.h"
#include "query/staging/label_demand.h"
#include "query/staging/shut_places.h"
#include "snapshot/conditions.h"
#include "snapshot/snapshot.h"

namespace kestrel::query {

// The region whose replicas can best answer a call, and the map that it is a region of. Only a guess: the call may be
// answered under another map. The region is not valid if the call is far from any road.
struct Home {
  client::Destination replicas() const { return client::Destination::near(region).on(map_key); }

  MapKey map_key;
  RegionId region;
};

// What a caller asks of an answer, besides its points.
struct Terms {
  // No older snapshot may be used.
  SnapshotId floor = 0;
  Home home;
  Instant deadline;
  // A snapshot that has come into service, which the shelf may not have been told yet.
  SnapshotId in_service = 0;
};

struct MetricPart;

// One snapshot with its map and one metric's costs. Immutable: a call pins one and sees nothing else.
struct Staged {
  SnapshotId id() const { return snapshot->id(); }
  bool holds(RegionId region) const { return costs.regions[region] != nullptr; }
  bool holds(Home home) const { return home.map_key == map_key && home.region.valid() && holds(home.region); }
  // If not, the region is not held, and its border has only lower bounds. See MetricView.
  bool is_exact(RegionId region) const { return parts.empty() || parts[region] != nullptr; }
  // Those by which its answers are dated.
  const snapshot::PlaceIndex& places_for(Profile profile) const {
    return snapshot->dating(metric.slot.has_value()).places_for(profile);
  }
  // Returns the regions that it holds, in ascending order.
  std::vector<RegionId> regions() const;
  map::RulesClock rules_clock() const;
  // Of the regions whose roads and barriers it has. Null if there are none, or below feature level 4.
  const ShutPlaces* shut_places() const { return costs.map().arrays().timed_rules.empty() ? nullptr : survey(); }
  const ShutPlaces* survey() const;

  snapshot::SnapshotPtr snapshot;
  overlay::Costs costs;
  MapKey map_key;
  // Where calls are counted. May be null.
  std::shared_ptr<LabelDemand> demand;
  // Under the live metric: what the held regions' costs were made from.
  IdVector<RegionId, std::shared_ptr<const snapshot::RegionSpeeds>> speeds;
  // Under any other: its name, and a part for each region that is exact.
  MetricId metric;
  IdVector<RegionId, std::shared_ptr<const MetricPart>> parts;
  // The node's other maps, whose routes Navigate carries over. May be null.
  const map::Library* maps = nullptr;
  LazyShutPlaces surveyed;
};

using StagedPtr = std::shared_ptr<const Staged>;

// Keeps the snapshot in service and those to come, usually two in all. Every method may be called from any thread.
class Shelf {
 public:
  // The snapshots that are kept only for claims are charged to `memory`.
  explicit Shelf(const std::shared_ptr<MemoryBudget>& memory = MemoryBudget::unlimited())
      : memory_(memory), claimed_(memory, MemoryBudget::Use::kKeptSnapshots) {}

  // Adds a snapshot, or replaces one with the same id and other regions.
  void put(StagedPtr staged);
  // Drops the others, but not the one that it answers from. Claimed ones stay without their labels, as many as
  // fit their share of memory and the oldest first.
  void keep_only(std::span<const SnapshotId> ids, Instant now = BootClock::now());
  void claim(SnapshotId id, Instant until);
  bool is_claimed(SnapshotId id, Instant now) const;
  // Drops all labels but those of these regions of this map. Their memory is freed once no call uses them.
  void keep_only_labels_of(const std::string& map_id, std::span<const RegionId> regions);
  void set_in_service(SnapshotId id) { in_service_ = id; }

  // The newest that has come into service, or null if that is below the floor. The arguments are as in Terms.
  StagedPtr choose(SnapshotId floor, SnapshotId in_service = 0) const;
  // Whether no other node is better placed to answer such a call.
  bool is_at_home(const Terms& terms) const;
  // Whether the region's calls can be answered, now and after the next switch.
  bool is_ready_for(Home region) const;
  // Counts the segments of the held regions whose barriers change from the snapshot in service up to `next`, once for
  // each change. The older snapshots keep their own layouts and costs while `next` is staged.
  uint64_t segments_laid_out_twice(const snapshot::Snapshot& next) const;
  // Whether it lacks the snapshot in service.
  bool is_behind() const;
  // Null if there is none. They need not be in service.
  StagedPtr find(SnapshotId id) const;
  StagedPtr newest() const;
  std::vector<StagedPtr> all() const;

 private:
  const std::shared_ptr<MemoryBudget> memory_;
  mutable std::mutex mutex_;
  MemoryBudget::Charge claimed_;
  std::map<SnapshotId, Instant> claimed_until_;
  // The snapshots are in ascending order.
  std::vector<StagedPtr> staged_;
  std::atomic<SnapshotId> in_service_{0};
};

}  // namespace kestrel::query
