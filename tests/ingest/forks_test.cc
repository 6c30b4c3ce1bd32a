// Forks that no query node shows to the store, so that it goes on until the third node is back.
#include <gmock/gmock.h>

#include "ingest/fork.h"
#include "ingest/intake/receipt.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "store/entry.h"
#include "store/replica/storage.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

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

TEST(Forks, AClockThatIsBehindLetsNoEarlierChangeWin) {
  // With seed 2 the node whose clock is right leads, and with seed 1 the other.
  for (const uint64_t seed : {2, 1}) {
    for (const Duration error : {0s, -50s, -120s, -3600s}) {
      SCOPED_TRACE(fmt::format("seed {}, {} s", seed, to_seconds(error)));
      Fork fork{seed};
      fork.begin_lost_side();
      fork.world.run_for(3min);
      ASSERT_TRUE(fork.close(fork.returning, "works"));
      fork.world.run_for(10s);
      fork.returning.cut_power();
      fork.lagging.step_calendar(error);
      fork.begin_other_side();
      ASSERT_TRUE(fork.remove(fork.lagging, "works"));
      fork.returning.start();
      fork.world.run_for(1min);
      EXPECT_THAT(fork.closures(), testing::IsEmpty());
    }
  }
}

struct IdsAfterFork {
  bool go_on = false;
  Duration lead{0};
};

// With a witness the store stops, and an operator accepts the loss.
IdsAfterFork ids_beside_a_clock_that_is_off(uint64_t seed, Duration error, bool has_witness) {
  Fork fork{seed};
  if (has_witness) fork.cluster.add_voting_query_node();
  fork.begin_lost_side();
  fork.world.run_for(200s);
  const SnapshotId lost = fork.cluster.newest()->id();
  fork.returning.cut_power();
  fork.lagging.step_calendar(error);
  fork.cluster.query->cut_power();  // It would pass over a lower id.
  fork.begin_other_side();
  if (has_witness) value_or_fail(fork.accept_loss());
  fork.cluster.query->start();
  fork.world.run_for(20s);
  const SnapshotId id = fork.cluster.newest()->id();
  return {id > lost, std::chrono::milliseconds{snapshot::rough_unix_ms_of(id) - fork.restored.unix_ms()}};
}

TEST(Forks, AClockThatIsBehindTurnsNoIdBack) {
  for (const uint64_t seed : {1, 2}) {
    for (const Duration error : {0s, -50s}) EXPECT_TRUE(ids_beside_a_clock_that_is_off(seed, error, false).go_on);
    for (const Duration error : {-2min, -60min}) EXPECT_TRUE(ids_beside_a_clock_that_is_off(seed, error, true).go_on);
  }
  test::expect_known_bug("wrong-clock-behind-after-fork", ids_beside_a_clock_that_is_off(1, -2min, false).go_on);
}

TEST(Forks, ClocksThatHaveJustSteppedBackGiveNoIdTwice) {
  for (const Duration step : {8h, 9000h}) {
    Fork fork{1};
    for (simulation::Machine* node : fork.cluster.ingest) node->step_calendar(step);
    fork.world.run_for(20s);
    for (simulation::Machine* node : fork.cluster.ingest) node->step_calendar(-step);
    fork.begin_lost_side();
    fork.world.run_for(1min);
    const SnapshotId lost = fork.cluster.newest()->id();
    fork.cluster.query->cut_power();
    fork.restore_volume();
    fork.cluster.query->start();
    ASSERT_TRUE(fork.world.run_until([&] { return fork.cluster.newest() && fork.cluster.newest()->as_of(); }, 1min));
    EXPECT_GT(fork.cluster.newest()->id(), lost);
  }
}

