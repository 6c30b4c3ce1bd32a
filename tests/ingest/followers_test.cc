// Followers in the simulated cluster. The oracle is the owner's own state, byte for byte.
#include <gtest/gtest.h>

#include "client/methods.h"
#include "ingest/owner/owners.h"
#include "ingest/same_state.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

// Owners are then late, but not yet so late that their regions are adopted.
constexpr Duration kLateJobs = 3200ms;

class Followers : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    cluster_.riders = {.kmh = 20, .vehicle = "taxi"};
    cluster_.drivers.tries_twice = cluster_.riders.tries_twice = true;
  }

  size_t below(size_t count) { return world_.random().below(count); }
  const map::Map& map() const { return cluster_.newest_map(); }
  Machine& other_than(const Machine& node) { return *cluster_.traffic[&node == cluster_.traffic[0] ? 1 : 0]; }

  static cluster::pb::Report report_of(Machine& node) {
    cluster::pb::Report report;
    SimulatedCluster::owners_on(node).add_to(report);
    return report;
  }
  std::shared_ptr<Tracker> tracker_on(Machine& node, uint32_t region) const {
    return SimulatedCluster::owners_on(node).tracker_of(map().id(), RegionId{region});
  }
  // The regions whose last seals that node made.
  std::vector<uint32_t> regions_of(const Machine& node) const {
    std::vector<uint32_t> regions;
    for (const RegionId region : map().regions()) {
      if (cluster_.newest()->seal(region).owner() == snapshot::owner_at(node.url())) regions.push_back(region.value);
    }
    return regions;
  }

  bool all_are_followed() {
    if (!cluster_.newest()) return false;
    size_t followed = 0;
    for (Machine* node : cluster_.traffic) {
      const std::vector<uint32_t> sealed = regions_of(other_than(*node));
      for (const cluster::pb::Report report = report_of(*node); const auto& one : report.followed()) {
        followed += one.map() == key_of_map(map().id()).value && one.has_lag_ms() && one.lag_ms() < 1000 &&
                    std::ranges::count(sealed, one.region()) != 0;
      }
    }
    return followed == map().regions().size();
  }
  bool settle() {
    world_.run_for(7s);
    return world_.run_until([this] { return all_are_followed(); }, 60s);
  }

  uint64_t copies() {
    uint64_t all = 0;
    for (Machine* node : cluster_.traffic) {
      for (const cluster::pb::Report report = report_of(*node); const auto& one : report.followed())
        all += one.copies();
    }
    return all;
  }

  // The owner's workers halt wherever they are, so that its state can be read as it will be when it is killed.
  // Those that pack the steps which it has already taken go on, or the follower could not be at the same step.
  void halt_and_compare(Machine& owner) {
    cluster_.jobs[&owner].delay = 1h;
    cluster_.jobs[&owner].starting_delay = -1h;
    world_.run_for(1500ms);
    for (const uint32_t region : regions_of(owner)) {
      const std::shared_ptr<Tracker> following = tracker_on(other_than(owner), region);
      ASSERT_NE(following, nullptr) << "region " << region;
      EXPECT_TRUE(have_same_state(*tracker_on(owner, region), *following)) << "region " << region;
    }
    cluster_.jobs[&owner].delay = cluster_.jobs[&owner].starting_delay = 0s;
  }

  void expect_all_to_be_copied_to(Machine& heir, const std::vector<uint32_t>& regions) {
    const auto has_all = [&] { return std::ranges::includes(regions_of(heir), regions); };
    ASSERT_TRUE(world_.run_until(has_all, 30s));
    world_.run_for(1s);
    for (const cluster::pb::Report report = report_of(heir); const auto& one : report.regions()) {
      if (one.map() != key_of_map(map().id()).value || std::ranges::count(regions, one.region()) == 0) continue;
      EXPECT_TRUE(one.is_copied()) << "region " << one.region();
    }
  }

  void set_override(v1::SetOverrideRequest request) {
    request.set_duration_s(10 + below(60));
    value_or_fail(cluster_.call(*cluster_.ingest[below(3)], client::kSetOverride, request));
  }

  void send_vendors_file() {
    v1::SetOverrideRequest request;
    request.set_name("acme");
    for (const SegmentId segment : map().of(Profile::kCar).segments()) {
      const std::span<const int64_t> nodes = map().point_nodes(map().segment(segment).road);
      *request.mutable_vendor()->mutable_speed_file() +=
          fmt::format("{},{},{}\n", nodes.front(), nodes.back(), 10 + below(20));
    }
    set_override(request);
  }

  void close_a_block() {
    v1::SetOverrideRequest request;
    request.set_name("works");
    request.set_close(true);
    request.mutable_roads()->add_ways(
        map().road(map().segment(SimulatedCluster::street(below(15), map())).road).osm_way);
    set_override(request);
  }

  void change_anything() {
    switch (below(6)) {
      case 0:
        return send_vendors_file();
      case 1:
        return close_a_block();
      case 2: {
        const Duration step = world_.between(-10min, 10min);
        for (Machine* machine : cluster_.ingest) machine->step_calendar(step);
        return;
      }
      case 3:
        cluster_.riders.sending = !cluster_.riders.sending;
        return;
      default:
        cluster_.drivers.kmh = std::array{0.0, 3.0, 12.0, 36.0}[below(4)];
    }
  }

  void switch_maps() {
    const map::Map& to = &map() == &SimulatedCluster::map() ? SimulatedCluster::next_map() : SimulatedCluster::map();
    snapshot::pb::OrderMapRequest order;
    order.set_stage(to.id());
    cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, order);
    world_.run_for(7s);
    order.set_switch_to(to.id());
    value_or_fail(cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, order));
    cluster_.place_both_maps(true);
    ASSERT_TRUE(world_.run_until([&] { return &map() == &to; }, 60s));
    cluster_.place_both_maps(false);
  }

  const SimulatedCluster::AllProfiles all_profiles_;
  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
};

