// Which nodes follow the owners. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"
#include "cluster/status_text.h"

namespace kestrel::cluster {
namespace {

using testing::HasSubstr;

constexpr int kRegionCount = 24;
constexpr uint32_t kRegionSegments = 4'000'000;
constexpr IdRange<RegionId> kEveryRegion{RegionId{0}, RegionId{kRegionCount}};

// Six traffic nodes in three zones, each with the memory for so many regions.
struct FollowedCluster : SimulatedCluster {
  explicit FollowedCluster(uint64_t regions_in_memory, uint64_t seed = 1, bool has_followers = true)
      : SimulatedCluster(seed, {.traffic = 6,
                                .query = 3,
                                .regions = kRegionCount,
                                .largest_metro = kRegionCount * kRegionSegments,
                                .largest_region = kRegionSegments,
                                .zones = "abc",
                                .owner_bytes = regions_in_memory * kRegionSegments * 100,
                                .has_followers = has_followers}) {
    world.run_for(40s);
  }

  std::string status() { return status_text(call("query-0", kStatus, {}).value(), kRegionCount); }
  ptrdiff_t followed() const {
    return std::ranges::count(view().layout().regions(), true, &pb::RegionPlacement::has_follower);
  }
  int owned_by(std::string_view name) const {
    int count = 0;
    for (const RegionId region : kEveryRegion) count += view().owner(region)->name() == name;
    return count;
  }
  void overload_first_node() {
    for (const RegionId region : view().regions_of("traffic-0")) conditions["traffic-0"].matching[region] = 1;
  }
  void set_copies(bool have_come) {
    for (int node = 0; node < 6; ++node) conditions[fmt::format("traffic-{}", node)].has_copies = have_come;
  }
  int most_on_a_node() const {
    std::map<const pb::Node*, int> counts;
    for (const RegionId region : kEveryRegion) {
      for (const pb::Node* node : {view().owner(region), view().follower(region)}) counts[node] += node != nullptr;
    }
    return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->second;
  }
};

TEST(FollowerPlacement, TheFollowersOfALostZoneBecomeItsRegionsOwners) {
  for (const uint64_t seed : simulation::seeds(3)) {
    FollowedCluster cluster{20, seed};
    EXPECT_THAT(cluster.status(), HasSubstr("24 of 24 regions have one\n"));
    // The leader goes with it.
    const std::string zone =
        std::ranges::find(cluster.view().nodes(), cluster.view().controller(), &pb::Node::url)->zone();
    std::vector<std::string> heirs;
    for (const RegionId region : kEveryRegion) {
      const pb::Node& owner = *cluster.view().owner(region);
      const pb::Node& follower = *cluster.view().follower(region);
      EXPECT_NE(owner.zone(), follower.zone());
      heirs.push_back(owner.zone() == zone ? follower.name() : owner.name());
    }
    for (const pb::Node& node : cluster.view().nodes()) {
      if (node.zone() == zone && node.role() != pb::QUERY) cluster.machine(node.name()).cut_power();
    }
    cluster.world.run_for(6s);
    for (const RegionId region : kEveryRegion) EXPECT_EQ(cluster.view().owner(region)->name(), heirs[region.value]);
    EXPECT_EQ(cluster.followed(), kRegionCount);
  }
}

TEST(FollowerPlacement, FollowersHaveOnlyTheMemoryThatOwnersLeave) {
  FollowedCluster cluster{7};
  EXPECT_EQ(cluster.followed(), 12);
  EXPECT_THAT(cluster.status(), HasSubstr("12 of 24 regions have one; each needs another traffic node"));
  for (const char* name : {"traffic-0", "traffic-3"}) cluster.machine(name).cut_power();
  cluster.world.run_for(5s);
  for (const RegionId region : kEveryRegion) EXPECT_NE(cluster.view().owner(region), nullptr);
  EXPECT_LE(cluster.most_on_a_node(), 7);
}

TEST(FollowerPlacement, ANodeOfAnotherBuildFollowsNoneAndIsFollowedByNone) {
  FollowedCluster cluster{20};
  cluster.conditions["traffic-0"].state_format = "another";
  cluster.world.run_for(3s);
  for (const RegionId region : kEveryRegion) {
    const pb::Node* follower = cluster.view().follower(region);
    EXPECT_EQ(follower == nullptr, cluster.view().owner(region)->name() == "traffic-0");
    EXPECT_TRUE(follower == nullptr || follower->name() != "traffic-0");
  }
}

TEST(FollowerPlacement, NodesThatAreToldToFollowNoneStillTakeOverAndShareRegions) {
  FollowedCluster cluster{20};
  for (int node = 0; node < 6; ++node) cluster.conditions[fmt::format("traffic-{}", node)].follows_none = true;
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.followed(), 0);
  EXPECT_THAT(cluster.status(), HasSubstr("0 of 24 regions have one; traffic nodes run with --no-followers"));
  cluster.machine("traffic-0").cut_power();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.owned_by("traffic-0"), 0);
  cluster.machine("traffic-0").start();
  cluster.world.run_for(60s);
  EXPECT_GE(cluster.owned_by("traffic-0"), 3);
}

