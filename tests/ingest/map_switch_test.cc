// Switches between two maps. All times are simulated, and History checks every snapshot that any node hears of.
#include <gmock/gmock.h>

#include <set>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/archive/backup.h"
#include "snapshot/map_history.h"
#include "snapshot/methods.h"
#include "store/wire.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;
using snapshot::pb::OrderMapRequest;
using testing::HasSubstr;

constexpr double kJamKmh = 8;

OrderMapRequest stage_order() {
  OrderMapRequest request;
  request.set_stage(SimulatedCluster::next_map().id());
  return request;
}

OrderMapRequest switch_order() {
  OrderMapRequest request;
  request.set_switch_to(SimulatedCluster::next_map().id());
  return request;
}

OrderMapRequest rollback_order() {
  OrderMapRequest request;
  request.set_roll_back(true);
  return request;
}

class MapSwitch : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_NE(old_.regions().size(), new_.regions().size());
    world_.run_for(20s);
    order(stage_order());
    world_.run_for(10s + world_.between(0s, 5s));
  }

  void order(const OrderMapRequest& request) {
    value_or_fail(cluster_.call(*cluster_.ingest[world_.random().below(3)], snapshot::kOrderMap, request));
  }
  // On the way, no snapshot may be degraded.
  bool comes_to(const map::Map& map, Duration within = 25s) {
    cluster_.place_both_maps(true);
    const auto has_come = [&] {
      EXPECT_EQ(cluster_.degraded_reason(), "");
      return &cluster_.newest_map() == &map || HasFailure();
    };
    return world_.run_until(has_come, within);
  }
  std::vector<double> kmh_along_street() {
    std::vector<double> speeds;
    for (const size_t block : {2, 5, 7, 9, 12}) {
      speeds.push_back(cluster_.speed(SimulatedCluster::street(block, cluster_.newest_map())).kmh());
    }
    return speeds;
  }

  const map::Map& old_ = SimulatedCluster::map();
  const map::Map& new_ = SimulatedCluster::next_map();
  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
};

TEST_P(MapSwitch, ABatchWaitsNoLongerThanUsualThroughASwitchAndARollBack) {
  const Instant start = world_.now();
  order(switch_order());
  ASSERT_TRUE(comes_to(new_));
  world_.run_for(1min);
  order(rollback_order());
  ASSERT_TRUE(comes_to(old_));
  world_.run_for(20s);
  EXPECT_LT(to_seconds(cluster_.longest_wait(start)), 9);
  EXPECT_EQ(cluster_.degraded_reason(), "");
}

TEST_P(MapSwitch, AJamIsCarriedOverWhenNoProbeIsLeftToShowIt) {
  cluster_.drivers.kmh = kJamKmh;
  world_.run_for(1min);
  cluster_.drivers.sending = false;
  world_.run_for(6s);
  order(switch_order());
  ASSERT_TRUE(comes_to(new_));
  EXPECT_THAT(kmh_along_street(), testing::Each(testing::Lt(18)));
}

TEST_P(MapSwitch, AStandstillOutlastsARestartOfItsOwnersAndASwitch) {
  cluster_.drivers.kmh = 0;
  world_.run_for(2min);
  EXPECT_THAT(kmh_along_street(), testing::Each(testing::Lt(6)));
  for (Machine* owner : cluster_.traffic) {
    owner->kill();
    owner->start();
  }
  world_.run_for(20s);
  order(switch_order());
  ASSERT_TRUE(comes_to(new_));
  // Longer than any evidence stands, so the new owners must know these cars for the same ones.
  // Their speed falls in steps of two minutes, so this looks between two steps.
  world_.run_for(7min);
  EXPECT_THAT(kmh_along_street(), testing::Each(testing::Lt(3.5)));
}

// Cars that seem to have stopped later than those behind them look like a rank.
TEST_P(MapSwitch, AStandstillIsInheritedFromSealsOfDifferentTimes) {
  cluster_.drivers.kmh = 0;
  world_.run_for(2min);
  cluster_.unplaced = old_.region_of(SimulatedCluster::street(12));
  cluster_.assign(cluster_.traffic);
  world_.run_for(20s);
  order(switch_order());
  world_.run_for(10s);
  cluster_.place_both_maps(false);
  world_.run_for(10s);
  cluster_.unplaced = {};
  cluster_.place_both_maps(true);
  ASSERT_TRUE(world_.run_until([&] { return &cluster_.newest_map() == &new_; }, 1min));
  world_.run_for(90s);
  EXPECT_THAT(kmh_along_street(), testing::Each(testing::Lt(6)));
}

