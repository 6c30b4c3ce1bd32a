// Who owns the regions when memory is short. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kRegions = 30;
constexpr uint32_t kSegments = 4'000'000;
constexpr IdRange<RegionId> kAll{RegionId{0}, RegionId{kRegions}};

// Three zones, whose traffic and ingest nodes each have the memory for so many regions.
struct Continent : SimulatedCluster {
  explicit Continent(uint64_t regions_in_memory, std::optional<uint64_t> ingest_bytes = {})
      : SimulatedCluster(1, {.traffic = 3,
                             .query = 3,
                             .regions = kRegions,
                             .largest_metro = kRegions * kSegments,
                             .largest_region = kSegments,
                             .zones = "abc",
                             .owner_bytes = regions_in_memory * kSegments * 100,
                             .ingest_bytes = ingest_bytes}) {
    world.run_for(40s);
  }

  pb::Status status() { return call("query-0", kStatus, {}).value(); }

  struct Worst {
    size_t regions_on_a_node = 0;
    Duration wait{};
  };
  Worst watch_for(Duration time) {
    Worst worst;
    std::vector<Instant> last_owned(kRegions, world.now());
    for (const Instant end = world.now() + time; world.now() < end; world.run_for(100ms)) {
      std::map<const pb::Node*, size_t> counts;
      for (const RegionId region : kAll) {
        const pb::Node* node = view().owner(region) != nullptr ? view().owner(region) : view().stand_in(region, {});
        worst.wait = std::max(worst.wait, world.now() - last_owned[region.value]);
        if (node == nullptr) continue;
        last_owned[region.value] = world.now();
        worst.regions_on_a_node = std::max(worst.regions_on_a_node, ++counts[node]);
      }
    }
    return worst;
  }
};

TEST(OwnerRoom, ALostZonesRegionsMoveAtOnceIfTheyFit) {
  Continent cluster{17};
  EXPECT_THAT(cluster.status().warnings(), IsEmpty());
  cluster.machine("traffic-2").cut_power();
  EXPECT_LT(cluster.watch_for(1min).wait, 1s);
  EXPECT_TRUE(cluster.is_whole());
}

TEST(OwnerRoom, StatusWarnsOfAZoneWhoseRegionsWouldNotFitAndItCannotBeDrained) {
  Continent cluster{13};
  EXPECT_THAT(cluster.status().problems(), IsEmpty());
  EXPECT_THAT(cluster.status().warnings(),
              testing::AllOf(testing::SizeIs(3), Each(HasSubstr("traffic nodes with memory for 73% of the map"))));
  pb::DrainRequest drain;
  drain.set_node("traffic-1");
  EXPECT_THAT(cluster.call("query-0", kDrain, drain).error().message, HasSubstr("traffic nodes have no room"));
}

TEST(OwnerRoom, RegionsThatDoNotFitTakeTurnsUntilTheZoneIsBack) {
  Continent cluster{13, 0};
  const std::array lost{&cluster.machine("traffic-2"), &cluster.controller()};
  for (simulation::Machine* machine : lost) machine->cut_power();
  const Continent::Worst worst = cluster.watch_for(5min);
  EXPECT_EQ(worst.regions_on_a_node, 11);
  EXPECT_LT(worst.wait, 25s);
  EXPECT_THAT(cluster.status().problems(), Contains(HasSubstr("8 of 30 regions have no owner with the memory")));

  for (simulation::Machine* machine : lost) machine->start();
  cluster.world.run_for(3s);
  EXPECT_LT(cluster.watch_for(1min).wait, 1s);
  EXPECT_THAT(cluster.status().problems(), IsEmpty());
}

TEST(OwnerRoom, IngestNodesWithRoomTakeWhatDoesNotFitUntilTheZoneIsBack) {
  Continent cluster{13, uint64_t{4} * kSegments * 100};
  cluster.machine("traffic-2").cut_power();
  const Continent::Worst worst = cluster.watch_for(3min);
  EXPECT_EQ(worst.regions_on_a_node, 11);
  EXPECT_LT(worst.wait, 1s);
  std::map<const pb::Node*, int> stood_in;
  for (const RegionId region : kAll) ++stood_in[cluster.view().stand_in(region, {})];
  EXPECT_EQ(stood_in.extract(nullptr).mapped(), 22);
  EXPECT_THAT(stood_in, Each(testing::Pair(testing::_, testing::Le(3))));

  cluster.machine("traffic-2").start();
  EXPECT_LT(cluster.watch_for(1min).wait, 1s);
  EXPECT_TRUE(cluster.is_whole());
}

TEST(OwnerRoom, ANodeGivesUpRegionsOnlyOnceTheyOutgrowItsMemory) {
  Continent cluster{13, 0};
  cluster.bytes_per_segment = 125;
  EXPECT_LT(cluster.watch_for(1min).wait, 1s);
  cluster.bytes_per_segment = 160;
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.watch_for(1min).regions_on_a_node, 8);
  cluster.bytes_per_segment = 100;
  cluster.world.run_for(3s);
  EXPECT_TRUE(cluster.is_whole());
}

TEST(OwnerRoom, IngestNodesStandInForNoMoreThanTheyHaveRoomFor) {
  Continent cluster{13};
  for (const char* name : {"traffic-0", "traffic-1", "traffic-2", "ingest-2"}) cluster.machine(name).cut_power();
  const Continent::Worst worst = cluster.watch_for(2min);
  EXPECT_EQ(worst.regions_on_a_node, 11);
  EXPECT_LT(worst.wait, 25s);
}

}  // namespace
}  // namespace kestrel::cluster