TEST(FollowerPlacement, ARegionMovesOnlyOnceItsNextOwnerHasACopy) {
  FollowedCluster cluster{20};
  cluster.overload_first_node();
  cluster.set_copies(false);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.owned_by("traffic-0"), 4);
  cluster.set_copies(true);
  cluster.world.run_for(30s);
  EXPECT_LE(cluster.owned_by("traffic-0"), 2);
  EXPECT_EQ(cluster.followed(), kRegionCount);
}

TEST(FollowerPlacement, ACopyThatNeverComesOnlyDelaysAMove) {
  FollowedCluster cluster{20};
  cluster.overload_first_node();
  cluster.set_copies(false);
  cluster.world.run_for(70s);
  EXPECT_EQ(cluster.owned_by("traffic-0"), 3);
}

TEST(FollowerPlacement, AMoveDoesNotWaitForACopyFromANodeThatIsBehindInAnotherRegion) {
  FollowedCluster cluster{20};
  cluster.overload_first_node();
  cluster.conditions["traffic-0"].behind_in[cluster.view().regions_of("traffic-0").back()] = 20s;
  cluster.set_copies(false);
  cluster.world.run_for(30s);
  EXPECT_LE(cluster.owned_by("traffic-0"), 2);
}

TEST(FollowerPlacement, NorFromOneThatLacksTheCoresForItsFollowers) {
  FollowedCluster cluster{20};
  cluster.overload_first_node();
  cluster.set_copies(false);
  cluster.conditions["traffic-0"].has_copies = true;
  cluster.conditions["traffic-0"].follower_lag = 8s;
  cluster.world.run_for(30s);
  EXPECT_LE(cluster.owned_by("traffic-0"), 2);
}

TEST(FollowerPlacement, NorIfTheNextOwnerIsFarShortOfItsShare) {
  FollowedCluster cluster{20};
  cluster.machine("traffic-0").cut_power();
  cluster.world.run_for(30s);
  cluster.conditions["traffic-0"].has_copies = false;
  cluster.machine("traffic-0").start();
  cluster.world.run_for(10s);
  EXPECT_GE(cluster.owned_by("traffic-0"), 3);
}

struct ThreeZones : SimulatedCluster {
  ThreeZones(uint64_t regions_in_memory, uint64_t seed)
      : SimulatedCluster(seed, {.traffic = 3,
                                .query = 3,
                                .regions = kRegionCount,
                                .largest_metro = kRegionCount * kRegionSegments,
                                .largest_region = kRegionSegments,
                                .zones = "abc",
                                .owner_bytes = regions_in_memory * kRegionSegments * 100,
                                .ingest_bytes = 0,
                                .has_followers = true}) {
    world.run_for(40s);
  }