TEST_P(MapSwitch, BatchesPackedForTheOldMapCountUnderTheNewOne) {
  order(switch_order());
  cluster_.place_both_maps(false);
  world_.run_for(20s);
  // The new map's owners have started, so they inherit none of this.
  cluster_.drivers.kmh = kJamKmh;
  world_.run_for(1min);
  ASSERT_EQ(&cluster_.newest_map(), &old_);
  cluster_.drivers.sending = false;
  ASSERT_TRUE(comes_to(new_));
  EXPECT_THAT(kmh_along_street(), testing::Each(testing::Lt(18)));
}

TEST_P(MapSwitch, ProbesGoOnCountingAfterwards) {
  order(switch_order());
  ASSERT_TRUE(comes_to(new_));
  EXPECT_THAT(kmh_along_street(), testing::Each(testing::Gt(25)));
  cluster_.drivers.kmh = kJamKmh;
  world_.run_for(1min);
  EXPECT_THAT(kmh_along_street(), testing::Each(testing::Lt(18)));
}

TEST_P(MapSwitch, ARollBackCancelsASwitchThatNoSnapshotShowsYetAndCanBeRepeated) {
  order(switch_order());
  world_.run_for(100ms);
  order(rollback_order());
  EXPECT_FALSE(comes_to(new_, 1min));

  order(switch_order());
  ASSERT_TRUE(comes_to(new_));
  order(rollback_order());
  ASSERT_TRUE(comes_to(old_));
  order(rollback_order());
  EXPECT_FALSE(comes_to(new_, 1min));
}

TEST_P(MapSwitch, ASwitchToTheServedMapGivesARollBackNoWayToTheRejectedOne) {
  order(switch_order());
  ASSERT_TRUE(comes_to(new_));
  order(rollback_order());
  ASSERT_TRUE(comes_to(old_));
  OrderMapRequest request;
  request.set_stage(old_.id());
  order(request);
  world_.run_for(10s);
  request.set_switch_to(old_.id());
  order(request);
  order(request);
  order(rollback_order());
  EXPECT_FALSE(comes_to(new_, 1min));
}

TEST_P(MapSwitch, ProbesAreKeptForARegionOfTheNextMapThatHasYetToSeal) {
  cluster_.unplaced = RegionId{new_.regions().size() - 1};
  cluster_.assign(cluster_.traffic);
  order(switch_order());
  ASSERT_FALSE(comes_to(new_, 20s));
  store::pb::ReadRequest request;
  *request.add_cursors()->mutable_from() = cluster_.newest()->seal(RegionId{0}).coverage();
  const auto are_trimmed = [&] {
    return value_or_fail(cluster_.call(*cluster_.ingest[0], store::wire::kRead, request)).regions(0).skipped();
  };
  world_.run_for(80s);
  EXPECT_FALSE(are_trimmed());
  order(rollback_order());
  world_.run_for(20s);
  EXPECT_TRUE(are_trimmed());
}

class SlowStartInASwitch : public MapSwitch {
 protected:
  bool ends_if_owners_start_in(Duration time) {
    cluster_.assign(cluster_.traffic);
    world_.run_for(1min);
    for (const Machine* owner : cluster_.traffic) cluster_.jobs[owner].starting_delay = time;
    order(switch_order());
    return comes_to(new_, 2 * time + 30s);
  }
};

TEST_P(SlowStartInASwitch, OfUnderTwoMinutesLetsItEnd) { EXPECT_TRUE(ends_if_owners_start_in(100s)); }

TEST_P(SlowStartInASwitch, OfOverTwoMinutesLetsItEnd) {
  test::expect_known_bug("stress-slow-switch-never-ends", ends_if_owners_start_in(150s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowStartInASwitch, testing::ValuesIn(simulation::seeds(1)));

TEST_P(MapSwitch, AMapThatIsNotStagedIsRefused) {
  OrderMapRequest request;
  request.set_switch_to("0123456789abcdef");
  EXPECT_THAT(cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, request).error().message,
              HasSubstr("not staged"));
  request.set_stage("../../elsewhere");
  EXPECT_EQ(cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, request).error().code, Code::kInvalidArgument);
}

