// The controller's part in a switch. The test plays the nodes, which load at once what they are given.
#include <gmock/gmock.h>

#include "cluster/control/controller.h"

namespace kestrel::cluster {
namespace {

using testing::HasSubstr;

const MapKey kOld = key_of_map("old");
const MapKey kNew = key_of_map("new");

// The old map has two regions, and the new one three.
class Switching : public testing::Test {
 protected:
  static constexpr int kQueryNodes = 12;

  Switching() {
    maps.set_committed("old");
    maps.set_as_of(staged);
    run_for(30s);
  }

  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += timers::kLeaderTick) {
      beat("ingest", pb::INGEST);
      for (int i = 0; i < kQueryNodes; ++i) beat(fmt::format("query-{}", i), pb::QUERY);
      for (int i = 0; i < traffic_nodes; ++i) beat(fmt::format("traffic-{}", i), pb::TRAFFIC);
      controller_->tick(1, now_);
    }
  }
  const ClusterView& view() const { return controller_->view(); }
  std::string progress() const { return controller_->status(now_).map_progress(); }
  std::string map_in_status() const { return controller_->status(now_).map(); }
  void restart_leader() { controller_.emplace(options_, roster_, ClusterView{}, now_); }
  void want_new_map() {
    maps.set_wanted("new");
    maps.set_as_of(++staged);
  }

  pb::Maps maps;
  SnapshotId staged = 1;
  std::set<std::string> lacking;
  std::set<std::string> slow;
  int traffic_nodes = 0;
  uint64_t max_segments = 0;
  // For each traffic node, unless it is 0. A segment takes one byte.
  uint64_t owner_bytes = 0;
  uint32_t new_region_segments = 100;

 private:
  void beat(const std::string& name, pb::Role role) {
    pb::HeartbeatRequest heartbeat;
    heartbeat.mutable_node()->set_name(name);
    heartbeat.mutable_node()->set_role(role);
    heartbeat.mutable_node()->set_level(kFollowersLevel);
    heartbeat.mutable_node()->set_max_segments(max_segments);
    heartbeat.set_sequence(++sequence_);
    pb::Report& report = *heartbeat.mutable_report();
    *report.mutable_maps() = maps;
    report.set_snapshot(staged);
    report.set_in_service(staged);
    if (traffic_nodes > 0) report.set_cluster_level(kFollowersLevel);
    if (role == pb::TRAFFIC && owner_bytes > 0) {
      pb::OwnerMemory& memory = *report.mutable_owner_memory();
      memory.set_segments(100);
      memory.set_bytes_per_segment(1);
      memory.set_available_bytes(10 * owner_bytes);
      memory.set_limit_bytes(owner_bytes);
    }
    report.add_maps_held("old");
    add_regions(name, kOld, report);
    if (!lacking.contains(name)) {
      report.add_maps_held("new");
      *report.add_shapes() = new_shape();
      if (!slow.contains(name)) add_regions(name, kNew, report);
    }
    value_or_fail(roster_.hear(heartbeat, now_));
  }

  void add_regions(const std::string& name, MapKey map, pb::Report& report) const {
    for (const RegionId region : view().regions_of(name, map)) {
      pb::RegionReport& held = *report.add_regions();
      held.set_map(map.value);
      held.set_region(region.value);
    }
  }

  pb::MapShape new_shape() const {
    pb::MapShape shape;
    shape.set_map("new");
    for (int region = 0; region < 3; ++region) shape.add_region_segments(new_region_segments);
    return shape;
  }

  Instant now_{1h};
  uint64_t sequence_ = 0;
  const DirectoryOptions options_{.map_id = "old", .region_segments = {100, 100}};
  KnownNodes roster_{options_.map_id, options_.region_segments};
  std::optional<Controller> controller_{std::in_place, options_, roster_, ClusterView{}, now_};
};

TEST_F(Switching, EveryRegionHasItsReplicasBeforeTheCallsCome) {
  const size_t needed = view().replicas(RegionId{0}).size();
  ASSERT_EQ(needed, kQueryNodes);
  EXPECT_FALSE(view().places(kNew));
  want_new_map();
  for (int step = 0; step < 100 && !view().is_ready_for(kNew); ++step) run_for(timers::kLeaderTick);
  EXPECT_TRUE(view().is_ready_for(kNew));
  for (size_t region = 0; region < 3; ++region) EXPECT_EQ(view().replicas(RegionId{region}, kNew).size(), needed);
  EXPECT_EQ(view().layout().map(), "old");
}