TEST(Forks, AClockThatIsAheadMovesIdsNoFurther) {
  for (const uint64_t seed : {1, 2}) {
    EXPECT_LT(ids_beside_a_clock_that_is_off(seed, 1h, false).lead, 1s);
    // A loss that is accepted skips 17 minutes' worth.
    EXPECT_LT(ids_beside_a_clock_that_is_off(seed, 1h, true).lead, 18min);
  }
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

TEST(Forks, AReceiptCountsAgainOnceItsBatchIsStoredAgain) {
  Fork fork{1};
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.restored);
  fork.begin_other_side();
  EXPECT_EQ(fork.cluster.call(fork.lagging, client::kCheckReceipt, receipt).error().code, Code::kDataLoss);
  const SnapshotId without_it = fork.cluster.newest()->id();
  fork.returning.start();
  fork.world.run_for(30s);
  for (simulation::Machine* node : fork.cluster.ingest)
    EXPECT_GT(value_or_fail(fork.cluster.call(*node, client::kCheckReceipt, receipt)).snapshot_id(), without_it);
}

TEST(Forks, NoReceiptCallsABatchCoveredThatOnlyALostSnapshotRead) {
  Fork fork{1};
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.returning);
  // Until a checkpoint covers the batch, its writer would bring it back.
  fork.world.run_for(40s);
  fork.begin_other_side();
  fork.returning.start();
  fork.expect_never_covered(receipt, 40s);
}

TEST(Forks, ABatchThatItsWriterBringsBackIsCoveredOnlyOnceAnOwnerHasReadIt) {
  Fork fork{1};
  fork.cluster.drivers.sending = false;
  fork.world.run_for(90s);
  const auto is_read = [&] { return std::ranges::any_of(fork.cluster.traffic, SimulatedCluster::has_read_a_fix); };
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.returning);
  fork.world.run_for(20s);
  ASSERT_TRUE(is_read());
  fork.begin_other_side();
  ASSERT_FALSE(is_read());
  fork.returning.start();
  SnapshotId last_before = fork.cluster.newest()->id();
  for (const Instant end = fork.world.now() + 40s; fork.world.now() < end; fork.world.run_for(100ms)) {
    if (!is_read()) last_before = fork.cluster.newest()->id();
    for (Machine* node : {&fork.restored, &fork.lagging}) {
      const auto reply = fork.cluster.call(*node, client::kCheckReceipt, receipt);
      ASSERT_TRUE(!reply || reply->snapshot_id() == 0 || (reply->snapshot_id() > last_before && is_read()));
    }
  }
  for (Machine* node : fork.cluster.ingest)
    EXPECT_GT(value_or_fail(fork.cluster.call(*node, client::kCheckReceipt, receipt)).snapshot_id(), last_before);
}

TEST(Forks, NorOneThatItsWriterForgotManyStartsAgo) {
  Fork fork{1};
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.restored);
  // Until a checkpoint covers the batch, the returning node keeps it, and would store it again.
  fork.world.run_for(40s);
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

TEST(Forks, OneThatNoCheckpointCoveredCountsOnlyOnceItIsStoredAgain) {
  Fork fork{1};
  fork.begin_lost_side();
  const v1::CheckReceiptRequest receipt = fork.push(fork.restored);
  const auto [writer, at] = BatchReceipt::parse(receipt.receipt()).value().stored;
  const std::string key = store::keys::make(store::keys::kEntry, {writer.value, at.epoch, at.index});
  const store::Entry batch = store::Entry::parse(*fork.disk.contents().table.at(key)).value();
  const auto is_stored = [&] {
    return std::ranges::any_of(fork.disk.contents().table, [&](const auto& row) {
      return row.second->find(batch.part(0).bytes) != std::string::npos;
    });
  };
  fork.world.run_for(20s);
  fork.begin_other_side();
  for (int start = 0; start < 8; ++start) fork.restart(fork.restored, 8s);
  EXPECT_EQ(fork.cluster.call(fork.lagging, client::kCheckReceipt, receipt).error().code, Code::kDataLoss);
  EXPECT_FALSE(is_stored());
  fork.returning.start();
  ASSERT_TRUE(fork.world.run_until(is_stored, 20s));
  const SnapshotId without_it = fork.cluster.newest()->id();
  fork.world.run_for(20s);
  for (int start = 0; start <= 8; ++start, fork.restart(fork.restored, 8s)) {
    for (Machine* node : fork.cluster.ingest)
      EXPECT_GT(value_or_fail(fork.cluster.call(*node, client::kCheckReceipt, receipt)).snapshot_id(), without_it);
  }
}

}  // namespace
}  // namespace kestrel::ingest