TEST_P(MapSwitch, AMajorityOfIngestNodesFinishesItAloneWhereverThePublisherDies) {
  order(switch_order());
  cluster_.place_both_maps(true);
  world_.run_for(world_.between(0s, 15s));
  const Instant start = world_.now();
  cluster_.publisher().cut_power();
  for (Machine* machine : cluster_.traffic) machine->kill();
  ASSERT_TRUE(comes_to(new_, 1min));
  world_.run_for(30s);
  EXPECT_LT(to_seconds(cluster_.longest_wait(start)), 25);
}

TEST_P(MapSwitch, OfAClosureAndASwitchThatWouldReopenItAtMostOnePasses) {
  OrderMapRequest staging, switching;
  staging.set_stage(SimulatedCluster::shorter_map().id());
  switching.set_switch_to(staging.stage());
  order(staging);
  world_.run_for(10s);
  v1::SetOverrideRequest closing;
  closing.set_name("works");
  closing.set_duration_s(3600);
  closing.set_close(true);
  closing.mutable_roads()->add_ways(old_.road(old_.segment(SimulatedCluster::street(14)).road).osm_way);
  v1::RemoveOverrideRequest removal;
  removal.set_name(closing.name());

  std::set<std::pair<bool, bool>> outcomes;
  for (Duration closure_is_later = -1500ms; closure_is_later <= 1500ms; closure_is_later += 100ms) {
    std::optional<bool> closed, switched;
    const auto send = [&](Duration after, size_t node, const auto& method, const auto& request, auto& passed) {
      cluster_.query->after(after, [&, node] {
        net::call(*cluster_.query, cluster_.ingest[node]->url(), method, request, 10s, [&](const auto& reply) {
          passed = reply.has_value();
          EXPECT_TRUE(reply || reply.error().code == Code::kFailedPrecondition) << reply.error().message;
        });
      });
    };
    send(2s + closure_is_later, 0, client::kSetOverride, closing, closed);
    send(2s, 1, snapshot::kOrderMap, switching, switched);
    ASSERT_TRUE(world_.run_until([&] { return closed && switched; }, 15s));
    ASSERT_FALSE(*closed && *switched);
    outcomes.emplace(*closed, *switched);
    world_.run_for(6s);
    EXPECT_EQ(snapshot::next_map(cluster_.newest()->manifest), *switched ? staging.stage() : "");
    ASSERT_EQ(cluster_.newest()->manifest.maps().order().proposals_size(), 0);
    if (*switched) order(rollback_order());
    value_or_fail(cluster_.call(*cluster_.ingest[0], client::kRemoveOverride, removal));
  }
  world_.run_for(6s);
  EXPECT_EQ(cluster_.newest()->manifest.maps().order().proposals_size(), 0);
  EXPECT_THAT(outcomes, testing::IsSupersetOf({std::pair{true, false}, std::pair{false, true}}));
}

TEST_P(MapSwitch, ItEndsUnderProbesThoughEverySealTakesLongerThanARound) {
  cluster_.assign(cluster_.traffic);
  order(switch_order());
  cluster_.place_both_maps(false);
  world_.run_for(20s);
  cluster_.jobs[cluster_.traffic[0]].delay = 2500ms;
  world_.run_for(20s);
  const Instant start = world_.now();
  ASSERT_TRUE(comes_to(new_, 45s));
  world_.run_for(20s);
  EXPECT_LT(to_seconds(cluster_.longest_wait(start)), 60);
}

// Each job of one owner takes 4 s, so its seals take over two rounds. The overrides come more often than that.
TEST_P(MapSwitch, ItEndsUnderAStreamOfOverridesThoughSealsAreSlowAndEachShowsInTimeAndForGood) {
  cluster_.assign(cluster_.traffic);
  order(switch_order());
  cluster_.place_both_maps(false);
  world_.run_for(20s);
  cluster_.jobs[cluster_.traffic[0]].live_delay = 4s;
  world_.run_for(20s);
  cluster_.place_both_maps(true);
  const auto kmh = [&](size_t block) {
    return cluster_.speed(SimulatedCluster::street(block, cluster_.newest_map())).kmh();
  };
  std::map<size_t, double> set;
  for (const Instant start = world_.now(); &cluster_.newest_map() != &new_;) {
    ASSERT_LT(world_.now() - start, 45s);
    const size_t block = 1 + world_.random().below(13);
    v1::SetOverrideRequest slowing;
    slowing.set_name(fmt::format("block-{}", block));
    slowing.set_duration_s(3600);
    slowing.set_speed_kmh(set[block] += 1);
    slowing.mutable_roads()->add_ways(old_.road(old_.segment(SimulatedCluster::street(block)).road).osm_way);
    value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, slowing));
    const Duration into_service = timers::kRenewalPeriod + timers::kLease;
    ASSERT_TRUE(world_.run_until([&] { return std::abs(kmh(block) - set[block]) < 0.3; }, 10s - into_service));
  }
  for (const auto& [block, wanted] : set) EXPECT_NEAR(kmh(block), wanted, 0.3) << block;
}