TEST_F(Switching, FollowersLeaveTheirMemoryToTheOtherMapsOwnersUntilTheOldMapHasGone) {
  traffic_nodes = 2;
  run_for(5s);
  EXPECT_NE(view().follower(RegionId{0}, kOld), nullptr);
  want_new_map();
  run_for(1s);
  EXPECT_NE(view().owner(RegionId{0}, kNew), nullptr);
  EXPECT_EQ(view().follower(RegionId{0}, kOld), nullptr);
  run_for(5s);
  maps.clear_wanted();
  maps.set_previous("old");
  maps.set_committed("new");
  maps.set_switched_at(++staged);
  maps.set_as_of(staged);
  run_for(1s);
  EXPECT_EQ(view().follower(RegionId{0}, kNew), nullptr);
  run_for(6s);
  EXPECT_NE(view().follower(RegionId{0}, kNew), nullptr);
}

TEST_F(Switching, SaysSoIfTheNewMapDoesNotFit) {
  max_segments = 1000;
  new_region_segments = 1001;
  want_new_map();
  run_for(10s);
  EXPECT_THAT(progress(), HasSubstr("no room for map new"));
  max_segments = 2000;
  run_for(10s);
  EXPECT_THAT(progress(), HasSubstr("carried over"));
}

TEST_F(Switching, TrafficNodesStartNoneOfAMapUntilAllOfItFits) {
  traffic_nodes = 2;
  owner_bytes = 250;
  ++staged;
  run_for(10s);
  want_new_map();
  run_for(10s);
  EXPECT_THAT(progress(), HasSubstr("traffic nodes have no room for map new"));
  for (size_t region = 0; region < 3; ++region) {
    EXPECT_EQ(view().owner(RegionId{region}, kNew), nullptr);
    EXPECT_TRUE(view().lacks_room(RegionId{region}, kNew));
  }
  traffic_nodes = 3;
  run_for(5s);
  for (size_t region = 0; region < 3; ++region) EXPECT_NE(view().owner(RegionId{region}, kNew), nullptr);
}

TEST_F(Switching, CallsMoveOnlyOnceTheFirstSnapshotIsStagedAndTheOldMapThenGoes) {
  want_new_map();
  run_for(5s);
  maps.clear_wanted();
  maps.set_previous("old");
  maps.set_committed("new");
  maps.set_switched_at(staged + 1);
  maps.set_as_of(staged + 1);
  run_for(10s);
  EXPECT_EQ(view().layout().map(), "old");

  ++staged;
  run_for(timers::kLeaderTick);
  EXPECT_EQ(view().layout().map(), "new");
  EXPECT_EQ(view().servable_snapshot(), staged);
  EXPECT_FALSE(view().replicas(RegionId{0}, kOld).empty());
  run_for(6s);
  EXPECT_FALSE(view().places(kOld));
  EXPECT_EQ(progress(), "");
}

TEST_F(Switching, ALeaderThatStartsBeforeTheFirstSnapshotIsInServiceKnowsThatTheOldMapIsServed) {
  want_new_map();
  run_for(5s);
  maps.clear_wanted();
  maps.set_previous("old");
  maps.set_committed("new");
  maps.set_switched_at(staged + 1);
  maps.set_as_of(staged + 1);
  restart_leader();
  run_for(10s);
  EXPECT_EQ(map_in_status(), "old");
  EXPECT_EQ(view().layout().map(), "old");
  EXPECT_THAT(progress(), HasSubstr("is spreading"));

  ++staged;
  run_for(timers::kLeaderTick);
  EXPECT_EQ(map_in_status(), "new");
  EXPECT_EQ(view().layout().map(), "new");
}

TEST_F(Switching, ANodeThatLacksTheMapHoldsItUpOnlyForAWhile) {
  lacking = {"query-3"};
  want_new_map();
  run_for(15s);
  EXPECT_FALSE(view().places(kNew));
  EXPECT_THAT(progress(), HasSubstr("waiting for query-3"));
  run_for(10s);
  EXPECT_TRUE(view().is_ready_for(kNew));
  EXPECT_TRUE(view().regions_of("query-3", kNew).empty());
}

TEST_F(Switching, ANodeThatNeverLoadsHoldsItUpOnlyForAWhile) {
  slow = {"query-3"};
  want_new_map();
  run_for(5s);
  EXPECT_FALSE(view().is_ready_for(kNew));
  run_for(30s);
  EXPECT_TRUE(view().is_ready_for(kNew));
}

TEST_F(Switching, AFewNodesAreNeverGivenAllTheCalls) {
  for (int i = 3; i < kQueryNodes; ++i) lacking.insert(fmt::format("query-{}", i));
  want_new_map();
  run_for(2min);
  EXPECT_FALSE(view().places(kNew));
}

}  // namespace
}  // namespace kestrel::cluster
