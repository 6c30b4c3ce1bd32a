// An override is removed while the first seal that has it is still being made.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/overrides.h"

namespace kestrel::ingest {
namespace {

// The parameter is how many seconds each of the owner's jobs waits.
class BriefOverride : public testing::TestWithParam<int> {};

TEST_P(BriefOverride, IsNeverUsedOnceItHasLeftTheList) {
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  const map::Map& map = SimulatedCluster::map();
  const SegmentId street = SimulatedCluster::street(3);
  cluster.assign({cluster.traffic[0]});
  world.run_for(30s);
  v1::SetOverrideRequest slow;
  slow.set_name("works");
  slow.set_duration_s(3600);
  slow.set_speed_kmh(5);
  slow.mutable_roads()->add_ways(map.road(map.segment(street).road).osm_way);
  v1::RemoveOverrideRequest removal;
  removal.set_name("works");
  const auto is_used = [&] { return !cluster.newest()->seal(map.region_of(street)).overrides().empty(); };
  const auto is_in_table = [&] {
    const snapshot::SnapshotPtr newest = cluster.newest();
    const auto* entry = snapshot::find_override(newest->manifest.overrides(), "works");
    return entry != nullptr && snapshot::is_active(*entry);
  };
  const auto is_listed = [&] {
    return !snapshot::list_overrides(*cluster.newest(), cluster.newest().get()).overrides().empty();
  };

  simulation::Machine& owner = *cluster.traffic[0];
  int came_late = 0;
  // In some attempts the owner gets the first request with the override, and no later one.
  for (Duration cut_after = 4600ms; cut_after <= 5400ms; cut_after += 200ms) {
    ASSERT_TRUE(world.run_until([&, id = cluster.newest()->id()] { return cluster.newest()->id() > id; }, 10s));
    const Instant committed = world.now();
    ASSERT_TRUE(cluster.call(*cluster.ingest[0], client::kSetOverride, slow));
    world.run_for(committed + 4500ms - world.now());
    cluster.jobs[&owner].delay = std::chrono::seconds{GetParam()};
    world.run_for(committed + cut_after - world.now());
    for (const simulation::Machine* node : cluster.ingest) world.network().block_calls(*node, owner);
    ASSERT_TRUE(world.run_until(is_in_table, 30s));
    ASSERT_TRUE(cluster.call(*cluster.ingest[0], client::kRemoveOverride, removal));
    ASSERT_TRUE(world.run_until([&] { return !is_in_table(); }, 30s));
    const bool was_used = is_used();
    ASSERT_TRUE(world.run_until([&] { return is_used() || !is_listed(); }, 30s));
    came_late += !was_used && is_used();
    ASSERT_TRUE(is_used() ? is_listed() : !world.run_until(is_used, 10s));
    cluster.jobs[&owner].delay = 0s;
    world.network().mend_all();
    ASSERT_TRUE(world.run_until([&] { return !is_listed(); }, 1min));
    ASSERT_FALSE(world.run_until(is_used, 1min));
  }
  EXPECT_GT(came_late, 0);
}

INSTANTIATE_TEST_SUITE_P(, BriefOverride, testing::Values(2, 3), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
