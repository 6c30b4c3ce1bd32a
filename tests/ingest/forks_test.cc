// An ingest node goes on from a snapshot of its volume, with a peer that was down. The third node comes back later.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/methods.h"
#include "snapshot/overrides.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;
using snapshot::pb::OrderMapRequest;

class Fork {
 public:
  explicit Fork(uint64_t seed)
      : cluster(seed),
        returning(*cluster.ingest[seed % 3]),
        restored(*cluster.ingest[(seed + 1) % 3]),
        lagging(*cluster.ingest[(seed + 2) % 3]),
        disk(cluster.disks[(seed + 1) % 3]) {
    cluster.history.allow_fork();
    world.run_for(20s);
  }

  void begin_lost_side() {
    lagging.cut_power();
    volume_ = disk.contents();
    world.run_for(10s);
  }
  // Owners that run on still have what they read on the lost side.
  void begin_other_side(bool owners_run_on = false, bool is_only_cut_off = false) {
    restored.cut_power();
    if (!is_only_cut_off) returning.cut_power();
    for (Machine* other : {&restored, &lagging, cluster.traffic[0], cluster.traffic[1], cluster.query}) {
      if (is_only_cut_off) cut_from_returning(*other);
    }
    for (Machine* machine : owners_run_on ? std::vector<Machine*>{} : cluster.traffic) restart(*machine, 0s);
    disk.contents() = volume_;
    for (Machine* machine : {&restored, &lagging}) machine->start();
    world.run_for(30s);
  }
  void cut_from_returning(const Machine& other) {
    world.network().cut(returning, other);
    world.network().cut(other, returning);
  }
  void restart(Machine& machine, Duration then) {
    machine.cut_power();
    machine.start();
    world.run_for(then);
  }

  bool close(Machine& node, const std::string& name, size_t block = 3) {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name(name);
    request.set_duration_s(6 * 3600);
    request.set_close(true);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
    return cluster.call(node, client::kSetOverride, request).has_value();
  }
  bool remove(Machine& node, const std::string& name) {
    v1::RemoveOverrideRequest request;
    request.set_name(name);
    return cluster.call(node, client::kRemoveOverride, request).has_value();
  }
  void order_switch(const map::Map& to) {
    OrderMapRequest request;
    request.set_stage(to.id());
    ASSERT_TRUE(cluster.call(returning, snapshot::kOrderMap, request));
    world.run_for(10s);
    request.set_switch_to(to.id());
    ASSERT_TRUE(cluster.call(returning, snapshot::kOrderMap, request));
  }
  v1::CheckReceiptRequest push(Machine& node) {
    v1::PushProbesRequest request;
    v1::Probe& probe = *request.add_probes();
    probe.set_driver("one");
    probe.set_unix_ms(node.unix_ms());
    probe.set_lon(10.001);
    probe.set_lat(45);
    v1::CheckReceiptRequest receipt;
    receipt.set_receipt(value_or_fail(cluster.call(node, client::kPushProbes, request)).receipt());
    return receipt;
  }
  // Nobody has read the batch on the side that the snapshots are from.
  void expect_never_covered(const v1::CheckReceiptRequest& receipt, Duration watch) {
    for (const Instant end = world.now() + watch; world.now() < end; world.run_for(100ms)) {
      for (Machine* node : {&restored, &lagging}) {
        const auto reply = cluster.call(*node, client::kCheckReceipt, receipt);
        ASSERT_EQ(reply ? reply->snapshot_id() : 0, 0) << node->url();
      }
    }
    for (Machine* node : cluster.ingest) {
      const auto reply = cluster.call(*node, client::kCheckReceipt, receipt);
      EXPECT_TRUE(!reply && reply.error().code == Code::kDataLoss) << node->url();
    }
  }
  std::set<std::string> closures() const {
    std::set<std::string> names;
    for (const snapshot::pb::Override& entry : cluster.newest()->manifest.overrides().overrides()) {
      if (snapshot::is_active(entry)) names.insert(entry.about().name());
    }
    return names;
  }

  SimulatedCluster cluster;
  simulation::World& world = cluster.world;
  Machine& returning;
  Machine& restored;
  Machine& lagging;
  simulation::FaultyDisk& disk;

 private:
  simulation::FaultyDisk::Contents volume_;
};

// Wrong clocks give the lost side the higher epochs, or the higher snapshot ids too.
void run_with_a_clock_ahead(Fork& fork) {
  std::vector wrong{&fork.restored, &fork.returning};
  if (const size_t right = fork.world.random().below(3); right < wrong.size()) wrong.erase(wrong.begin() + right);
  for (Machine* machine : wrong) machine->step_calendar(3h);
  fork.returning.cut_power();
  fork.restored.cut_power();
  if (fork.world.random().chance(0.3)) fork.disk.contents().lost_writes = true;
  fork.returning.start();
  fork.restored.start();
  fork.world.run_for(fork.world.between(1s, 20s));
  for (Machine* machine : wrong) machine->step_calendar(-3h);
}

