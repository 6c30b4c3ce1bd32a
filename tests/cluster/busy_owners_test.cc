// How regions change hands among traffic nodes that have little to spare. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

using testing::IsEmpty;

constexpr int kRegions = 30;
constexpr size_t kShare = kRegions / 3;
constexpr uint32_t kSegments = 4'000'000;

std::string name(int node) { return fmt::format("traffic-{}", node); }

// Three machines, each with an ingest and a traffic node.
struct Platform : SimulatedCluster {
  explicit Platform(uint64_t regions_in_memory = 0)
      : SimulatedCluster(1, {.traffic = 3,
                             .query = 3,
                             .regions = kRegions,
                             .machines = 3,
                             .largest_metro = kRegions * kSegments,
                             .largest_region = kSegments,
                             .owner_bytes = regions_in_memory * kSegments * 100}) {
    world.run_for(40s);
  }

  Conditions& of(int node) { return conditions[name(node)]; }
  size_t owned_by(int node) const { return view().regions_of(name(node)).size(); }
  void set_load(int node, double each_region) {
    for (uint32_t region = 0; region < kRegions; ++region) of(node).matching[RegionId{region}] = each_region;
  }
};

TEST(BusyOwners, TakeAStoppingNodesRegionsOneAtATimeAndNoneWhileTheyAreBehind) {
  Platform cluster;
  cluster.of(1).behind = cluster.of(2).behind = 10s;
  cluster.world.run_for(1s);
  cluster.of(0).stopping = true;
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.owned_by(0), kShare);
  cluster.of(1).behind = cluster.of(2).behind = 0s;
  cluster.world.run_for(900ms);
  EXPECT_EQ(cluster.owned_by(0), kShare - 2);
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.owned_by(0), 0);
}

TEST(BusyOwners, AreNotFilledUpForARestartButForANodeThatStaysAway) {
  for (const bool returns : {true, false}) {
    Platform cluster{17};
    cluster.of(0).stopping = true;
    cluster.world.run_for(50s);
    EXPECT_EQ(cluster.owned_by(0), 4);
    cluster.machine(name(0)).kill();
    cluster.of(0).stopping = false;
    cluster.world.run_for(7s);
    EXPECT_EQ(cluster.owned_by(1) + cluster.owned_by(2), kRegions - 4);
    if (returns) cluster.machine(name(0)).start();
    cluster.world.run_for(returns ? 1s : 11s);
    EXPECT_EQ(cluster.owned_by(0) + cluster.owned_by(1) + cluster.owned_by(2), kRegions);
    EXPECT_EQ(cluster.owned_by(0) >= 4, returns);
  }
}

TEST(BusyOwners, GiveARestartedNodeTheRegionsThatTheyAreStillRestoring) {
  Platform cluster;
  const std::vector<RegionId> own = cluster.view().regions_of(name(0));
  cluster.of(1).restoring = cluster.of(2).restoring = {own.begin(), own.end()};
  cluster.machine(name(0)).kill();
  cluster.world.run_for(5s);
  ASSERT_EQ(cluster.owned_by(1) + cluster.owned_by(2), kRegions);
  cluster.machine(name(0)).start();
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.view().regions_of(name(0)), own);
}

TEST(BusyOwners, LeaveARestartedNodesCoresToItsBurst) {
  Platform cluster;
  const std::vector<RegionId> own = cluster.view().regions_of(name(0));
  cluster.of(0).backlog[own.back()] = 10 * kSegments;
  cluster.world.run_for(1s);
  for (int node = 0; node < 3; ++node) cluster.of(node).restoring = {own.begin(), own.end()};
  cluster.machine(name(0)).kill();
  cluster.world.run_for(3s);
  cluster.machine(name(0)).start();
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.view().owner(own.back())->name(), name(0));
  EXPECT_LE(cluster.owned_by(0), 4);
}

TEST(BusyOwners, KeepARegionWhoseBacklogTheyHaveBegun) {
  Platform cluster;
  const RegionId burst = cluster.view().regions_of(name(0)).front();
  for (const int node : {1, 2}) {
    cluster.of(node).restoring = cluster.of(node).replaying = {burst};
    cluster.of(node).matching[burst] = 1;
  }
  cluster.machine(name(0)).kill();
  cluster.world.run_for(25s);
  const std::string owner = cluster.view().owner(burst)->name();
  cluster.machine(name(0)).start();
  for (int second = 0; second < 60; ++second) {
    cluster.world.run_for(1s);
    ASSERT_EQ(cluster.view().owner(burst)->name(), owner);
  }
  EXPECT_GE(cluster.owned_by(0), kShare - 1);
}

