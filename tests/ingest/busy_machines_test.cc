// A slow node is not a dead one. Each machine has one core, which its ingest node and its traffic node share.
#include <gtest/gtest.h>

#include "ingest/owner/owners.h"
#include "ingest/simulated_cluster.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

class BusyMachines : public testing::TestWithParam<uint64_t> {
 protected:
  BusyMachines() {
    cluster_.add_voting_query_node();
    world_.run_for(40s);
    for (size_t index = 0; index < cores_.size(); ++index) {
      cluster_.jobs[cluster_.ingest[index]].core = &cores_[index];
      if (index < cluster_.traffic.size()) cluster_.jobs[cluster_.traffic[index]].core = &cores_[index];
    }
    for (Machine* node : cluster_.traffic) held_[node] = regions_on(*node);
  }

  // By region, whether its owner on that node went on from the last one's state. Those that are starting are left out.
  static std::map<uint32_t, bool> regions_on(Machine& node) {
    cluster::pb::Report report;
    if (node.is_up()) SimulatedCluster::owners_on(node).add_to(report);
    std::map<uint32_t, bool> regions;
    for (const cluster::pb::RegionReport& one : report.regions()) {
      if (one.has_age_ms()) regions[one.region()] = one.is_copied();
    }
    return regions;
  }

  void watch_for(Duration time) {
    for (const Instant end = world_.now() + time; world_.now() < end; world_.run_for(500ms)) {
      for (Machine* node : cluster_.traffic) {
        const std::map<uint32_t, bool> before = std::exchange(held_[node], regions_on(*node));
        for (const auto& [region, is_copied] : held_[node]) begun_again_ += !is_copied && !before.contains(region);
      }
    }
  }

  // The third has a machine to itself, so it may help.
  size_t ingest_nodes_jobs() {
    return cluster_.jobs[cluster_.ingest[0]].started + cluster_.jobs[cluster_.ingest[1]].started;
  }

  SimulatedCluster::SharedMachines shared_;
  std::array<SimulatedCluster::Core, 3> cores_;
  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
  std::map<Machine*, std::map<uint32_t, bool>> held_;
  // The times that a region was started from a checkpoint.
  int begun_again_ = 0;
};

TEST_P(BusyMachines, LoseNoWorkAndGetNoMoreHoweverTheirSpeedsChange) {
  const Instant start = world_.now();
  const size_t jobs = ingest_nodes_jobs();
  for (int spell = 0; spell < 6; ++spell) {
    for (SimulatedCluster::Core& core : cores_) core.each_job = world_.between(10ms, 2500ms);
    watch_for(world_.between(20s, 60s));
  }
  EXPECT_EQ(begun_again_, 0);
  EXPECT_EQ(ingest_nodes_jobs(), jobs);
  EXPECT_LT(cluster_.longest_wait(start), timers::kProbeInSnapshotWithin);
}

TEST_P(BusyMachines, HandOverEveryRegionWithItsStateInARollingRestart) {
  const Instant start = world_.now();
  const size_t jobs = ingest_nodes_jobs();
  for (SimulatedCluster::Core& core : cores_) core.each_job = world_.between(500ms, 1200ms);
  watch_for(30s);
  for (Machine* node : cluster_.traffic) {
    cluster_.stopping = {node};
    while (cluster_.regions_sealed_by(*node) > 0 && world_.now() < start + 10min) watch_for(1s);
    ASSERT_EQ(cluster_.regions_sealed_by(*node), 0);
    node->kill();
    cluster_.stopping = {};
    watch_for(world_.between(1s, 8s));
    node->start();
    watch_for(90s);
    EXPECT_GE(held_[node].size(), SimulatedCluster::map().regions().size() / 4);
  }
  EXPECT_EQ(begun_again_, 0);
  EXPECT_EQ(ingest_nodes_jobs(), jobs);
  EXPECT_LT(cluster_.longest_wait(start), timers::kProbeInSnapshotWithin);
}

TEST_P(BusyMachines, RestoreEveryRegionOnceAfterAPowerCut) {
  for (SimulatedCluster::Core& core : cores_) core.each_job = world_.between(2s, 2300ms);
  for (Machine* node : cluster_.traffic) node->cut_power();
  for (Machine* node : cluster_.ingest) node->cut_power();
  watch_for(3s);
  const size_t jobs = ingest_nodes_jobs();
  for (Machine* node : cluster_.traffic) node->start();
  for (Machine* node : cluster_.ingest) node->start();
  watch_for(90s);
  EXPECT_EQ(begun_again_, SimulatedCluster::map().regions().size());
  EXPECT_EQ(ingest_nodes_jobs(), jobs);
}

