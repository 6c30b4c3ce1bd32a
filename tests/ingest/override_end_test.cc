// An override ends on time while disks are full.
#include <gtest/gtest.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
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

}  // namespace
}  // namespace kestrel::ingest