TEST_P(MapSwitch, WhileItWaitsTheServedMapMakesNoMoreCheckpointsThanUsualAndAllAtOnce) {
  cluster_.assign(cluster_.traffic);
  world_.run_for(30s);
  order(switch_order());
  cluster_.place_both_maps(false);
  ASSERT_TRUE(world_.run_until([&] { return !snapshot::next_map(cluster_.newest()->manifest).empty(); }, 10s));
  std::set<int64_t> checked;
  for (int look = 0; look < 60; ++look, world_.run_for(1s)) {
    const auto& seals = cluster_.newest()->manifest.seals();
    checked.insert(seals[0].checkpoint().made_stamp_ms());
    for (const snapshot::pb::Seal& seal : seals)
      ASSERT_NEAR(seal.checkpoint().made_stamp_ms(), seals[0].checkpoint().made_stamp_ms(), 2000);
  }
  EXPECT_LE(checked.size(), 4);
}

TEST_P(MapSwitch, AnOverrideShowsInTimeThoughARoundWaitsForTheNextMap) {
  cluster_.assign(cluster_.traffic);
  order(switch_order());
  cluster_.place_both_maps(false);
  world_.run_for(20s);
  ASSERT_TRUE(world_.run_until([&, last = cluster_.newest()] { return cluster_.newest() != last; }, 10s));
  v1::SetOverrideRequest slowing;
  slowing.set_name("works");
  slowing.set_duration_s(3600);
  slowing.set_speed_kmh(kJamKmh);
  slowing.mutable_roads()->add_ways(old_.road(old_.segment(SimulatedCluster::street(2)).road).osm_way);
  value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, slowing));
  for (const Machine* owner : cluster_.traffic) cluster_.jobs[owner].delay = 2500ms;
  cluster_.place_both_maps(true);
  const auto shows = [&] { return kmh_along_street().front() < 2 * kJamKmh; };
  const Duration into_service = timers::kRenewalPeriod + timers::kLease;
  EXPECT_TRUE(world_.run_until(shows, 10s - into_service));
}

class LongestPeriod : public testing::TestWithParam<uint64_t> {};

TEST_P(LongestPeriod, ASwitchThatWaitsForASlowOwnerUnseatsNoLeader) {
  SimulatedCluster cluster{GetParam(), 3, timers::kMaxSnapshotPeriod};
  cluster.assign(cluster.traffic);
  for (const OrderMapRequest& order : {stage_order(), switch_order()}) {
    cluster.world.run_for(40s);
    value_or_fail(cluster.call(*cluster.ingest[0], snapshot::kOrderMap, order));
  }
  cluster.place_both_maps(false);
  cluster.world.run_for(1min);
  const uint64_t term = cluster.newest()->manifest.term();
  cluster.jobs[cluster.traffic[0]].delay = 8s;
  cluster.place_both_maps(true);
  EXPECT_TRUE(cluster.world.run_until([&] { return &cluster.newest_map() == &SimulatedCluster::next_map(); }, 3min));
  EXPECT_EQ(cluster.newest()->manifest.term(), term);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongestPeriod, testing::ValuesIn(simulation::seeds(2)));

TEST_P(MapSwitch, TheNextMapMakesNoMoreCheckpointsThanUsual) {
  order(switch_order());
  cluster_.place_both_maps(false);
  world_.run_for(40s);
  ASSERT_TRUE(comes_to(new_));
  EXPECT_TRUE(std::ranges::any_of(cluster_.newest()->manifest.seals(), [](const snapshot::pb::Seal& seal) {
    return seal.checkpoint().made_stamp_ms() < seal.made_unix_ms();
  }));
}