// Patience with the slow must not cost the promise where they are really stuck.
TEST_P(BusyMachines, AreRelievedByIngestNodesInTimeIfTheirWorkersHang) {
  const Instant start = world_.now();
  for (const Machine* node : cluster_.traffic) cluster_.jobs[node].delay = 1h;
  world_.run_for(4min);
  EXPECT_LT(cluster_.longest_wait(start), timers::kProbeInSnapshotWithin);
}

TEST_P(BusyMachines, AreNotWaitedForIfTheySendHeartbeatsButCannotBeCalled) {
  const Instant start = world_.now();
  const Machine& deaf = *cluster_.traffic[0];
  for (const Machine* node : cluster_.ingest) world_.network().block_calls(*node, deaf);
  world_.network().block_calls(*cluster_.traffic[1], deaf);
  world_.run_for(1min);
  EXPECT_LT(cluster_.longest_wait(start), 25s);
}

TEST_P(BusyMachines, AreRelievedByIngestNodesInTimeIfNoneCanBeCalled) {
  const Instant start = world_.now();
  for (const Machine* deaf : cluster_.traffic) {
    for (const auto& nodes : {cluster_.ingest, cluster_.traffic}) {
      for (const Machine* node : nodes) world_.network().block_calls(*node, *deaf);
    }
  }
  world_.run_for(150s);
  EXPECT_LT(cluster_.longest_wait(start), 1min);
}

TEST(MachinesOutOfReach, AreNotTakenForBusyByTheIngestNodeBesideThem) {
  const SimulatedCluster::SharedMachines shared;
  SimulatedCluster cluster{1, 1};
  cluster.add_voting_query_node();
  cluster.world.run_for(40s);
  const Instant start = cluster.world.now();
  for (const Machine* deaf : cluster.traffic) cluster.world.network().block_calls(*cluster.ingest[0], *deaf);
  cluster.world.run_for(90s);
  EXPECT_LT(cluster.longest_wait(start), 45s);
}

TEST(VeryBusyMachines, DeliverSealsThatTakeOverTwentySeconds) {
  SimulatedCluster cluster{1};
  cluster.world.run_for(30s);
  for (auto& [machine, jobs] : cluster.jobs) jobs.delay = 12s;
  cluster.world.run_for(30s);
  const Instant start = cluster.query->now();
  cluster.world.run_for(2min);
  const auto is_newer = [&](const snapshot::Freshness& one) { return one.complete_as_of > start; };
  test::expect_known_bug("slow-seals-are-thrown-away", std::ranges::all_of(cluster.newest()->freshness, is_newer));
}

TEST(BusyMachinesOfAContinent, RecoverFromAPowerCutInTimeIfTheyCarryItInCalm) {
  const SimulatedCluster::Continent continent;
  const SimulatedCluster::SharedMachines shared;
  std::vector<SimulatedCluster::Core> cores(3, {.each_job = 2700ms});
  SimulatedCluster cluster{1};
  cluster.world.run_for(1min);
  for (const auto& nodes : {cluster.ingest, cluster.traffic}) {
    for (size_t index = 0; index < nodes.size(); ++index) cluster.jobs[nodes[index]].core = &cores[index];
  }
  const Instant start = cluster.world.now();
  cluster.world.run_for(2min);
  ASSERT_LT(cluster.longest_wait(start), timers::kProbeInSnapshotWithin);
  ASSERT_EQ(cluster.degraded_reason(), "");
  std::vector<Machine*> all{cluster.query};
  for (const auto& nodes : {cluster.ingest, cluster.traffic}) all.insert(all.end(), nodes.begin(), nodes.end());
  for (Machine* node : all) node->cut_power();
  cluster.world.run_for(3s);
  for (Machine* node : all) node->start();
  const auto has_new_probes = [&, back = cluster.query->now()] {
    const snapshot::SnapshotPtr newest = cluster.newest();
    return newest && std::ranges::all_of(newest->freshness, [&](const auto& one) { return one.complete_as_of > back; });
  };
  cluster.world.run_for(timers::kRecoveredWithin);
  test::expect_known_bug("brink-power-cut-recovers-late", has_new_probes());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BusyMachines, testing::ValuesIn(simulation::seeds(4)));

}  // namespace
}  // namespace kestrel::ingest
