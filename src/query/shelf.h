// The snapshots that a query node can answer from.
#pragma once

#include <array>
#include <memory>
#include <mutex>

#include "client/node_chooser.h"
#include "overlay/costs.h"
#include "snapshot/snapshot.h"

namespace kestrel::query {

// The region whose replicas can best answer a call, and the map that it is a region of. Only a guess: the call may be
// answered under another map. The region is not valid if the call is far from any road.
struct Home {
  client::Destination replicas() const { return client::Destination::near(region).on(map_key); }

  MapKey map_key;
  RegionId region;
};

// One snapshot with its map and its costs. Immutable: a call pins one and sees nothing else.
struct Staged {
  SnapshotId id() const { return snapshot->id(); }
  bool holds(RegionId region) const { return costs.regions[region] != nullptr; }
  bool holds(Home home) const { return home.map_key == map_key && home.region.valid() && holds(home.region); }

  snapshot::SnapshotPtr snapshot;
  overlay::Costs costs;
  MapKey map_key;
};

using StagedPtr = std::shared_ptr<const Staged>;

// Keeps the two newest staged snapshots. Every method may be called from any thread.
class Shelf {
 public:
  // Until the controller says that enough replicas have the newer snapshot, only clients that have seen it get it: a
  // floor raised sooner could be one that no replica of another region can meet. This bounds that wait.
  static constexpr Duration kRolloutDeadline = 5s;

  // Adds a newer snapshot, or replaces the newest with one of the same id and other regions.
  void put(StagedPtr staged, Instant now);
  // Lets the older snapshot go if the newer one is rolled out, so that the next can be staged in its memory.
  void make_room(Instant now);
  // Enough replicas have this snapshot for it to be used by default.
  void set_servable(SnapshotId id);

  // The snapshots no older than `floor`, the one to try first in front and nulls last. One that holds `home` goes
  // before one that does not.
  std::array<StagedPtr, 2> choices(SnapshotId floor, Home home, Instant now) const;
  // Whether no other node is better placed to answer such a call.
  bool is_at_home(SnapshotId floor, Home home, Instant now) const;
  // Whether the region's calls can be answered without giving away a snapshot that is
  // still being rolled out.
  bool is_ready_for(Home region, Instant now) const;
  // Whether it has no snapshot as new as the one that the cluster serves.
  bool is_behind() const;
  // Null if there is none.
  StagedPtr find(SnapshotId id) const;
  StagedPtr newest() const;

 private:
  bool is_rolled_out(Instant now) const;

  mutable std::mutex mutex_;
  StagedPtr older_;
  StagedPtr newer_;
  Instant newer_since_;
  SnapshotId servable_ = 0;
};

}  // namespace kestrel::query