// One region of the next map stops sealing just as the switch is due.
class PausedSwitch : public MapSwitch {
 protected:
  void SetUp() override {
    MapSwitch::SetUp();
    cluster_.assign(cluster_.traffic);
    order(switch_order());
    cluster_.place_both_maps(false);
    world_.run_for(30s);
    cluster_.unplaced = RegionId{new_.regions().size() - 1};
    cluster_.assign(cluster_.traffic);
    world_.run_for(5s);
    cluster_.place_both_maps(true);
    snapshot::SnapshotPtr last = cluster_.newest();
    const auto is_repeated = [&] {
      const snapshot::SnapshotPtr before = std::exchange(last, cluster_.newest());
      return before->id() != last->id() &&
             before->seal(RegionId{0}).made_unix_ms() == last->seal(RegionId{0}).made_unix_ms();
    };
    ASSERT_TRUE(world_.run_until(is_repeated, 20s));
  }
};

TEST_P(PausedSwitch, HoldsUpNoBatchForLong) {
  const Instant start = world_.now();
  ASSERT_FALSE(comes_to(new_, 2min));
  EXPECT_LT(to_seconds(cluster_.longest_wait(start)), 45);
}

TEST_P(PausedSwitch, HoldsUpNoClosure) {
  v1::SetOverrideRequest closing;
  closing.set_name("works");
  closing.set_duration_s(3600);
  closing.set_close(true);
  closing.mutable_roads()->add_ways(old_.road(old_.segment(SimulatedCluster::street(7)).road).osm_way);
  value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, closing));
  EXPECT_TRUE(world_.run_until([&] { return cluster_.speed(SimulatedCluster::street(7)).is_closed(); }, 10s));
}

TEST_P(PausedSwitch, HoldsUpNoBackup) { value_or_fail(cluster_.call(*cluster_.ingest[0], snapshot::kTakeBackup, {})); }

INSTANTIATE_TEST_SUITE_P(Seeds, PausedSwitch, testing::ValuesIn(simulation::seeds(3)));

class PowerCutInASwitch : public MapSwitch {
 protected:
  void begin_switch() {
    order(switch_order());
    cluster_.place_both_maps(false);
    world_.run_for(15s);
  }
  size_t at_work() const {
    return SimulatedCluster::regions_owned_by(*cluster_.traffic[0]) +
           SimulatedCluster::regions_owned_by(*cluster_.traffic[1]);
  }
  size_t regions_of_both() const { return old_.regions().size() + new_.regions().size(); }
  void expect_served_map_first_after_a_cut() {
    ASSERT_EQ(at_work(), regions_of_both());
    std::vector<Machine*> machines = cluster_.ingest;
    machines.insert(machines.end(), {cluster_.traffic[0], cluster_.traffic[1], cluster_.query});
    for (Machine* machine : machines) machine->cut_power();
    for (const Machine* owner : cluster_.traffic) cluster_.jobs[owner].delay = 500ms;
    for (Machine* machine : machines) machine->start();
    ASSERT_TRUE(world_.run_until([&] { return cluster_.degraded_reason().empty(); }, 20s));
    EXPECT_EQ(at_work(), old_.regions().size());
    EXPECT_TRUE(comes_to(new_));
  }
};

TEST_P(PowerCutInASwitch, HasTheNextMapWaitUntilTheServedOneIsFresh) {
  cluster_.assign(cluster_.traffic);
  world_.run_for(30s);
  begin_switch();
  expect_served_map_first_after_a_cut();
}

TEST_P(PowerCutInASwitch, ThatHasJustMovedRegionsHasTheNextMapWaitToo) {
  begin_switch();
  // A former owner stays for 9.5 s after its last answer.
  world_.run_until([&] { return at_work() <= regions_of_both(); }, 10s);
  expect_served_map_first_after_a_cut();
}