TEST_P(Followers, HaveTheStateOfAnOwnerThatIsKilledAtAnyStep) {
  cluster_.assign(cluster_.traffic);
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    if (round == 3) switch_maps();
    ASSERT_TRUE(settle());
    const uint64_t copied = copies();
    for (int change = 0; change < 5; ++change) {
      change_anything();
      world_.run_for(world_.between(0s, 15s));
    }
    Machine& owner = *cluster_.traffic[below(2)];
    const std::vector<uint32_t> regions = regions_of(owner);
    ASSERT_FALSE(regions.empty());
    halt_and_compare(owner);
    EXPECT_EQ(copies(), copied) << "a follower has lost track";

    // Half of the time its whole zone goes, with an ingest node that may be the leader.
    std::vector lost{&owner};
    if (below(2) == 0) lost.push_back(cluster_.ingest[below(3)]);
    for (Machine* machine : lost) machine->cut_power();
    expect_all_to_be_copied_to(other_than(owner), regions);
    for (Machine* machine : lost) machine->start();
    expect_all_to_be_copied_to(owner, regions);
  }
}

TEST_P(Followers, ArePlacedAndPromotedByTheLeader) {
  world_.run_for(60s);
  ASSERT_TRUE(settle());
  Machine& owner = *cluster_.traffic[regions_of(*cluster_.traffic[0]).empty() ? 1 : 0];
  const std::vector<uint32_t> regions = regions_of(owner);
  std::vector lost{&owner};
  if (GetParam() % 2 == 0) lost.push_back(&cluster_.publisher());
  for (Machine* machine : lost) machine->cut_power();
  expect_all_to_be_copied_to(other_than(owner), regions);
}

TEST_P(Followers, GiveTheirStateToAnOwnerThatRestartsBeforeItIsMissed) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& owner = *cluster_.traffic[0];
  const std::vector<uint32_t> regions = regions_of(owner);
  world_.run_for(world_.between(0s, 5s));
  owner.kill();
  owner.start();
  world_.run_for(12s);
  expect_all_to_be_copied_to(owner, regions);
}

TEST_P(Followers, KeepTheirStateUntilTheirNewCopyHasArrived) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& owner = *cluster_.traffic[0];
  Machine& heir = other_than(owner);
  const uint32_t region = regions_of(owner).front();
  cluster_.jobs[&heir].following_delay = 100ms;
  owner.kill();
  owner.start();
  // The owner is lost again at the very moment when its follower makes room for the copy.
  ASSERT_TRUE(world_.run_until([&] { return tracker_on(heir, region) == nullptr; }, 60s));
  world_.network().cut(heir, owner);
  owner.cut_power();
  expect_all_to_be_copied_to(heir, {region});
}

TEST_P(Followers, AreNotNeededForAPlannedMoveToCopyTheState) {
  cluster_.assign({cluster_.traffic[0]});
  world_.run_for(30s);
  for (Machine* to : {cluster_.traffic[1], cluster_.traffic[0]}) {
    world_.run_for(30s + world_.between(0s, 5s));
    const std::vector<uint32_t> regions = regions_of(other_than(*to));
    ASSERT_EQ(regions.size(), map().regions().size());
    cluster_.assign({to});
    expect_all_to_be_copied_to(*to, regions);
  }
}

