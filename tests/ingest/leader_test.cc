// The leader as publisher and as judge of owners. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "ingest/simulated_cluster.h"
#include "store/wire.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;
using testing::ElementsAre;

class Leader : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { world_.run_for(20s + world_.between(0s, 5s)); }

  std::vector<Machine*> everyone() const {
    std::vector<Machine*> machines = cluster_.ingest;
    machines.insert(machines.end(), {cluster_.traffic[0], cluster_.traffic[1], cluster_.query});
    return machines;
  }
  void restart_everything(Duration calendar_step) {
    for (Machine* machine : everyone()) machine->cut_power();
    world_.run_for(30s);
    for (Machine* machine : everyone()) machine->step_calendar(calendar_step);
    for (Machine* machine : everyone()) machine->start();
  }
  bool is_replaced(const Machine& old, Duration within) {
    return world_.run_until([&] { return &cluster_.publisher() != &old; }, within);
  }
  bool next_snapshot_comes() {
    const size_t snapshots = cluster_.history.snapshots();
    return world_.run_until([&] { return cluster_.history.snapshots() > snapshots; }, 10s);
  }
  Duration age() const { return cluster_.query->now() - cluster_.newest()->as_of().value(); }
  cluster::pb::Status status() { return value_or_fail(cluster_.call(*cluster_.traffic[0], cluster::kStatus, {})); }
  size_t regions() const { return SimulatedCluster::map().regions().size(); }

  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
};

TEST_P(Leader, OneNodePlacesAndPublishesAndIsReplacedWithinThreeSeconds) {
  for (int takeover = 0; takeover < 3; ++takeover) {
    Machine& old = cluster_.publisher();
    const uint64_t term = cluster_.newest()->manifest.term();
    EXPECT_THAT(cluster_.leaders(), ElementsAre(&old));
    EXPECT_EQ(status().controller(), old.url());
    takeover == 1 ? old.pause() : old.cut_power();
    const Instant lost = world_.now();
    EXPECT_TRUE(is_replaced(old, 3s)) << takeover;
    const auto follows_another = [&] { return SimulatedCluster::leader_of(*cluster_.traffic[0]) != old.url(); };
    EXPECT_TRUE(world_.run_until(follows_another, lost + 3s - world_.now())) << takeover;
    EXPECT_GT(cluster_.newest()->manifest.term(), term);
    takeover == 1 ? old.resume() : old.start();
    world_.run_for(world_.between(15s, 20s));
  }
}

// History checks that no snapshot has a lower term than one before it.
TEST_P(Leader, OneThatWakesInTheMiddleOfARoundCommitsNothingMore) {
  for (const Machine* owner : cluster_.traffic) cluster_.jobs[owner].delay = 300ms;
  world_.run_for(10s);
  ASSERT_TRUE(next_snapshot_comes());
  Machine& old = cluster_.publisher();
  world_.run_for(world_.between(4s, 4900ms));
  old.pause();
  ASSERT_TRUE(is_replaced(old, 10s));
  old.resume();
  EXPECT_FALSE(world_.run_until([&] { return &cluster_.publisher() == &old; }, 20s));
  EXPECT_THAT(cluster_.leaders(), ElementsAre(&cluster_.publisher()));
}

TEST_P(Leader, OneThatCanCallButCannotBeCalledIsReplacedAndAgesStayLow) {
  Machine& old = cluster_.publisher();
  for (const Machine* other : everyone()) {
    if (other != &old) world_.network().block_calls(*other, old);
  }
  EXPECT_TRUE(is_replaced(old, 15s));
  EXPECT_FALSE(world_.run_until([&] { return age() > 15s; }, 2min));
}

TEST_P(Leader, OneThatCanBeCalledButCannotCallIsReplaced) {
  cluster_.drivers.tries_twice = true;
  Machine& old = cluster_.publisher();
  for (const Machine* other : everyone()) world_.network().block_calls(old, *other);
  EXPECT_TRUE(is_replaced(old, 15s));
  world_.run_for(20s);
  EXPECT_FALSE(world_.run_until([&] { return age() > 15s; }, 1min));
}

TEST_P(Leader, TermsGoOnRisingThroughAPowerCutThatSetsEveryClockBack) {
  const uint64_t term = cluster_.newest()->manifest.term();
  restart_everything(-30min);
  EXPECT_TRUE(world_.run_until([&] { return cluster_.newest() && cluster_.newest()->manifest.term() > term; }, 10s));
}