TEST_P(PowerCutInASwitch, OfTheLeaderAndTheOwnersAloneHasTheNextMapWaitToo) {
  cluster_.assign(cluster_.traffic);
  world_.run_for(30s);
  begin_switch();
  const std::vector<Machine*> machines{&cluster_.publisher(), cluster_.traffic[0], cluster_.traffic[1]};
  for (Machine* machine : machines) machine->cut_power();
  Machine* const follower = *std::ranges::find_if(cluster_.ingest, &Machine::is_up);
  follower->pause();
  world_.run_for(20s);
  const Instant mended = cluster_.query->now();
  for (const Machine* owner : cluster_.traffic) cluster_.jobs[owner].delay = 500ms;
  for (Machine* owner : cluster_.traffic) owner->start();
  follower->resume();
  const auto has_caught_up = [&](const snapshot::Freshness& region) { return region.complete_as_of > mended; };
  ASSERT_TRUE(world_.run_until([&] { return std::ranges::all_of(cluster_.newest()->freshness, has_caught_up); }, 20s));
  EXPECT_EQ(at_work(), old_.regions().size());
  EXPECT_TRUE(comes_to(new_));
}

TEST_P(MapSwitch, ItIsAWayOutOfAMapWhoseSealsHaveJustStopped) {
  cluster_.assign(cluster_.traffic);
  order(switch_order());
  ASSERT_TRUE(comes_to(new_));
  cluster_.unplaced = RegionId{new_.regions().size() - 1};
  ASSERT_FALSE(old_.regions().contains(cluster_.unplaced));
  cluster_.assign(cluster_.traffic);
  world_.run_for(15s);
  order(rollback_order());
  EXPECT_TRUE(comes_to(old_, 45s));
}

// The second ingest node is checking a switch to a map that lacks block 14.
class SlowMapOrder : public MapSwitch {
 protected:
  void begin_check(Duration takes) {
    OrderMapRequest staging;
    staging.set_stage(SimulatedCluster::shorter_map().id());
    order(staging);
    // The check of this one waits for a worker.
    value_or_fail(close(3));
    world_.run_for(10s);
    switching_.set_switch_to(staging.stage());
    switching_.set_version(value_or_fail(cluster_.call(checker_, client::kDrawVersion, {})).version());
    cluster_.jobs[&checker_].delay = takes;
    net::call(*cluster_.query, checker_.url(), snapshot::kOrderMap, switching_, 10min,
              [this](const auto& reply) { outcome_ = reply ? "given" : reply.error().message; });
    world_.run_for(2s);
    cluster_.jobs[&checker_].delay = 0s;
  }
  Result<v1::SetOverrideResponse> close(size_t block) {
    v1::SetOverrideRequest closing;
    closing.set_name(fmt::format("block-{}", block));
    closing.set_duration_s(3600);
    closing.set_close(true);
    closing.mutable_roads()->add_ways(old_.road(old_.segment(SimulatedCluster::street(block)).road).osm_way);
    return cluster_.call(*cluster_.ingest[0], client::kSetOverride, closing);
  }
  bool is_switching() const { return !snapshot::next_map(cluster_.newest()->manifest).empty(); }

  Machine& checker_ = *cluster_.ingest[1];
  OrderMapRequest switching_;
  std::string outcome_;
};

TEST_P(SlowMapOrder, WhoseNodeDiesHoldsUpNoClosureForLong) {
  begin_check(1min);
  checker_.kill();
  world_.run_for(20s);
  const auto refused = close(14);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("interrupted"));
  world_.run_for(160s);
  EXPECT_FALSE(is_switching());
  EXPECT_TRUE(close(14));
}

TEST_P(SlowMapOrder, ThatComesAfterItHasLapsedReopensNoRoad) {
  begin_check(4min);
  world_.run_for(3min);
  ASSERT_TRUE(close(14));
  EXPECT_FALSE(world_.run_until([&] { return is_switching(); }, 90s));
  EXPECT_THAT(outcome_, HasSubstr("may or may not"));
  EXPECT_FALSE(cluster_.call(checker_, snapshot::kOrderMap, switching_));
}

TEST_P(SlowMapOrder, ThatHasLapsedCanBeSentAgain) {
  begin_check(1min);
  checker_.kill();
  world_.run_for(3min);
  value_or_fail(cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, switching_));
  EXPECT_TRUE(world_.run_until([&] { return is_switching(); }, 15s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerCutInASwitch, testing::ValuesIn(simulation::seeds(4)));
INSTANTIATE_TEST_SUITE_P(Seeds, SlowMapOrder, testing::ValuesIn(simulation::seeds(2)));
INSTANTIATE_TEST_SUITE_P(Seeds, MapSwitch, testing::ValuesIn(simulation::seeds(4)));

}  // namespace
}  // namespace kestrel::ingest