TEST(BusyOwners, LoseStalledRegionsAFewAtATimeWhileTheyGoOnMatching) {
  Platform cluster;
  cluster.of(0).reads_on = cluster.of(0).matcher_stuck = true;
  cluster.set_load(0, 0.4);
  for (int step = 0; step < 140; ++step) {
    const size_t before = cluster.owned_by(0);
    cluster.world.run_for(500ms);
    ASSERT_LE(before - cluster.owned_by(0), 2);
  }
  EXPECT_EQ(cluster.owned_by(0), 0);
}

TEST(BusyOwners, KeepTheirRegionsWhileAHostTakesTimeThatTheyCanSpare) {
  Platform cluster;
  for (int node = 0; node < 3; ++node) cluster.set_load(node, 0.08);
  cluster.world.run_for(2min);
  const uint64_t moves = cluster.moves;
  cluster.set_load(0, 0.08 / 0.6);
  cluster.world.run_for(5min);
  EXPECT_EQ(cluster.moves, moves);
}

TEST(BusyOwners, KeepTheirMemoryFromTheIngestNodeBesideThemWhileTheyRestart) {
  Platform cluster{13};
  const auto stand_ins = [&] {
    return std::ranges::count(cluster.view().layout().regions(), true, &pb::RegionPlacement::has_stand_in);
  };
  cluster.machine(name(0)).kill();
  cluster.world.run_for(12s);
  // The machine has room for three regions beside the node's own, and nine tenths of that are filled.
  EXPECT_EQ(stand_ins(), 2);
  cluster.world.run_for(6s);
  EXPECT_GT(stand_ins(), 2);
}

bool has_room_for_all(const ClusterView& view) {
  return std::ranges::none_of(view.layout().regions(), &pb::RegionPlacement::lacks_room);
}

TEST(BusyOwners, LeaveTheirMemoryToIngestNodesAtOnceIfNoneIsLeft) {
  Platform cluster{13};
  for (int node = 0; node < 3; ++node) cluster.machine(name(node)).kill();
  cluster.world.run_for(4s);
  EXPECT_TRUE(has_room_for_all(cluster.view()));
}

TEST(BusyOwners, KeepNoMemoryFromIngestNodesByCrashingAgainAndAgain) {
  Platform cluster{13};
  for (int crash = 0; crash < 10; ++crash) {
    for (int node = 0; node < 3; ++node) cluster.machine(name(node)).kill();
    cluster.world.run_for(5s);
    ASSERT_TRUE(has_room_for_all(cluster.view())) << crash;
    for (int node = 0; node < 3; ++node) cluster.machine(name(node)).start();
    cluster.world.run_for(500ms);
  }
}

TEST(BusyOwners, AreNamedBeforehandIfTheOthersLackTheCoresForTheirRegions) {
  Platform cluster;
  const auto leave_idle = [&](float cores) {
    for (int node = 0; node < 3; ++node) {
      cluster.of(node).cores = 2;
      cluster.of(node).idle_cores = cores;
    }
    cluster.world.run_for(20s);
    return cluster.call("query-0", kStatus, {}).value();
  };
  EXPECT_THAT(leave_idle(1.2F).warnings(), IsEmpty());
  EXPECT_THAT(cluster.view().layout().indispensable(), IsEmpty());
  const pb::Status status = leave_idle(0.5F);
  EXPECT_THAT(status.problems(), IsEmpty());
  EXPECT_THAT(status.warnings(),
              testing::Contains("losing traffic-1 would leave traffic nodes with 5.0 of the 6.0 cores that they need"));
  EXPECT_EQ(cluster.view().layout().indispensable_size(), 3);
}

TEST(BusyOwners, OrTheMemory) {
  Platform cluster{13};
  EXPECT_THAT(cluster.call("query-0", kStatus, {}).value().warnings(),
              testing::Contains("losing traffic-2 would leave traffic nodes with memory for 73% of the map"));
  EXPECT_EQ(cluster.view().layout().indispensable_size(), 3);
}

}  // namespace
}  // namespace kestrel::cluster
