#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/timers.h"
#include "cluster/view.h"

namespace kestrel::cluster {

// A node, as its last heartbeat showed it.
struct Member {
  // Null if the node does not report the region.
  const pb::RegionReport* report_on(MapKey map, RegionId region) const;
  // Null unless it follows the region's owner.
  const pb::FollowerReport* following(MapKey map, RegionId region) const;
  // The newest snapshot that a query node has staged for a region that it reports.
  SnapshotId staged(MapKey map, RegionId region) const;
  bool has(MapKey map) const { return std::ranges::count(node.maps(), map.value) != 0; }
  double threads() const { return std::max(1U, node.threads()); }
  double load() const;

  pb::Node node;
  pb::Report report;
  uint64_t start = 0;
  uint64_t sequence = 0;
  Instant heard;
  bool orphaned = false;
  bool fit = false;
  bool says_drained = false;
  // It held no region when this leader first heard of it.
  bool came_empty = false;
  // Since the last roll call. It counts as dead at the next, so that planners let go of it.
  bool changed_role = false;

  // As of the last roll call.
  bool alive = false;
  bool newcomer = false;  // It was not alive at the one before.
  NodeIndex index = 0;    // Among the living.
  uint64_t called_start = 0;
  // The regions that the leader has found this node slow to seal. The value says whether sealing has stopped
  // altogether.
  std::map<std::pair<MapKey, RegionId>, bool> slow_on;
};

using Members = std::span<const Member* const>;

// The nodes that an ingest node has heard from. A member keeps its address until long after a roll call has found it
// dead, so planners may point to it.
class KnownNodes {
 public:
  // Takes the map that this node was started with, which stands until some node has heard of a snapshot.
  KnownNodes(const std::string& map_id, std::span<const uint32_t> region_segments);

  // Refuses a node whose name another live node has, or whose release is too old for the cluster.
  Result<> hear(const pb::HeartbeatRequest& heartbeat, Instant now);
  // Decides who is alive, and returns them by name.
  std::vector<const Member*> call_roll(Instant now, const std::set<std::string>& drained);
  // Takes the verdicts on owners from the report of the node with that name.
  void take_verdicts_of(const std::string& leader);
  // Makes every member a newcomer at the next roll call.
  void forget_roll_calls();

  const std::map<std::string, Member>& members() const { return members_; }
  bool has_heard_lately(const std::string& name, Instant now) const;
  // The drained nodes, according to the newest snapshot that an ingest node has reported. Empty if none has reported
  // one.
  const std::optional<std::set<std::string>>& saved_drained() const { return saved_drained_; }
  SnapshotId drained_as_of() const { return drained_as_of_; }
  // When that snapshot was first reported.
  std::optional<Instant> last_commit() const { return last_commit_; }
  // The cluster's maps, according to the newest snapshot that any node has heard of.
  const pb::Maps& maps() const { return maps_; }
  // The highest feature level of a snapshot that an ingest node has reported.
  FeatureLevel level() const { return level_; }
  // By name, the nodes that were refused for being below that, and when they last were.
  const std::map<std::string, Instant>& too_old() const { return too_old_; }
  // Null if no node has described that map.
  const pb::MapShape* shape_of(const std::string& map_id) const;

 private:
  void note_maps(pb::Report& report);

  pb::Maps maps_;
  FeatureLevel level_ = 0;
  std::map<std::string, Instant> too_old_;
  SnapshotId drained_as_of_ = 0;
  std::optional<Instant> last_commit_;
  std::optional<std::set<std::string>> saved_drained_;
  std::map<std::string, pb::MapShape> shapes_;
  std::map<std::string, Member> members_;
};

}  // namespace kestrel::cluster
