// A region's owner is paused, and its seals are late.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "cluster/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/weights/metric_recipe.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

// The parameter is how many seconds it sleeps: first the probes go that its last request's seal lacks, then its blobs.
class WokenOwner : public testing::TestWithParam<int> {};

TEST_P(WokenOwner, DoesNotGoOnFromARequestThatWaitedForIt) {
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  simulation::Machine& owner = *cluster.traffic[0];
  const auto kmh = [&] { return cluster.speed(SimulatedCluster::street(3)).kmh(); };
  cluster.assign({&owner});
  world.run_for(1min);
  ASSERT_TRUE(world.run_until([&, id = cluster.newest()->id()] { return cluster.newest()->id() > id; }, 10s));
  world.run_for(4500ms);
  owner.pause();
  const Instant wakes = world.now() + std::chrono::seconds{GetParam()};
  cluster.drivers.kmh = 6;
  world.run_for(20s);
  cluster.drivers.sending = false;
  world.run_for(wakes - world.now());
  const double jammed = kmh();
  ASSERT_LT(jammed, 24);

  owner.resume();
  for (int look = 0; look < 6; ++look) {
    world.run_for(5s);
    EXPECT_LT(kmh(), jammed + 5);
  }
  EXPECT_EQ(cluster.regions_sealed_by(owner), SimulatedCluster::map().regions().size());
}

INSTANTIATE_TEST_SUITE_P(, WokenOwner, testing::Values(62, 100), testing::PrintToStringParamName());

TEST(StarvedOwner, HoldsUpNoOverride) {
  const auto wait_for_override = [](Duration each_job_waits) {
    SimulatedCluster cluster{1};
    cluster.assign({cluster.traffic[0]});
    cluster.world.run_for(30s);
    for (auto& [machine, jobs] : cluster.jobs) jobs.delay = each_job_waits;
    // With more, the override would not be acknowledged in time.
    cluster.jobs[cluster.ingest[0]].delay = std::min<Duration>(each_job_waits, 4s);
    cluster.world.run_for(10s);
    const map::Map& map = SimulatedCluster::map();
    const SegmentId street = SimulatedCluster::street(3);
    v1::SetOverrideRequest request;
    request.set_name("closed");
    request.set_duration_s(3600);
    request.set_close(true);
    request.mutable_roads()->add_ways(map.road(map.segment(street).road).osm_way);
    value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, request));
    const Instant acknowledged = cluster.world.now();
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.speed(street).is_closed(); }, 1min));
    return cluster.world.now() - acknowledged;
  };
  EXPECT_LE(wait_for_override(0s), 10s);
  EXPECT_LE(wait_for_override(4s), 10s);
  test::expect_known_bug("override-late-while-owner-is-starved", wait_for_override(11s) <= 10s);
}

// The parameter is the seed.
class StarvedOwners : public testing::TestWithParam<uint64_t> {};

TEST_P(StarvedOwners, ShowEachChangeOnTimeAndForGoodWhileTrafficGoesOn) {
  SimulatedCluster cluster{GetParam()};
  simulation::World& world = cluster.world;
  cluster.assign({cluster.traffic[0]});
  world.run_for(30s);
  for (auto& [machine, jobs] : cluster.jobs) jobs.delay = 4s;
  const Instant starved = world.now();
  const map::Map& map = SimulatedCluster::map();
  const SegmentId street = SimulatedCluster::street(3);
  const auto is_used = [&] { return !cluster.newest()->seal(map.region_of(street)).overrides().empty(); };
  v1::SetOverrideRequest slow;
  slow.set_name("slow");
  slow.set_duration_s(3600);
  slow.set_speed_kmh(5);
  slow.mutable_roads()->add_ways(map.road(map.segment(street).road).osm_way);
  v1::RemoveOverrideRequest removal;
  removal.set_name("slow");
  world.run_for(10s);
  for (const bool is_set : {true, false, true, false}) {
    ASSERT_TRUE(is_set ? cluster.call(*cluster.ingest[0], client::kSetOverride, slow).has_value()
                       : cluster.call(*cluster.ingest[0], client::kRemoveOverride, removal).has_value());
    ASSERT_TRUE(world.run_until([&] { return is_used() == is_set; }, 10s));
    EXPECT_EQ(cluster.speed(street).kmh() == 5, is_set);
    EXPECT_FALSE(world.run_until([&] { return is_used() != is_set; }, world.between(1s, 25s)));
  }
  EXPECT_LT(cluster.longest_wait(starved), 60s);
}

INSTANTIATE_TEST_SUITE_P(, StarvedOwners, testing::ValuesIn(simulation::seeds(4)), testing::PrintToStringParamName());

TEST(NewOwner, ThatHasNeverCaughtUpIsOverdueToo) {
  SimulatedCluster cluster{1};
  cluster.assign({cluster.traffic[0]});
  cluster.world.run_for(30s);
  simulation::Machine* const slow = cluster.traffic[1];
  slow->kill();
  cluster.jobs[slow] = {.delay = 16s};
  slow->start();
  cluster.assign({slow});
  cluster.world.run_for(30s);
  EXPECT_THAT(cluster.jobs[slow].paces, testing::ElementsAre(Workers::Pace::kStarting, Workers::Pace::kOverdue));
}