  std::vector<simulation::Machine*> zone(uint64_t index) const {
    std::vector<simulation::Machine*> inside;
    for (const char* role : {"ingest", "traffic", "query"})
      inside.push_back(&machine(fmt::format("{}-{}", role, index)));
    return inside;
  }
};

// The zone elects a leader of its own, whose term is the later, and whose one traffic node has room for only some.
TEST(CutOffZone, ItsLeaderMovesNoRegionWhenItIsBack) {
  for (const uint64_t seed : simulation::seeds(6)) {
    ThreeZones cluster{15, seed};
    const auto block = [&](bool is_both_ways) {
      const std::vector<simulation::Machine*> zone = cluster.zone(seed % 3);
      for (simulation::Machine* outside : cluster.machines()) {
        if (std::ranges::count(zone, outside) != 0) continue;
        for (simulation::Machine* inside : zone) {
          cluster.world.network().block_calls(*inside, *outside);
          if (is_both_ways) cluster.world.network().block_calls(*outside, *inside);
        }
      }
    };
    block(true);
    std::string& problem = cluster.conditions[fmt::format("ingest-{}", seed % 3)].problem = "it hears no majority";
    cluster.world.run_for(70s);
    const std::string witness = fmt::format("traffic-{}", (seed + 1) % 3);
    const ViewPtr before = cluster.view_of(witness);
    // Connections come back one by one, and the majority's may be first.
    cluster.world.network().mend_all();
    block(false);
    cluster.world.after(seed % 2 == 0 ? 300ms : 3s, [&] {
      cluster.world.network().mend_all();
      problem.clear();
    });
    const auto has_moved = [&] {
      const ViewPtr view = cluster.view_of(witness);
      int moved = 0;
      for (const RegionId region : kEveryRegion)
        moved += view->owner(region) == nullptr || view->owner(region)->name() != before->owner(region)->name();
      return moved > 1;
    };
    EXPECT_FALSE(cluster.world.run_until(has_moved, seed % 2 == 0 ? 2s : 4500ms)) << "seed " << seed;
    cluster.world.run_for(5s);
    for (const std::string name : {"traffic-0", "traffic-1", "traffic-2"})
      EXPECT_EQ(cluster.view_of(name)->controller(), before->controller()) << "seed " << seed;
  }
}

TEST(CutOffZone, AfterItsReturnTheNextLostNodesRegionsAreSharedOutAgain) {
  ThreeZones cluster{40, 1};
  cluster.machine("traffic-2").cut_power();
  cluster.world.run_for(30s);
  cluster.machine("traffic-2").start();
  cluster.world.run_for(4min);
  const uint64_t settled = cluster.view().layout_hash();
  EXPECT_FALSE(cluster.world.run_until([&] { return cluster.view().layout_hash() != settled; }, 1min));
  cluster.machine("traffic-0").cut_power();
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.view().find("traffic-0") == nullptr; }, 5s));
  EXPECT_LE(cluster.view().regions_of("traffic-1").size(), kRegionCount / 2 + 2);
}

TEST(OverloadedOwners, NoRegionMovesToANodeThatIsBehindUntilItHasCaughtUp) {
  FollowedCluster cluster{20};
  for (int node = 0; node < 6; ++node) cluster.conditions[fmt::format("traffic-{}", node)].behind = 10s;
  for (const RegionId region : cluster.view().regions_of("traffic-0"))
    cluster.conditions["traffic-0"].matching[region] = 1;
  const int owned = cluster.owned_by("traffic-0");
  EXPECT_FALSE(cluster.world.run_until([&] { return cluster.owned_by("traffic-0") != owned; }, 90s));
  cluster.conditions["traffic-1"].behind = 0s;
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.owned_by("traffic-0") < owned; }, 10s));
}