TEST(Forks, LoseNoChangeOfEitherSide) {
  for (const uint64_t seed : simulation::seeds(12)) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    Fork fork{seed};
    simulation::World& world = fork.world;
    Random& random = world.random();
    const auto a_while = [&] { world.run_for(world.between(400ms, random.chance(0.5) ? 3s : 70s)); };
    for (const char* name : {"removed before", "removed after"}) ASSERT_TRUE(fork.close(fork.restored, name));

    fork.begin_lost_side();
    ASSERT_TRUE(fork.remove(fork.returning, "removed before") && fork.close(fork.returning, "early"));
    a_while();
    ASSERT_TRUE(fork.close(fork.restored, "late"));
    world.run_for(500ms);
    if (random.chance(0.5)) run_with_a_clock_ahead(fork);

    fork.begin_other_side(random.chance(0.5), seed % 2 == 0);
    ASSERT_TRUE(fork.remove(fork.lagging, "removed after") && fork.close(fork.restored, "other"));
    a_while();
    for (size_t starts = random.chance(0.3) ? 9 : 0; starts > 0; --starts)
      fork.restart(fork.restored, world.between(100ms, 3s));
    if (random.chance(0.5)) {
      fork.restored.cut_power();
      fork.disk.contents() = {};
      fork.restored.start();
    }

    world.network().mend_all();
    if (random.chance(0.5)) fork.cut_from_returning(fork.lagging);
    fork.returning.start();
    for (size_t starts = random.below(4); starts > 0; --starts) {
      world.run_for(world.between(0s, 2s));
      fork.restart(*fork.cluster.ingest[random.below(3)], 0s);
    }
    world.run_for(8s);
    world.network().mend_all();
    world.run_for(1min);
    ASSERT_TRUE(fork.close(fork.lagging, "last"));
    world.run_for(15s);
    EXPECT_THAT(fork.closures(), testing::UnorderedElementsAre("early", "late", "other", "last"));
  }
}

TEST(Forks, AClockThatIsBehindLetsNoEarlierChangeWinAndNoIdGoBack) {
  // With seed 2 the node whose clock is right leads, and with seed 1 the other.
  for (const uint64_t seed : {2, 1}) {
    Fork fork{seed};
    fork.begin_lost_side();
    ASSERT_TRUE(fork.close(fork.returning, "works"));
    fork.world.run_for(20s);
    const SnapshotId lost = fork.cluster.newest()->id();
    fork.returning.cut_power();
    fork.cluster.drivers.sending = false;  // Probes would show which clock is right.
    fork.lagging.step_calendar(-1h);
    fork.begin_other_side();
    ASSERT_TRUE(fork.remove(seed == 2 ? fork.restored : fork.lagging, "works"));
    EXPECT_GT(fork.cluster.newest()->id(), lost);
    fork.returning.start();
    fork.world.run_for(1min);
    EXPECT_THAT(fork.closures(), testing::IsEmpty());
  }
}

// What can tell the two ingest nodes whose clock is right.
enum class Evidence { kNone, kProbes, kWitnesses };

// Whether ids go on, and whether the removed override stays removed.
std::array<bool, 2> fork_beside_a_clock_that_is_off(uint64_t seed, Duration error, Evidence evidence) {
  Fork fork{seed};
  if (evidence == Evidence::kWitnesses) fork.cluster.make_witnesses();
  fork.begin_lost_side();
  fork.world.run_for(3min);
  EXPECT_TRUE(fork.close(fork.returning, "works"));
  fork.world.run_for(20s);
  const SnapshotId lost = fork.cluster.newest()->id();
  fork.returning.cut_power();
  fork.cluster.drivers.sending = evidence == Evidence::kProbes;
  fork.lagging.step_calendar(error);
  fork.cluster.query->cut_power();  // It would name the lost side's last id.
  fork.begin_other_side();
  fork.cluster.query->start();
  fork.world.run_for(10s);
  EXPECT_TRUE(fork.cluster.newest() && fork.remove(fork.lagging, "works"));
  const bool ids_go_on = fork.cluster.newest() && fork.cluster.newest()->id() > lost;
  fork.returning.start();
  fork.world.run_for(1min);
  return {ids_go_on, fork.closures().empty()};
}

TEST(Forks, NorDoesOneThatIsBehindByLessThanTheAgeOfTheDisk) {
  EXPECT_THAT(fork_beside_a_clock_that_is_off(1, 0min, Evidence::kNone), testing::Each(true));
  for (const uint64_t seed : {1, 2}) {
    EXPECT_THAT(fork_beside_a_clock_that_is_off(seed, -2min, Evidence::kProbes), testing::Each(true)) << seed;
    EXPECT_THAT(fork_beside_a_clock_that_is_off(seed, -2min, Evidence::kWitnesses), testing::Each(true)) << seed;
  }
  for (const bool right : fork_beside_a_clock_that_is_off(1, -2min, Evidence::kNone))
    test::expect_known_bug("wrong-clock-behind-after-fork", right);
}