TEST(LateSeal, KeepsARemovedOverrideListed) {
  SimulatedCluster cluster{1};
  const map::Map& map = SimulatedCluster::map();
  const SegmentId street = SimulatedCluster::street(3);
  cluster.assign({cluster.traffic[0]});
  cluster.world.run_for(20s);
  v1::SetOverrideRequest closure;
  closure.set_name("works");
  closure.set_duration_s(3600);
  closure.set_close(true);
  closure.mutable_roads()->add_ways(map.road(map.segment(street).road).osm_way);
  ASSERT_TRUE(cluster.call(*cluster.ingest[0], client::kSetOverride, closure));
  cluster.world.run_for(15s);

  for (const simulation::Machine* node : cluster.ingest)
    cluster.world.network().block_calls(*node, *cluster.traffic[0]);
  v1::RemoveOverrideRequest removal;
  removal.set_name("works");
  ASSERT_TRUE(cluster.call(*cluster.ingest[0], client::kRemoveOverride, removal));
  bool was_late = false;
  for (int look = 0; look < 100; ++look, cluster.world.run_for(500ms)) {
    if (look == 40) cluster.world.network().mend_all();
    const snapshot::SnapshotPtr newest = cluster.newest();
    const bool is_used = !newest->seal(map.region_of(street)).overrides().empty();
    was_late |= is_used && !snapshot::is_active(*snapshot::find_override(newest->manifest.overrides(), "works"));
    ASSERT_TRUE(!is_used || snapshot::list_overrides(*newest, newest.get()).overrides_size() == 1);
  }
  EXPECT_TRUE(was_late);
  EXPECT_THAT(snapshot::list_overrides(*cluster.newest()).overrides(), testing::IsEmpty());
}

TEST(LateSeal, IsAProblemInTheStatus) {
  SimulatedCluster cluster{1};
  const auto problems = [&] {
    const auto status = value_or_fail(cluster.call(*cluster.ingest[0], cluster::kStatus, {}));
    return std::set<std::string>{status.problems().begin(), status.problems().end()};
  };
  cluster.world.run_for(1min);
  const std::set<std::string> usual = problems();
  // On the ingest nodes too, which would step in.
  for (auto& [machine, jobs] : cluster.jobs) jobs.delay = 10min;
  cluster.world.run_for(2min);
  const SnapshotId earlier = cluster.newest()->id();
  cluster.world.run_for(15s);
  ASSERT_GT(cluster.newest()->id(), earlier);
  ASSERT_LT(cluster.newest()->seal(RegionId{0}).made_unix_ms(), cluster.ingest[0]->unix_ms() - to_ms(2min));
  EXPECT_FALSE(std::ranges::includes(usual, problems()));
  const auto says_behind = testing::Contains(testing::HasSubstr("s behind"));
  EXPECT_THAT(problems(), says_behind);
  EXPECT_THAT(usual, testing::Not(says_behind));
}

// The parameter is how many rounds it seals before the pause, so one is the last before a checkpoint.
class PausedOwner : public testing::TestWithParam<int> {};

TEST_P(PausedOwner, DoesNotGoOnFromACheckpointWhoseProbesAreGone) {
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  simulation::Machine& owner = *cluster.traffic[0];
  const auto kmh = [&] { return cluster.speed(SimulatedCluster::street(3)).kmh(); };
  cluster.assign({&owner});
  world.run_for(GetParam() * 5s);
  ASSERT_TRUE(world.run_until([&, id = cluster.newest()->id()] { return cluster.newest()->id() > id; }, 10s));
  cluster.drivers.kmh = 6;
  world.run_for(15s);
  cluster.drivers.sending = false;
  world.run_for(14500ms);
  owner.pause();
  world.run_for(38s);
  const double jammed = kmh();
  ASSERT_LT(jammed, 28);

  owner.resume();
  for (int look = 0; look < 6; ++look) {
    world.run_for(5s);
    EXPECT_LT(kmh(), jammed + 4);
  }
  EXPECT_EQ(cluster.regions_sealed_by(owner), SimulatedCluster::map().regions().size());
}

TEST_P(PausedOwner, KeepsTheLastSealsSpeedsIfAnOutageHasTakenTheProbes) {
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  const SegmentId street = SimulatedCluster::street(3);
  const auto sealed_at = [&] { return cluster.newest()->seal(cluster.newest_map().region_of(street)).made_unix_ms(); };
  cluster.assign({cluster.traffic[0]});
  world.run_for(GetParam() * 5s);
  cluster.drivers.kmh = 6;
  world.run_for(15s);
  cluster.drivers.sending = false;
  world.run_for(7s);
  const double jammed = cluster.speed(street).kmh();
  ASSERT_LT(jammed, 28);
  for (simulation::Machine* node : {cluster.traffic[0], cluster.ingest[1], cluster.ingest[2]}) node->kill();
  // Each of them is then alone for longer than it keeps probes that a seal has.
  for (simulation::Machine* node : cluster.ingest) {
    if (node != cluster.ingest[0]) node->start();
    world.run_for(150s);
    node->kill();
  }

  for (simulation::Machine* node : cluster.ingest) node->start();
  cluster.traffic[0]->start();
  ASSERT_TRUE(world.run_until([&, before = sealed_at()] { return sealed_at() > before; }, 1min));
  EXPECT_LT(cluster.speed(street).kmh(), jammed + 4);
}

INSTANTIATE_TEST_SUITE_P(, PausedOwner, testing::Range(12, 18), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
