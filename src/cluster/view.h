#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/features.h"
#include "base/map_key.h"
#include "cluster/cluster.pb.h"

namespace kestrel::cluster {

// A node's place in one view. Across views, know a node by its name or URL.
using NodeIndex = uint32_t;
// As in pb::Node. It is the same across views.
using TeamId = uint32_t;

// Below this feature level, no node follows a region's owner or copies its state.
constexpr FeatureLevel kFollowersLevel = 3;

// Whether a caller in `zone` should prefer the node. One with no zone prefers none.
inline bool is_near(const pb::Node& node, std::string_view zone) { return !zone.empty() && node.zone() == zone; }

// Who is in the cluster and who holds what. Immutable. It is advice on where to send work: it may be out of date,
// and no answer's rightness rests on it. A default-made view is empty, and every region may be asked of any view.
class ClusterView {
 public:
  ClusterView() = default;
  // Checks a view from the wire. If that leaves out its layout, `known` must have it.
  static Result<ClusterView> from(pb::View wire, const ClusterView& known);
  pb::View to_wire(uint64_t known_layout_hash) const;

  bool empty() const { return head_.term() == 0; }
  bool is_newer_than(const ClusterView& other) const;
  uint64_t term() const { return head_.term(); }
  // Its leader hears no majority of the ingest nodes, so it may show only one side of a split.
  bool is_from_minority() const { return head_.from_minority(); }
  // 0 unless a client has fetched it.
  uint64_t cluster() const { return head_.cluster(); }
  const std::string& controller() const { return head_.controller(); }
  // Changes when nodes or placement do, and not with loads or snapshots.
  uint64_t layout_hash() const { return head_.layout_hash(); }
  const pb::Layout& layout() const { return *layout_; }

  // Live nodes only.
  const google::protobuf::RepeatedPtrField<pb::Node>& nodes() const { return layout_->nodes(); }
  const pb::Node& node(NodeIndex index) const { return nodes()[static_cast<int>(index)]; }
  const pb::Node* find(std::string_view name) const;
  std::vector<std::string> urls_of(pb::Role role) const;
  // Those in one zone. None is in a zone with no name.
  std::vector<std::string> urls_in(std::string_view zone, pb::Role role) const;
  // The share of a node's threads that is busy.
  double load(NodeIndex index) const { return static_cast<uint8_t>(head_.loads()[index]) / 100.0; }

  // During a switch two maps are placed. Below, a key that is not valid stands for the map being served.
  bool places(MapKey map) const { return regions(map) != nullptr; }
  // The ids of all that are, the one being served first.
  std::vector<std::string> placed_maps() const;
  // Whether the nodes are ready for the first snapshot of a map that is not being served.
  bool is_ready_for(MapKey map) const;
  size_t region_count(MapKey map = {}) const { return places(map) ? regions(map)->size() : 0; }

  // The query nodes to send a region's calls to: they hold it, are alive and keep up.
  std::span<const NodeIndex> replicas(RegionId region, MapKey map = {}) const;
  bool is_replica(std::string_view name, RegionId region) const;
  // The traffic node that should work on a region, or null.
  const pb::Node* owner(RegionId region, MapKey map = {}) const;
  // The one that should follow it, or null.
  const pb::Node* follower(RegionId region, MapKey map = {}) const;
  // While there is no owner: an ingest node with room for it, or null.
  const pb::Node* stand_in(RegionId region, MapKey map) const;
  // Whether no node should work on it for now.
  bool lacks_room(RegionId region, MapKey map) const { return placement(region, map).lacks_room(); }
  // Ascending: what a query node should hold, or a traffic node own. A query node leaves replicas() a few seconds
  // before a region leaves this list, so it may drop the region at once.
  std::vector<RegionId> regions_of(std::string_view name, MapKey map = {}) const;

  // The snapshot in service, as of a moment ago, or 0.
  SnapshotId servable_snapshot() const { return head_.servable_snapshot(); }
  // The cluster has reached this level for good. It lags by a moment, and is 0 after a restart of every ingest node
  // until they have found the newest snapshot.
  FeatureLevel level() const { return head_.level(); }

 private:
  using Regions = google::protobuf::RepeatedPtrField<pb::RegionPlacement>;

  // Null if the map is not placed.
  const Regions* regions(MapKey map) const;
  const pb::RegionPlacement& placement(RegionId region, MapKey map) const;

  pb::View head_;  // Without its layout.
  std::shared_ptr<const pb::Layout> layout_ = std::make_shared<pb::Layout>();
  std::shared_ptr<const std::string> layout_bytes_ = std::make_shared<std::string>();
};

using ViewPtr = std::shared_ptr<const ClusterView>;

}  // namespace kestrel::cluster
