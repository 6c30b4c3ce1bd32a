// An override is removed while the first seal that has it is still being made.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {
namespace {

// The parameter is how many seconds each of the owner's jobs waits.
class BriefOverride : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    cluster_.assign({&owner_});
    world_.run_for(30s);
  }

  bool is_used() const {
    const snapshot::SnapshotPtr newest = cluster_.newest();
    return std::ranges::any_of(newest->manifest.seals(), [](const auto& seal) { return !seal.overrides().empty(); });
  }
  bool is_in_table() const {
    const snapshot::SnapshotPtr newest = cluster_.newest();
    const auto* entry = snapshot::find_override(newest->manifest.overrides(), "works");
    return entry != nullptr && snapshot::is_active(*entry);
  }
  bool is_listed() const {
    return !snapshot::list_overrides(*cluster_.newest(), cluster_.newest().get()).overrides().empty();
  }

  // At some values of `cut_after`, the owner gets the first request with the override, and no later one.
  void set(Duration cut_after) {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest slow;
    slow.set_name("works");
    slow.set_duration_s(3600);
    slow.set_speed_kmh(5);
    slow.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
    ASSERT_TRUE(world_.run_until([&, id = cluster_.newest()->id()] { return cluster_.newest()->id() > id; }, 10s));
    const Instant committed = world_.now();
    ASSERT_TRUE(cluster_.call(*cluster_.ingest[0], client::kSetOverride, slow));
    world_.run_for(committed + 4500ms - world_.now());
    cluster_.jobs[&owner_].delay = std::chrono::seconds{GetParam()};
    world_.run_for(committed + cut_after - world_.now());
    for (const simulation::Machine* node : cluster_.ingest) world_.network().block_calls(*node, owner_);
  }
  void remove() {
    v1::RemoveOverrideRequest removal;
    removal.set_name("works");
    ASSERT_TRUE(cluster_.call(*cluster_.ingest[0], client::kRemoveOverride, removal));
  }

  SimulatedCluster cluster_{1};
  simulation::World& world_ = cluster_.world;
  simulation::Machine& owner_ = *cluster_.traffic[0];
};

TEST(RemovedOverride, IsListedWhileTheFirstSnapshotToServeHasIt) {
  SimulatedCluster cluster{1};
  const simulation::Machine& node = *cluster.ingest[0];
  const auto listed = [&] { return value_or_fail(cluster.call(node, client::kListOverrides, {})).overrides_size(); };
  const map::Map& map = SimulatedCluster::map();
  v1::SetOverrideRequest slow;
  slow.set_name("works");
  slow.set_duration_s(3600);
  slow.set_speed_kmh(5);
  slow.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
  cluster.world.run_for(20s);
  ASSERT_TRUE(cluster.call(node, client::kSetOverride, slow));
  cluster.world.run_for(20s);

  cluster.holds_up_staging = true;
  cluster.add_voting_query_node();
  cluster.world.run_for(1s);
  v1::RemoveOverrideRequest removal;
  removal.set_name("works");
  ASSERT_TRUE(cluster.call(node, client::kRemoveOverride, removal));
  const auto has_left_the_newest = [&] {
    SimulatedCluster::publish_early(cluster.publisher());
    return snapshot::list_overrides(*cluster.newest(), nullptr).overrides().empty();
  };
  ASSERT_TRUE(cluster.world.run_until(has_left_the_newest, 20s));
  EXPECT_EQ(listed(), 1);

  cluster.holds_up_staging = false;
  cluster.world.run_for(1min);
  EXPECT_EQ(listed(), 0);
}

TEST_P(BriefOverride, IsNeverUsedOnceItHasLeftTheList) {
  int came_late = 0;
  for (Duration cut_after = 4600ms; cut_after <= 5400ms; cut_after += 200ms) {
    ASSERT_NO_FATAL_FAILURE(set(cut_after));
    ASSERT_TRUE(world_.run_until([&] { return is_in_table(); }, 30s));
    ASSERT_NO_FATAL_FAILURE(remove());
    ASSERT_TRUE(world_.run_until([&] { return !is_in_table(); }, 30s));
    const bool was_used = is_used();
    ASSERT_TRUE(world_.run_until([&] { return is_used() || !is_listed(); }, 30s));
    came_late += !was_used && is_used();
    ASSERT_TRUE(is_used() ? is_listed() : !world_.run_until([&] { return is_used(); }, 10s));
    cluster_.jobs[&owner_].delay = 0s;
    world_.network().mend_all();
    ASSERT_TRUE(world_.run_until([&] { return !is_listed(); }, 1min));
    ASSERT_FALSE(world_.run_until([&] { return is_used(); }, 1min));
  }
  EXPECT_GT(came_late, 0);
}

TEST_P(BriefOverride, IsNeverUsedUnlistedIfItsOnlyRoundFailed) {
  for (Duration cut_after = 5000ms; cut_after <= 5400ms; cut_after += 200ms) {
    ASSERT_NO_FATAL_FAILURE(set(cut_after));
    ASSERT_NO_FATAL_FAILURE(remove());
    for (simulation::FaultyDisk& disk : cluster_.disks) disk.set_full(true);
    world_.run_for(2500ms);
    for (simulation::FaultyDisk& disk : cluster_.disks) disk.set_full(false);
    EXPECT_FALSE(world_.run_until([&] { return is_used() && !is_listed(); }, 20s)) << to_ms(cut_after);
    cluster_.jobs[&owner_].delay = 0s;
    world_.network().mend_all();
    world_.run_for(1min);
    ASSERT_EQ(cluster_.degraded_reason(), "");
  }
}

INSTANTIATE_TEST_SUITE_P(, BriefOverride, testing::Values(2, 3), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
