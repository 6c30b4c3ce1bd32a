// The leader of a large cluster rests between rounds, but keeps nothing waiting for that. All times are simulated.
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "client/methods.h"
#include "cluster/methods.h"
#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

// What is left of an override's promise for its snapshot to be committed and heard of.
constexpr Duration kCommitted = timers::kOverrideShowsWithin - timers::kSpreadAllowance + 1s;

class Rest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { calm_down(); }

  // Ends at any point of a rest.
  void calm_down() {
    world_.run_for(1min + world_.between(0s, 15s));
    ASSERT_EQ(cluster_.newest()->rest(), timers::kLongestRest);
  }
  bool comes_within(Duration limit, const std::function<bool()>& holds) {
    for (const Instant end = world_.now() + limit; !holds() && world_.now() < end;) world_.run_for(50ms);
    return holds();
  }
  size_t snapshots_in(Duration time) {
    const size_t before = cluster_.history.snapshots();
    world_.run_for(time);
    return cluster_.history.snapshots() - before;
  }
  bool has_speed(double kmh) { return cluster_.speed(SimulatedCluster::street(3)).kmh() == kmh; }
  void set_override(double kmh, Duration duration, Duration delay = 0s) {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name("works");
    request.set_duration_s(to_ms(duration) / 1000);
    if (delay > 0s) request.set_start_unix_ms(cluster_.ingest[0]->unix_ms() + to_ms(delay));
    kmh == 0 ? request.set_close(true) : request.set_speed_kmh(kmh);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
    value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, request));
  }

  SimulatedCluster::Continent continent_;
  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
};

TEST_P(Rest, ACalmClusterKeepsItsLeaderAndOwnersAtAThirdOfTheSnapshots) {
  const uint64_t term = cluster_.newest()->manifest.term();
  const Instant start = world_.now();
  EXPECT_NEAR(snapshots_in(5min), 20, 1);
  EXPECT_EQ(cluster_.newest()->manifest.term(), term);
  EXPECT_LT(to_seconds(cluster_.longest_wait(start)), 16);
  EXPECT_EQ(cluster_.regions_sealed_by(*cluster_.traffic[0]) + cluster_.regions_sealed_by(*cluster_.traffic[1]),
            SimulatedCluster::map().regions().size());
  EXPECT_EQ(cluster_.degraded_reason(), "");
}

TEST_P(Rest, EveryChangeOfAnOverrideComesAsSoonAsWithNoRest) {
  for (const double kmh : {5, 0, 7, 9}) {
    set_override(kmh, 1h);
    EXPECT_TRUE(comes_within(kCommitted, [&] { return has_speed(kmh); })) << kmh;
    world_.run_for(world_.between(0s, 15s));
  }
  v1::RemoveOverrideRequest removal;
  removal.set_name("works");
  value_or_fail(cluster_.call(*cluster_.ingest[1], client::kRemoveOverride, removal));
  EXPECT_TRUE(comes_within(kCommitted, [&] { return !has_speed(9); }));
}

TEST_P(Rest, SoDoItsStartAndItsEndAndItRestsBetweenThem) {
  const Duration delay = world_.between(30s, 45s);
  const Instant start = world_.now() + delay;
  set_override(5, 68s, delay);
  EXPECT_TRUE(comes_within(start + kCommitted - world_.now(), [&] { return has_speed(5); }));
  EXPECT_LE(snapshots_in(45s), 3);
  EXPECT_TRUE(comes_within(start + 68s + kCommitted - world_.now(), [&] { return !has_speed(5); }));
}

TEST_P(Rest, ALostOwnerEndsIt) {
  Machine& lost = *cluster_.traffic[0];
  ASSERT_GT(cluster_.regions_sealed_by(lost), 0);
  lost.kill();
  EXPECT_TRUE(
      comes_within(timers::kLostOwnersProbesInSnapshotWithin, [&] { return cluster_.regions_sealed_by(lost) == 0; }));
  EXPECT_GE(snapshots_in(20s), 3);
  calm_down();
}

TEST_P(Rest, SlowSealsComeInAnExtraSnapshotAndStuckOnesEndIt) {
  Machine& slow = *cluster_.traffic[0];
  cluster_.jobs[&slow].delay = 2s;
  calm_down();
  const Instant start = world_.now();
  EXPECT_NEAR(snapshots_in(150s), 20, 2);
  EXPECT_LT(cluster_.longest_wait(start),
            timers::kMaxSnapshotPeriod + timers::seal_patience(timers::kMaxSnapshotPeriod));
  cluster_.jobs[&slow].delay = 1h;
  EXPECT_TRUE(comes_within(30s, [&] { return cluster_.newest()->rest() == 0s; }));
  EXPECT_TRUE(comes_within(30s, [&] { return cluster_.regions_sealed_by(slow) == 0; }));
}

