// An override ends on time while disks are full.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "query/reply/citation.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kLasts = 30s;

// Sets a closure, fills those disks at some time before its end, and returns how long it outlives that.
Duration overstay(SimulatedCluster& cluster, const std::vector<size_t>& full) {
  const map::Map& map = SimulatedCluster::map();
  const SegmentId street = SimulatedCluster::street(3);
  simulation::World& world = cluster.world;
  world.run_for(world.between(20s, 25s));
  v1::SetOverrideRequest request;
  request.set_name("works");
  request.set_duration_s(to_ms(kLasts) / 1000);
  request.set_close(true);
  request.mutable_roads()->add_ways(map.road(map.segment(street).road).osm_way);
  const Instant end = world.now() + kLasts;
  value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, request));
  world.run_for(world.between(12s, kLasts));
  EXPECT_TRUE(cluster.speed(street).is_closed() || world.now() > end);
  for (const size_t disk : full) cluster.disks[disk].set_full(true);
  const auto has_it = [&] { return !cluster.newest()->seal(map.region_of(street)).overrides().empty(); };
  world.run_until([&] { return !has_it(); }, 2min);
  return world.now() - end;
}

TEST(OverrideEnd, ComesOnTimeWithAMinorityOfDisksFull) {
  for (const uint64_t seed : simulation::seeds(12)) {
    SimulatedCluster cluster{seed};
    EXPECT_LT(to_seconds(overstay(cluster, {seed % 3})), 10) << "KESTREL_SEEDS=" << seed;
  }
}

TEST(OverrideEnd, ComesOnTimeWithEveryDiskFull) {
  SimulatedCluster cluster{1};
  test::expect_known_bug("override-outlives-its-end", overstay(cluster, {0, 1, 2}) < 20s);
}

// Of a live answer in the region of that block.
std::string mark_at(SimulatedCluster& cluster, size_t block) {
  const RegionId region = SimulatedCluster::map().region_of(SimulatedCluster::street(block));
  v1::Snapshot citation;
  query::cite(*cluster.newest(), {.regions = {&region, 1}}, cluster.query->now(), snapshot::kDegradedAfter, citation);
  return citation.degraded_reason();
}

TEST(OverrideEnd, AnswersAreMarkedWhileAnEndOrAStartIsOverdue) {
  for (const bool starts_later : {false, true}) {
    SimulatedCluster cluster{1};
    const map::Map& map = SimulatedCluster::map();
    cluster.world.run_for(25s);
    v1::SetOverrideRequest request;
    request.set_name("works");
    request.set_duration_s(starts_later ? 3600 : 30);
    if (starts_later) request.set_start_unix_ms(cluster.query->unix_ms() + 30'000);
    request.set_close(true);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
    value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, request));
    cluster.world.run_for(15s);
    for (simulation::FaultyDisk& disk : cluster.disks) disk.set_full(true);
    // The change is due after 15 s. A closure may then be missing for 10 s, and an opening for 30 s.
    cluster.world.run_for(starts_later ? 22s : 35s);
    EXPECT_EQ(mark_at(cluster, 3), "");
    cluster.world.run_for(starts_later ? 4s : 20s);
    EXPECT_THAT(mark_at(cluster, 3), testing::HasSubstr("an override"));
    for (simulation::FaultyDisk& disk : cluster.disks) disk.set_full(false);
    cluster.world.run_for(20s);
    EXPECT_EQ(mark_at(cluster, 3), "");
  }
}

TEST(OverrideEnd, AnswersAreMarkedWhileALateOwnerLacksAChange) {
  SimulatedCluster cluster{1};
  const map::Map& map = SimulatedCluster::map();
  cluster.world.run_for(25s);
  const auto expect_mark_after = [&](const auto& method, const auto& change, Duration grace) {
    SCOPED_TRACE(change.ShortDebugString());
    // The ingest nodes need their workers for the change, and must then not take the regions over.
    for (const simulation::Machine* owner : cluster.traffic) cluster.jobs[owner].delay = 50s;
    value_or_fail(cluster.call(*cluster.ingest[0], method, change));
    for (auto& [machine, jobs] : cluster.jobs) jobs.delay = 50s;
    cluster.world.run_for(grace - 2s);
    EXPECT_EQ(mark_at(cluster, 3), "");
    cluster.world.run_for(4s);
    EXPECT_THAT(mark_at(cluster, 3), testing::HasSubstr("an override"));
    for (auto& [machine, jobs] : cluster.jobs) jobs.delay = 0s;
    cluster.world.run_for(80s);
    EXPECT_EQ(mark_at(cluster, 3), "");
  };
  const auto closure_of = [&](size_t block) {
    v1::SetOverrideRequest closure;
    closure.set_name("works");
    closure.set_duration_s(3600);
    closure.set_close(true);
    closure.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
    return closure;
  };
  v1::RemoveOverrideRequest removal;
  removal.set_name("works");
  expect_mark_after(client::kSetOverride, closure_of(3), 10s);
  expect_mark_after(client::kRemoveOverride, removal, 30s);
  expect_mark_after(client::kSetOverride, closure_of(3), 10s);
  expect_mark_after(client::kSetOverride, closure_of(14), 10s);
}

}  // namespace
}  // namespace kestrel::ingest