// How far ahead they end. The query node names the lost side's last id, so they start 17 minutes ahead.
Duration ids_after_a_fork_beside_a_fast_clock(Evidence evidence) {
  Fork fork{1};
  if (evidence == Evidence::kWitnesses) fork.cluster.make_witnesses();
  fork.cluster.add_voting_query_node();
  fork.begin_lost_side();
  fork.cluster.drivers.sending = evidence == Evidence::kProbes;
  fork.lagging.step_calendar(1h);
  fork.begin_other_side();
  return std::chrono::milliseconds{snapshot::rough_unix_ms_of(fork.cluster.newest()->id()) - fork.restored.unix_ms()};
}

TEST(Forks, AClockThatIsAheadMovesIdsNoFurther) {
  EXPECT_LT(ids_after_a_fork_beside_a_fast_clock(Evidence::kProbes), 18min);
  EXPECT_LT(ids_after_a_fork_beside_a_fast_clock(Evidence::kWitnesses), 18min);
  test::expect_known_bug("wrong-clock-moves-ids-ahead", ids_after_a_fork_beside_a_fast_clock(Evidence::kNone) < 18min);
}

TEST(Forks, BatchesThatTheLostSideStillHoldsAreRead) {
  Fork fork{1};
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.returning);
  fork.world.run_for(7s);
  fork.begin_other_side(false, true);
  fork.world.network().mend_all();
  fork.world.run_for(30s);
  const auto reply = fork.cluster.call(fork.lagging, client::kCheckReceipt, receipt);
  EXPECT_TRUE(reply && reply->snapshot_id() != 0);
}

TEST(Forks, ASwitchOfMapsComesBack) {
  Fork fork{1};
  const auto serves_next = [&] { return fork.cluster.newest_map().id() == SimulatedCluster::next_map().id(); };
  fork.begin_lost_side();
  fork.order_switch(SimulatedCluster::next_map());
  fork.cluster.place_both_maps(true);
  ASSERT_TRUE(fork.world.run_until(serves_next, 1min));
  ASSERT_TRUE(fork.close(fork.returning, "works"));
  fork.world.run_for(20s);
  fork.begin_other_side();
  ASSERT_FALSE(serves_next());
  fork.cluster.place_both_maps(true);

  fork.returning.start();
  ASSERT_TRUE(fork.world.run_until(serves_next, 2min));
  fork.world.run_for(15s);
  EXPECT_TRUE(fork.cluster.speed(SimulatedCluster::street(3, SimulatedCluster::next_map())).is_closed());
}

TEST(Forks, ASwitchOfMapsComesBackOnlyIfItReopensNoClosedRoad) {
  for (const bool closes_last_block : {false, true}) {
    Fork fork{1};
    fork.begin_lost_side();
    fork.order_switch(SimulatedCluster::shorter_map());
    fork.world.run_for(20s);
    fork.begin_other_side();
    ASSERT_TRUE(!closes_last_block || fork.close(fork.lagging, "works", 14));
    fork.returning.start();
    fork.world.run_for(1min);
    const snapshot::pb::Manifest manifest = fork.cluster.newest()->manifest;
    EXPECT_EQ(manifest.maps().order().staged().map(), SimulatedCluster::shorter_map().id());
    EXPECT_EQ(snapshot::next_map(manifest), closes_last_block ? "" : SimulatedCluster::shorter_map().id());
  }
}

TEST(Forks, NoReceiptCallsABatchCoveredThatOnlyALostSnapshotRead) {
  Fork fork{1};
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.returning);
  fork.world.run_for(20s);
  fork.begin_other_side();
  fork.returning.start();
  fork.expect_never_covered(receipt, 40s);
}

TEST(Forks, NorOneThatItsWriterForgotManyStartsAgo) {
  Fork fork{1};
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.restored);
  fork.world.run_for(20s);
  fork.begin_other_side();
  for (int start = 0; start < 8; ++start) fork.restart(fork.restored, 8s);
  fork.returning.start();
  fork.expect_never_covered(receipt, 20s);
  for (int start = 0; start < 8; ++start) fork.restart(fork.restored, 8s);
  fork.expect_never_covered(receipt, 20s);

  const v1::CheckReceiptRequest later = fork.push(fork.restored);
  fork.world.run_for(40s);
  EXPECT_NE(value_or_fail(fork.cluster.call(fork.lagging, client::kCheckReceipt, later)).snapshot_id(), 0);
}

}  // namespace
}  // namespace kestrel::ingest