TEST_P(Rest, ItGoesOnWhileOwnersLackCoresThoughRegionsChangeHandsButNotOnceTheyHang) {
  SimulatedCluster::Core core{.each_job = 400ms};
  Machine& left = *cluster_.traffic[0];
  cluster_.jobs[&left].core = &core;
  const Instant start = world_.now();
  cluster_.traffic[1]->kill();
  world_.run_for(90s);
  for (int period = 0; period < 8; ++period, world_.run_for(15s))
    EXPECT_EQ(cluster_.newest()->rest(), timers::kLongestRest) << period;
  cluster_.jobs[&left].delay = 1h;
  EXPECT_TRUE(comes_within(45s, [&] { return cluster_.newest()->rest() == 0s; }));
  world_.run_for(3min);
  EXPECT_LT(cluster_.longest_wait(start), timers::kProbeInSnapshotWithin);
}

// An extra snapshot lists the orders that have come since its round began, but its seals lack them.
TEST_P(Rest, AnOverrideThatAnExtraSnapshotListsStillEndsIt) {
  cluster_.jobs[cluster_.traffic[0]].delay = cluster_.jobs[cluster_.traffic[1]].delay = 2s;
  calm_down();
  // Counted from a regular snapshot, these fall after it, after its extra, and in the next round.
  for (const int step : {0, 1, 6, 12}) {
    const SnapshotId before = cluster_.newest()->id();
    ASSERT_TRUE(comes_within(20s, [&] { return cluster_.newest()->id() != before; }));
    world_.run_for(step * 1s);
    const Instant start = world_.now();
    set_override(5 + step, 1h);
    ASSERT_TRUE(comes_within(1min, [&] { return has_speed(5 + step); }));
    // The slow owners need two jobs.
    EXPECT_LE(to_ms(world_.now() - start), to_ms(kCommitted + 4s)) << step;
    world_.run_for(50s);
  }
}

TEST_P(Rest, ALostLeaderIsReplacedAtOnceAndTheNextDoesNotRestYet) {
  const uint64_t term = cluster_.newest()->manifest.term();
  cluster_.publisher().kill();
  EXPECT_TRUE(comes_within(5s, [&] { return cluster_.newest()->manifest.term() > term; }));
  EXPECT_GE(snapshots_in(20s), 3);
  calm_down();
}

TEST_P(Rest, ADrainIsSavedWithinAPeriod) {
  cluster::pb::DrainRequest request;
  request.set_node(cluster_.traffic[0]->url());
  value_or_fail(cluster_.call(cluster_.publisher(), cluster::kDrain, request));
  EXPECT_TRUE(comes_within(kCommitted, [&] { return cluster_.newest()->manifest.drained_size() == 1; }));
}

TEST_P(Rest, ALostFeedShowsInTimeAndItsReturnIsNotKeptWaiting) {
  world_.run_for(5min);
  cluster_.drivers.sending = false;
  EXPECT_TRUE(comes_within(timers::kLostFeedRaisesAlertWithin - timers::kSpreadAllowance - 20s,
                           [&] { return cluster_.newest()->famine().places > 0; }));
  EXPECT_NEAR(snapshots_in(1min), 12, 1);
}

TEST_P(Rest, TheLogSaysWhyOneEnds) {
  // The cluster puts the former logger back.
  const auto lines = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", lines));
  const SnapshotId before = cluster_.newest()->id();
  ASSERT_TRUE(comes_within(20s, [&] { return cluster_.newest()->id() != before; }));
  set_override(5, 1h);
  world_.run_for(10s);
  EXPECT_THAT(lines->last_formatted(), testing::Contains(testing::HasSubstr("comes early, as an order has come")));
}

// Seals then take longer than a round waits for them.
TEST_P(Rest, ItComesBackWhileAZoneIsLostAndTheOtherOwnersAreSlow) {
  std::vector<Machine*> voters;
  while (voters.size() < 3) voters.push_back(&cluster_.add_voting_query_node());
  calm_down();
  for (Machine* lost : {cluster_.ingest[GetParam() % 3], cluster_.traffic[0], voters[0]}) lost->pause();
  cluster_.jobs[cluster_.traffic[1]].delay = 2s;
  world_.run_for(1min);
  // Each period has an extra snapshot.
  EXPECT_NEAR(snapshots_in(5min), 40, 2);
  EXPECT_EQ(cluster_.degraded_reason(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rest, testing::Range<uint64_t>(1, 3));

TEST(RestInAnUpgrade, WaitsUntilEveryNodeKnowsOfRests) {
  const SimulatedCluster::Continent continent;
  SimulatedCluster cluster{1, 3, timers::kSnapshotPeriod, {}, 2};
  cluster.world.run_for(2min);
  EXPECT_GE(cluster.history.snapshots(), 23);
}

}  // namespace
}  // namespace kestrel::ingest