TEST(OverloadedOwners, ARegionWithABacklogStaysAndTheOthersMakeWay) {
  FollowedCluster cluster{20};
  const std::vector<RegionId> regions = cluster.view().regions_of("traffic-0");
  for (const RegionId region : regions) cluster.conditions["traffic-0"].matching[region] = 0.5;
  cluster.conditions["traffic-0"].matching[regions[0]] = 1;
  cluster.conditions["traffic-0"].behind_in[regions[0]] = 20s;
  // Its load is still that of the backlog when it has caught up.
  cluster.world.after(1s, [&] { cluster.conditions["traffic-0"].behind_in.clear(); });
  const auto has_moved = [&] { return cluster.view().owner(regions[0])->name() != "traffic-0"; };
  EXPECT_FALSE(cluster.world.run_until(has_moved, 30s));
  EXPECT_LE(cluster.owned_by("traffic-0"), 2);
}

TEST(OverloadedOwners, ARegionThatStandsStillMovesOnlyToANodeThatIsMuchLessBehind) {
  FollowedCluster cluster{20};
  for (int node = 0; node < 6; ++node) cluster.conditions[fmt::format("traffic-{}", node)].behind = 25s;
  cluster.conditions["traffic-0"].matcher_stuck = true;
  const int owned = cluster.owned_by("traffic-0");
  EXPECT_FALSE(cluster.world.run_until([&] { return cluster.owned_by("traffic-0") != owned; }, 20s));
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.owned_by("traffic-0") == 0; }, 10s));
}

TEST(OverloadedOwners, ALostNodesRegionsDoNotGoToFollowersThatHaveLongStoodStill) {
  FollowedCluster cluster{20};
  const std::string heir = cluster.view().follower(cluster.view().regions_of("traffic-0").front())->name();
  cluster.conditions[heir].behind = 20s;
  cluster.conditions[heir].follower_lag = 90s;
  cluster.world.run_for(2s);
  const int owned = cluster.owned_by(heir);
  cluster.machine("traffic-0").cut_power();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.owned_by("traffic-0"), 0);
  EXPECT_EQ(cluster.owned_by(heir), owned);
}

TEST(OverloadedOwners, AStoppingNodesRegionsGoToTheLightestIfTheirFollowersWouldCopyAgain) {
  FollowedCluster cluster{20};
  const std::string heir = cluster.view().follower(cluster.view().regions_of("traffic-0").front())->name();
  cluster.conditions[heir].follower_lag = 15s;
  cluster.conditions[heir].behind = 6s;
  cluster.world.run_for(2s);
  const int owned = cluster.owned_by(heir);
  cluster.conditions["traffic-0"].stopping = true;
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.owned_by("traffic-0") == 0; }, 5s));
  EXPECT_EQ(cluster.owned_by(heir), owned);
}

TEST(OverloadedOwners, SmallDifferencesAreEvenedOutOnlyOnBusyNodes) {
  for (const double busyness : {0.2, 0.8}) {
    FollowedCluster cluster{20};
    const double threads = cluster.view().owner(RegionId{0})->threads();
    for (const RegionId region : kEveryRegion) {
      const std::string& name = cluster.view().owner(region)->name();
      const bool is_extra = name == "traffic-0" && region == cluster.view().regions_of(name).front();
      const bool is_light = name == "traffic-0" && region == cluster.view().regions_of(name).back();
      const double share = is_extra ? 0.75 : is_light ? 0.03 : 0.25;
      for (auto& [node, conditions] : cluster.conditions) conditions.matching[region] = busyness * threads * share;
    }
    const int owned = cluster.owned_by("traffic-0");
    EXPECT_EQ(cluster.world.run_until([&] { return cluster.owned_by("traffic-0") != owned; }, 180s), busyness > 0.5);
  }
}

TEST(FollowerPlacement, ThereAreNoneBelowTheirFeatureLevel) { EXPECT_EQ(FollowedCluster(20, 1, false).followed(), 0); }

}  // namespace
}  // namespace kestrel::cluster