TEST_P(Leader, OneThatIsCutOffConfirmsNoDrainAndUndoesNoLaterOrder) {
  Machine& old = cluster_.publisher();
  cluster::pb::DrainRequest request;
  request.set_node(cluster_.traffic[1]->url());
  const auto comes_to_save = [&](const Machine& through, bool undo) {
    request.set_undo(undo);
    for (int tries = 0; tries < 60; ++tries, world_.run_for(250ms)) {
      const auto reply = cluster_.call(through, cluster::kDrain, request);
      if (reply && reply->saved()) return true;
    }
    return false;
  };
  ASSERT_TRUE(comes_to_save(old, /*undo=*/false));
  for (const Machine* other : everyone()) {
    if (other == &old) continue;
    world_.network().block_calls(*other, old);
    world_.network().block_calls(old, *other);
  }
  ASSERT_TRUE(is_replaced(old, 15s));
  ASSERT_TRUE(comes_to_save(*cluster_.traffic[0], /*undo=*/true));
  EXPECT_FALSE(comes_to_save(old, /*undo=*/false));

  // It leads again, since the others have forgotten their leader.
  std::vector<Machine*> others = everyone();
  std::erase(others, &old);
  for (Machine* other : others) other->cut_power();
  world_.network().mend_all();
  for (Machine* other : others) other->start();
  world_.run_for(30s);
  ASSERT_TRUE(next_snapshot_comes());
  EXPECT_EQ(&cluster_.publisher(), &old);
  EXPECT_THAT(cluster_.newest()->manifest.drained(), testing::IsEmpty());
}

TEST_P(Leader, ADrainOutlivesAPowerCutAndSoDoesItsUndoing) {
  Machine& drained = *cluster_.traffic[1];
  cluster::pb::DrainRequest request;
  request.set_node(drained.url());
  for (const bool undo : {false, true}) {
    request.set_undo(undo);
    const auto is_saved = [&] { return value_or_fail(cluster_.call(drained, cluster::kDrain, request)).saved(); };
    EXPECT_FALSE(is_saved());
    for (int tries = 0; !is_saved(); ++tries, world_.run_for(250ms)) ASSERT_LT(tries, 30);
    restart_everything(0s);
    world_.run_for(1min);
    EXPECT_EQ(cluster_.regions_sealed_by(drained) > 0, undo);
  }
}

TEST_P(Leader, AStuckOwnersRegionsGoToAnotherTrafficNode) {
  const Instant start = world_.now();
  cluster_.jobs[cluster_.traffic[0]].delay = 1h;
  world_.run_for(30s);
  EXPECT_EQ(cluster_.regions_sealed_by(*cluster_.traffic[1]), regions());
  EXPECT_LT(to_seconds(cluster_.longest_wait(start)), 25);
}

// The owner is lost at every point of the period, and its successor takes about 3 s to restore, replay and seal.
TEST_P(Leader, ALostOwnersProbesAreInASnapshotWithinTenSeconds) {
  Duration longest{};
  for (Duration offset = 100ms; offset < 5s; offset += 600ms) {
    cluster_.assign({cluster_.traffic[0]});
    world_.run_for(40s);
    ASSERT_TRUE(next_snapshot_comes());
    const Instant start = world_.now();
    world_.run_for(offset);
    cluster_.jobs[cluster_.traffic[1]].delay = 600ms;
    cluster_.traffic[0]->cut_power();
    world_.after(timers::kDeadAfter, [&] { cluster_.assign({cluster_.traffic[1]}); });
    world_.run_for(20s);
    longest = std::max(longest, cluster_.longest_wait(start));
    cluster_.traffic[0]->start();
  }
  EXPECT_LT(to_seconds(longest), 10);
  fmt::print("the longest wait was {} ms\n", to_ms(longest));
}

// The owners need longer than one round's patience, as the largest regions do under load.
TEST_P(Leader, AfterAPowerCutSlowOwnersSealsAreCommittedAsSoonAsTheyCome) {
  for (const Machine* owner : cluster_.traffic) cluster_.jobs[owner].delay = 1s;
  restart_everything(0s);
  const Instant start = world_.now();
  EXPECT_TRUE(world_.run_until([&] { return cluster_.degraded_reason().empty(); }, 10s));
  fmt::print("fresh after {} ms\n", to_ms(world_.now() - start));
}

// A change of members that fails leaves the new nodes in the store, but with no vote. They cannot publish.
TEST_P(Leader, IsNoNodeThatAnUnfinishedChangeOfMembersHasLeftWithoutAVote) {
  Machine& voter = *cluster_.ingest[1 + GetParam() % 2];
  store::pb::Members wanted;
  wanted.add_urls(voter.url());
  ASSERT_TRUE(cluster_.call(voter, store::wire::kChangeMembers, wanted));
  for (Machine* node : cluster_.ingest) {
    if (node == &voter) continue;
    node->cut_power();
    wanted.add_urls(node->url());
  }
  world_.run_for(5s);
  ASSERT_FALSE(cluster_.call(voter, store::wire::kChangeMembers, wanted));
  voter.cut_power();
  for (Machine* node : cluster_.ingest) {
    if (node != &voter) node->start();
  }
  world_.run_for(10s);
  ASSERT_EQ(cluster_.leaders().size(), 1);
  voter.start();
  world_.run_for(6s);
  EXPECT_THAT(cluster_.leaders(), ElementsAre(&voter));
  EXPECT_TRUE(next_snapshot_comes());
  EXPECT_THAT(status().problems(), testing::Contains(testing::HasSubstr("kestrel members set")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Leader, testing::ValuesIn(simulation::seeds(3)), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