TEST_P(Followers, ThatHaveDivergedCopyAgain) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& owner = *cluster_.traffic[0];
  const uint32_t region = regions_of(owner).front();
  const uint64_t copied = copies();
  const size_t segments = map().region(RegionId{region}).segments.size();
  tracker_on(other_than(owner), region)->expect({.roads = std::vector(segments, history::Going{.pace = 3})});
  world_.run_for(15s);
  EXPECT_EQ(copies(), copied + 1);
  halt_and_compare(owner);
}

TEST_P(Followers, ThatFallBehindHoldUpNoOwnerAndCopyAgain) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& owner = *cluster_.traffic[0];
  const uint64_t copied = copies();
  const Instant cut = world_.now();
  world_.network().block_calls(other_than(owner), owner);
  world_.run_for(70s);
  world_.network().mend_all();
  world_.run_for(15s);
  ASSERT_TRUE(settle());
  EXPECT_LT(cluster_.longest_wait(cut), 7s);
  EXPECT_EQ(copies(), copied + regions_of(owner).size());
  halt_and_compare(owner);
}

TEST_P(Followers, StandStillWhileTheirNodesOwnersAreLateAndComeBackAfterwards) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& late = *cluster_.traffic[0];
  cluster_.jobs[&late].live_delay = kLateJobs;
  world_.run_for(10s);
  const uint64_t copied = copies();
  cluster_.jobs[&late].paces.clear();
  world_.run_for(GetParam() % 2 == 0 ? 10s : 80s);
  EXPECT_EQ(cluster_.jobs[&late].paces, std::set{Workers::Pace::kLive});
  EXPECT_EQ(copies(), copied);

  cluster_.jobs[&late].live_delay = 0s;
  world_.run_for(15s);
  ASSERT_TRUE(settle());
  halt_and_compare(other_than(late));
}

TEST_P(Followers, GetNoCopyFromANodeWhoseOwnersAreLate) {
  Machine& late = *cluster_.traffic[0];
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  cluster_.jobs[&late].live_delay = kLateJobs;
  world_.run_for(10s);
  // Its followers miss more steps than the owners keep.
  world_.network().block_calls(other_than(late), late);
  world_.run_for(60s);
  const uint64_t copied = copies();
  world_.network().mend_all();
  world_.run_for(40s);
  cluster_.jobs[&late].live_delay = 0s;
  world_.run_for(15s);
  EXPECT_EQ(copies(), copied);
  ASSERT_TRUE(settle());
}

TEST_P(Followers, ThatHaveStoodStillGiveRightSpeedsSoonAfterTheirPromotion) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& late = *cluster_.traffic[0];
  cluster_.jobs[&late].live_delay = kLateJobs;
  cluster_.drivers.kmh = 12;
  cluster_.riders.sending = false;
  world_.run_for(std::array{15s, 45s, 200s}[GetParam() % 3]);
  other_than(late).cut_power();
  cluster_.jobs[&late].live_delay = 0s;
  const auto owns_all = [&] { return regions_of(late).size() == map().regions().size(); };
  ASSERT_TRUE(world_.run_until(owns_all, timers::kRecoveredWithin));
  const Instant taken_over = world_.now();
  world_.run_for(4min);
  EXPECT_LT(cluster_.longest_wait(taken_over), 7s);
  for (size_t block = 2; block < 13; ++block)
    EXPECT_NEAR(cluster_.speed(SimulatedCluster::street(block)).kmh(), 12, 3) << "block " << block;
}

TEST_P(Followers, ThatAreFarBehindTakeANewCopyWhenTheirRegionMovesToThem) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& heir = *cluster_.traffic[0];
  const uint32_t region = regions_of(other_than(heir)).front();
  cluster_.jobs[&heir].live_delay = kLateJobs;
  world_.run_for(22s);
  const std::shared_ptr<Tracker> behind = tracker_on(heir, region);
  ASSERT_NE(behind, nullptr);
  // It cannot make that up while a request waits.
  cluster_.jobs[&heir].delay = 500ms;
  cluster_.assign({&heir});
  const auto has_started = [&] {
    const auto is_copied = [&](const auto& one) { return one.region() == region && one.is_copied(); };
    return std::ranges::any_of(report_of(heir).regions(), is_copied) && tracker_on(heir, region) != nullptr;
  };
  ASSERT_TRUE(world_.run_until(has_started, 30s));
  EXPECT_FALSE(tracker_on(heir, region) == behind);
}

TEST_P(Followers, TakeNoCopyWhileTheirNodeTakesOverRegions) {
  cluster_.assign({cluster_.traffic[0]});
  world_.run_for(30s);
  Machine& starting = *cluster_.traffic[1];
  cluster_.jobs[&starting].starting_delay = 1s;
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(world_.run_until([&] { return copies() > 0; }, 30s));
  const cluster::pb::Report report = report_of(starting);
  EXPECT_EQ(std::ranges::count(report.regions(), true, &cluster::pb::RegionReport::has_age_ms),
            map().regions().size() / 2);
  cluster_.jobs[&starting].starting_delay = 0s;
  world_.run_for(20s);
  EXPECT_TRUE(settle());
}

TEST_P(Followers, AreCopiedEvenIfTheirNodesOwnersNeverStart) {
  cluster_.assign({cluster_.traffic[0]});
  world_.run_for(30s);
  cluster_.jobs[cluster_.traffic[1]].starting_delay = 1h;
  cluster_.assign(cluster_.traffic);
  EXPECT_TRUE(world_.run_until([&] { return copies() > 0; }, 30s));
}

TEST_P(Followers, ThatLackCoresTakeNoneFromOwnersAndAskForNoMoreCopies) {
  Machine& starved = *cluster_.traffic[1];
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  world_.network().block_calls(starved, other_than(starved));
  world_.run_for(50s);
  const uint64_t copied = copies();
  cluster_.jobs[&starved] = {.following_delay = 4s};
  world_.network().mend_all();
  world_.run_for(35s);
  EXPECT_EQ(cluster_.jobs[&starved].paces, (std::set{Workers::Pace::kLive, Workers::Pace::kFollowing}));
  EXPECT_GT(copies(), copied);
  EXPECT_LE(copies(), copied + 2);
  cluster_.jobs[&starved].following_delay = 0s;
  EXPECT_TRUE(settle());
}

TEST_P(Followers, GetNoCopyFromANodeWhoseOwnFollowersLackCores) {
  Machine& crowded = *cluster_.traffic[0];
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  world_.network().block_calls(other_than(crowded), crowded);
  world_.run_for(50s);
  cluster_.jobs[&crowded].following_delay = 6s;
  world_.run_for(12s);
  const uint64_t copied = copies();
  world_.network().mend_all();
  // Otherwise a copy would be too slow to count.
  cluster_.jobs[&crowded].following_delay = 0s;
  world_.run_for(15s);
  EXPECT_EQ(copies(), copied);
  EXPECT_TRUE(settle());
}

TEST_P(Followers, ArePromotedWithoutWaitingForThreadsThatYield) {
  cluster_.assign(cluster_.traffic);
  ASSERT_TRUE(settle());
  Machine& heir = *cluster_.traffic[0];
  const std::vector<uint32_t> regions = regions_of(other_than(heir));
  cluster_.jobs[&heir].following_delay = 1h;
  world_.run_for(world_.between(1s, 5s));
  const Instant lost = world_.now();
  other_than(heir).cut_power();
  cluster_.assign({&heir});
  expect_all_to_be_copied_to(heir, regions);
  EXPECT_LT(cluster_.longest_wait(lost), timers::kLostOwnersProbesInSnapshotWithin);
}

TEST_P(Followers, AMoveWaitsForTheCopyOfAnOwnerThatIsBusy) {
  Machine& heir = *cluster_.traffic[1];
  cluster_.assign({cluster_.traffic[0]});
  world_.run_for(30s);
  const std::vector<uint32_t> regions = regions_of(other_than(heir));
  heir.kill();
  cluster_.jobs[&other_than(heir)].live_delay = 6s;
  heir.start();
  cluster_.assign({&heir});
  world_.run_for(20s);
  expect_all_to_be_copied_to(heir, regions);
}

TEST_P(Followers, AnOwnerMakesNoCopyThatNobodyWaitsForAnyMore) {
  Machine& owner = *cluster_.traffic[0];
  other_than(owner).kill();
  cluster_.assign({&owner});
  world_.run_for(30s);
  const std::shared_ptr<Tracker> tracker = tracker_on(owner, 0);
  ASSERT_NE(tracker, nullptr);
  // A tracker records its steps only once it has been copied.
  const auto has_been_copied = [&] {
    tracker->expect({});
    return !tracker->take_recorded().empty();
  };
  pb::FollowRequest request;
  request.set_map(map().id());
  request.set_state_format(state_format_for({}));
  request.set_to_own(true);
  cluster_.jobs[&owner].delay = 2s;
  for (int call = 0; call < 40; ++call) {
    net::call(*cluster_.query, owner.url(), kFollow, request, 1500ms, [](const Result<pb::FollowReply>&) {});
    world_.run_for(500ms);
  }
  world_.run_for(2s);
  cluster_.jobs[&owner].delay = 0s;
  world_.run_for(10s);
  EXPECT_FALSE(has_been_copied());
  EXPECT_TRUE(cluster_.call(owner, kFollow, request));
  EXPECT_TRUE(has_been_copied());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Followers, testing::ValuesIn(simulation::seeds(3)));

}  // namespace
}  // namespace kestrel::ingest
