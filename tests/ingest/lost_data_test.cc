// Forks that a query node shows to the store, which then stops.
#include <gmock/gmock.h>

#include "ingest/fork.h"
#include "snapshot/service/lease_holder.h"
#include "store/replica/storage.h"
#include "store/wire.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;
using testing::ElementsAre;

template <typename T>
bool tells_of_loss(const Result<T>& reply) {
  return !reply && reply.error().code == Code::kUnavailable &&
         reply.error().message.find("lost confirmed data") != std::string::npos;
}

// The closure "bridge" has been in service, and is only on the side that will be lost.
class LostData : public testing::TestWithParam<uint64_t>, protected Fork {
 protected:
  LostData() : Fork(GetParam()) {}

  void SetUp() override {
    ASSERT_TRUE(close(restored, "old", 5));
    world.run_for(10s);
    begin_lost_side();
    ASSERT_TRUE(close(world.random().chance(0.5) ? returning : restored, "bridge"));
    world.run_for(world.between(15s, 90s));
  }

  void expect_stopped() {
    for (Machine* node : {&restored, &lagging}) {
      EXPECT_TRUE(tells_of_loss(cluster.call(*node, client::kListOverrides, {})));
      EXPECT_TRUE(tells_of_loss(cluster.call(*node, client::kSetOverride, {})));
      EXPECT_TRUE(tells_of_loss(cluster.call(*node, client::kRemoveOverride, {})));
      EXPECT_TRUE(tells_of_loss(cluster.call(*node, client::kDrawVersion, {})));
      EXPECT_TRUE(tells_of_loss(cluster.call(*node, snapshot::kOrderMap, {})));
      EXPECT_TRUE(tells_of_loss(cluster.call(*node, client::kPushProbes, {})));
    }
  }

  void expect_called_lost(const v1::CheckReceiptRequest& receipt) {
    for (Machine* node : {&restored, &lagging}) {
      const auto reply = cluster.call(*node, client::kCheckReceipt, receipt);
      EXPECT_TRUE(!reply && reply.error().code == Code::kDataLoss) << node->url();
    }
  }

  // By the disks, as no bulletin hears of every snapshot.
  bool closes_bridge(SnapshotId id) {
    const std::string key = store::keys::make(store::keys::kManifest, {id});
    for (simulation::FaultyDisk& one : cluster.disks) {
      const auto row = one.contents().table.lower_bound(key);
      if (row == one.contents().table.end() || !row->first.starts_with(key)) continue;
      store::pb::StagedManifest stored;
      snapshot::pb::Manifest manifest;
      KESTREL_CHECK(stored.ParseFromString(*row->second) && manifest.ParseFromString(stored.manifest().payload()));
      const snapshot::pb::Override* bridge = snapshot::find_override(manifest.overrides(), "bridge");
      const RegionId region = SimulatedCluster::map().region_of(SimulatedCluster::street(3));
      return bridge != nullptr &&
             std::ranges::count(manifest.seals(static_cast<int>(region.value)).overrides(), bridge->blob()) > 0;
    }
    return false;
  }

  // Every snapshot to which a switch begins meanwhile must have the closure.
  void keep_closed_for(Duration time) {
    for (const Instant end = world.now() + time; world.now() < end; world.run_for(50ms)) {
      const SnapshotId id = witness_.is_up() ? SimulatedCluster::switched_to(witness_) : 0;
      ASSERT_TRUE(id == 0 || std::exchange(checked_, id) == id || closes_bridge(id)) << id;
    }
  }

  Result<store::pb::Nothing> set_members(const std::vector<Machine*>& nodes) {
    store::pb::Members wanted;
    for (const Machine* node : nodes) wanted.add_urls(node->url());
    return cluster.call(lagging, store::wire::kChangeMembers, wanted);
  }

  void lose_data() {
    returning.cut_power();
    world.run_for(2s);
    lost_ = cluster.newest()->id();
    begin_other_side(world.random().chance(0.5));
  }

  void expect_to_go_on() {
    ASSERT_TRUE(close(lagging, "new", 7));
    const v1::CheckReceiptRequest receipt = push(restored);
    world.run_for(90s);
    EXPECT_GT(value_or_fail(cluster.call(lagging, client::kCheckReceipt, receipt)).snapshot_id(), lost_);
    EXPECT_EQ(cluster.degraded_reason(), "");
    if (!witness_.is_up()) return;
    EXPECT_GT(SimulatedCluster::switched_to(witness_), lost_);
    EXPECT_TRUE(cluster.call(restored, client::kListOverrides, {}));
  }

  // It comes back amid restarts of any ingest node.
  void expect_peer_to_bring_it_back() {
    returning.start();
    for (size_t starts = world.random().below(4); starts > 0; --starts) {
      keep_closed_for(world.between(0s, 3s));
      restart(*cluster.ingest[world.random().below(3)], 0s);
    }
    keep_closed_for(1min);
    expect_to_go_on();
    EXPECT_THAT(closures(), ElementsAre("bridge", "new", "old"));
  }

  // The store has published by the time that it hears the witness.
  void lose_data_unseen() {
    witness_.pause();
    lose_data();
    ASSERT_THAT(closures(), ElementsAre("old"));
    witness_.resume();
    keep_closed_for(10s);
  }

  Machine& witness_ = cluster.add_voting_query_node();
  SnapshotId lost_ = 0;
  SnapshotId checked_ = 0;
};

TEST_P(LostData, StopsTheStoreUntilThePeerIsBack) {
  lose_data();
  keep_closed_for(GetParam() % 4 == 0 ? 20min : 1min);
  expect_stopped();
  EXPECT_EQ(cluster.newest()->id(), lost_);
  expect_peer_to_bring_it_back();
}

TEST_P(LostData, IsNeverReportedForABatchThatThePeerBringsBack) {
  std::vector receipts{push(returning), push(restored)};
  world.run_for(15s);
  // No snapshot has these two.
  for (Machine* node : {&returning, &restored}) receipts.push_back(push(*node));
  const auto watch = [&](Duration time) {
    for (const Instant end = world.now() + time; world.now() < end; world.run_for(50ms)) {
      const size_t which = world.random().below(receipts.size());
      Machine& node = *cluster.ingest[world.random().below(3)];
      if (!node.is_up()) continue;
      const auto reply = cluster.call(node, client::kCheckReceipt, receipts[which]);
      ASSERT_TRUE(reply || reply.error().code != Code::kDataLoss) << which << " at " << to_ms(end - world.now());
    }
  };
  restore_volume();
  watch(30s);
  returning.start();
  for (size_t starts = world.random().below(4); starts > 0; --starts) {
    watch(world.between(0s, 3s));
    restart(*cluster.ingest[world.random().below(3)], 0s);
  }
  watch(1min);
  for (Machine* node : cluster.ingest) {
    for (const v1::CheckReceiptRequest& receipt : receipts) {
      const auto reply = cluster.call(*node, client::kCheckReceipt, receipt);
      EXPECT_TRUE(reply && reply->snapshot_id() != 0) << node->url();
    }
  }
}

TEST_P(LostData, StopsItThoughTheWitnessIsHeardLate) {
  lose_data_unseen();
  keep_closed_for(GetParam() % 4 == 0 ? 20min : 1min);
  expect_stopped();
  expect_peer_to_bring_it_back();
}

TEST_P(LostData, IsRememberedWhenTheWitnessIsGoneAndAllRestart) {
  lose_data();
  for (Machine* machine : {&witness_, &restored, &lagging}) machine->cut_power();
  for (Machine* machine : {&restored, &lagging}) machine->start();
  world.run_for(1min);
  expect_stopped();
  EXPECT_EQ(cluster.newest()->id(), lost_);
  expect_peer_to_bring_it_back();
}

TEST_P(LostData, CanBeAcceptedAndStillComesBackWithThePeer) {
  GetParam() % 2 == 0 ? lose_data() : lose_data_unseen();
  ASSERT_TRUE(accept_loss());
  world.run_for(10s);
  expect_to_go_on();
  EXPECT_THAT(closures(), ElementsAre("new", "old"));
  EXPECT_FALSE(accept_loss()) << "a repeat must not make this the only member";
  returning.start();
  world.run_for(1min);
  EXPECT_THAT(closures(), ElementsAre("bridge", "new", "old"));
}

TEST_P(LostData, OnceAcceptedIsReportedForGood) {
  const std::vector receipts{push(returning), push(restored)};
  world.run_for(15s);
  lose_data();
  ASSERT_TRUE(accept_loss());
  world.run_for(10s);
  for (const v1::CheckReceiptRequest& receipt : receipts) expect_called_lost(receipt);

  cluster.disks[GetParam() % 3].contents() = {};
  for (int start = 0; start < 8; ++start) {
    for (Machine* node : {&returning, &restored}) restart(*node, 10s);
  }
  for (const v1::CheckReceiptRequest& receipt : receipts) expect_called_lost(receipt);
}

TEST_P(LostData, OnceAcceptedSparesTheNewBatchesOfAPeerThatWasOnlyCutOff) {
  cut_from_returning(witness_);
  begin_other_side(false, true);
  ASSERT_TRUE(accept_loss());
  world.network().mend_all();
  world.run_for(30s);
  const v1::CheckReceiptRequest receipt = push(returning);
  world.run_for(30s);
  EXPECT_NE(value_or_fail(cluster.call(lagging, client::kCheckReceipt, receipt)).snapshot_id(), 0);
}

TEST_P(LostData, OnceAcceptedLetsTheMapBeSwitchedThoughOwnersHadReadIt) {
  for (int batch = 0; batch < 3; ++batch, world.run_for(5s)) push(returning);
  restore_volume(true);
  world.run_for(8s);
  ASSERT_TRUE(accept_loss());
  world.run_for(20s);
  snapshot::pb::OrderMapRequest order;
  order.set_stage(SimulatedCluster::next_map().id());
  value_or_fail(cluster.call(lagging, snapshot::kOrderMap, order));
  world.run_for(10s);
  order.set_switch_to(SimulatedCluster::next_map().id());
  value_or_fail(cluster.call(lagging, snapshot::kOrderMap, order));
  cluster.place_both_maps(true);
  EXPECT_TRUE(world.run_until([&] { return cluster.newest_map().id() == order.switch_to(); }, 2min));
}

TEST_P(LostData, StopsItAgainAfterAnEarlierLossWasAccepted) {
  lose_data();
  ASSERT_TRUE(accept_loss());
  world.run_for(20s);
  returning.start();
  world.run_for(1min);
  begin_lost_side();
  world.run_for(20s);
  lose_data();
  expect_stopped();
}

TEST_P(LostData, GoesUnseenIfTheAnchorAndEveryWitnessAreLostToo) {
  witness_.cut_power();
  lose_data();
  test::expect_known_bug("store-old-disk-loses-override", closures().contains("bridge"));
  expect_peer_to_bring_it_back();
}

TEST_P(LostData, ThatGoesUnseenLeavesAgesHonest) {
  witness_.cut_power();
  const v1::CheckReceiptRequest receipt = push(restored);
  const Instant acknowledged = cluster.query->now();
  begin_other_side();
  expect_called_lost(receipt);
  test::expect_known_bug("strict-unseen-fork-hides-batches-age", cluster.newest()->as_of() <= acknowledged);
}

// The volume has every snapshot, and lacks only the closure, which either of the other nodes has taken.
class UnseenLostOrder : public LostData {
 protected:
  void SetUp() override { lose_order(true); }

  void lose_order(bool is_witness_away) {
    ASSERT_TRUE(close(restored, "old", 5));
    world.run_for(10s);
    lagging.cut_power();
    world.run_for(20s);
    const simulation::FaultyDisk::Contents volume = copy_volume_after_a_snapshot();
    ASSERT_TRUE(close(GetParam() % 2 == 0 ? returning : restored, "bridge"));
    go_back_to(volume, is_witness_away);
  }

  simulation::FaultyDisk::Contents copy_volume_after_a_snapshot() {
    const SnapshotId before = cluster.newest()->id();
    EXPECT_TRUE(world.run_until([&] { return cluster.newest()->id() > before; }, 10s));
    world.run_for(500ms);
    lost_ = cluster.newest()->id();
    return disk.contents();
  }

  void go_back_to(const simulation::FaultyDisk::Contents& volume, bool is_witness_away) {
    is_holder_only_paused_ ? returning.pause() : returning.cut_power();
    restored.cut_power();
    disk.contents() = volume;
    for (Machine* node : {&restored, &lagging}) node->start();
    if (is_witness_away) witness_.pause();
    world.run_for(30s);
  }

  void remove_holder() {
    ASSERT_TRUE(set_members({&restored, &lagging}));
    world.run_for(10s);
    witness_.resume();
    world.run_for(5s);
  }

  // A snapshot from before the closure may stay in service, or finish its switch.
  void expect_only_closed_snapshots() {
    ASSERT_TRUE(world.run_until([&] { return SimulatedCluster::switched_to(witness_) > lost_; }, 1min));
    keep_closed_for(30s);
    expect_to_go_on();
    EXPECT_THAT(closures(), ElementsAre("bridge", "new", "old"));
  }

  bool is_holder_only_paused_ = false;
};

TEST_P(UnseenLostOrder, StopsTheStoreThoughItsHolderWasRemoved) {
  remove_holder();
  expect_stopped();
  ASSERT_TRUE(accept_loss());
  for (Machine* node : {&restored, &lagging}) restart(*node, 10s);
  expect_to_go_on();
}

TEST_P(UnseenLostOrder, ComesBackWithAHolderThatIsAddedAgain) {
  remove_holder();
  returning.start();
  world.run_until([&] { return SimulatedCluster::switched_to(witness_) > lost_; }, 20s);
  ASSERT_TRUE(set_members(cluster.ingest));
  expect_only_closed_snapshots();
}

class OvertakenOrder : public UnseenLostOrder {
 protected:
  void SetUp() override {
    cluster.query_folders.front().is_kept = true;
    lose_order(true);
  }
};

// The witness starts, and is told of a new order before any of its notes has arrived.
TEST_P(OvertakenOrder, StillStopsTheStore) {
  witness_.cut_power();
  cluster.add_voting_query_node(/*keeps_folder=*/true);
  world.run_for(5s);
  ASSERT_TRUE(close(restored, "new", 7));
  for (const Machine* node : cluster.ingest) world.network().block_calls(witness_, *node);
  witness_.start();
  ASSERT_TRUE(cluster.call(witness_, snapshot::kWitnessOrder, cluster.query_folders.back().orders.at(0)));
  world.run_for(1ms);
  world.network().mend_all();
  world.run_for(5s);
  expect_stopped();
}

class LostOrder : public UnseenLostOrder {
 protected:
  void SetUp() override {
    lose_order(GetParam() % 4 < 2);
    if (GetParam() % 4 < 2) witness_.resume();
    world.run_for(5s);
  }
};

TEST_P(LostOrder, StopsTheStoreUntilThePeerIsBack) {
  expect_stopped();
  for (Machine* node : {&restored, &lagging}) restart(*node, 10s);
  expect_stopped();
  EXPECT_LE(SimulatedCluster::switched_to(witness_), lost_);
  returning.start();
  world.run_for(1min);
  expect_to_go_on();
  EXPECT_THAT(closures(), ElementsAre("bridge", "new", "old"));
}

TEST_P(LostOrder, IsInTheFirstSnapshotAfterTheStop) {
  world.run_for(world.between(0s, 5s));
  returning.start();
  if (world.random().chance(0.5)) {
    world.run_for(world.between(0s, 2s));
    restart(*cluster.ingest[world.random().below(3)], 0s);
  }
  expect_only_closed_snapshots();
}

TEST_P(LostOrder, IsRememberedWhenTheWitnessIsGoneAndAllRestart) {
  for (Machine* machine : {&witness_, &restored, &lagging}) machine->cut_power();
  for (Machine* machine : {&restored, &lagging}) machine->start();
  world.run_for(20s);
  expect_stopped();
  returning.start();
  world.run_for(30s);
  expect_to_go_on();
  EXPECT_THAT(closures(), ElementsAre("bridge", "new", "old"));
}

TEST_P(LostOrder, KeepsItsHolderAMember) {
  store::pb::Members wanted;
  for (const Machine* node : {&restored, &lagging}) wanted.add_urls(node->url());
  for (const Machine* node : {&restored, &lagging}) {
    const auto changed = cluster.call(*node, store::wire::kChangeMembers, wanted);
    EXPECT_TRUE(!changed && changed.error().code == Code::kFailedPrecondition);
  }
  world.run_for(10s);
  expect_stopped();
}

TEST_P(LostOrder, OnceAcceptedStopsItNoMore) {
  ASSERT_TRUE(accept_loss());
  for (Machine* node : {&restored, &lagging}) restart(*node, 10s);
  expect_to_go_on();
  EXPECT_THAT(closures(), ElementsAre("new", "old"));
}

// Every volume lacks only the closure, and comes back as a copy.
class MovedVolumes : public UnseenLostOrder {
 protected:
  void SetUp() override { world.run_for(20s); }
};

TEST_P(MovedVolumes, ExcuseNoLostOrderUntilAnOperatorDoes) {
  copy_volume_after_a_snapshot();
  std::vector<simulation::FaultyDisk::Contents> volumes;
  volumes.reserve(cluster.disks.size());
  for (simulation::FaultyDisk& one : cluster.disks) volumes.push_back(one.contents());
  ASSERT_TRUE(close(restored, "bridge"));
  for (Machine* node : cluster.ingest) node->cut_power();
  for (size_t node = 0; node < volumes.size(); ++node) {
    ++volumes[node].place;
    cluster.disks[node].contents() = volumes[node];
    cluster.ingest[node]->start();
  }
  world.run_for(1min);
  expect_stopped();
  ASSERT_TRUE(accept_loss());
  world.run_for(10s);
  expect_to_go_on();
}

// The witness goes on naming an order whose writer is no member.
class FormerWriter : public LostData {
 protected:
  void SetUp() override {}

  void expect_no_stop(Duration time) {
    for (const Instant end = world.now() + time; world.now() < end; world.run_for(200ms))
      ASSERT_FALSE(tells_of_loss(cluster.call(lagging, client::kListOverrides, {})));
  }
};

TEST_P(FormerWriter, StopsNoSoundStore) {
  ASSERT_TRUE(close(returning, "bridge"));
  ASSERT_TRUE(set_members({&restored, &lagging}));
  expect_no_stop(world.between(0s, 90s));
  for (size_t node = 0; node < cluster.ingest.size(); ++node) {
    cluster.ingest[node]->cut_power();
    cluster.disks[node].contents() = {};
    cluster.ingest[node]->start();
    expect_no_stop(20s);
  }
  expect_to_go_on();
}

TEST_P(FormerWriter, StopsNoStoreThatWasSalvagedWithoutIt) {
  lagging.cut_power();
  if (GetParam() % 2 == 0) restart(returning, 0s);
  world.run_for(20s);
  ASSERT_TRUE(close(returning, "bridge"));
  for (Machine* node : {&returning, &restored}) node->cut_power();
  witness_.pause();
  lagging.start();
  world.run_for(5s);
  ASSERT_TRUE(accept_loss());
  // By then no manifest from around the salvage is kept.
  world.run_for(GetParam() % 4 < 2 ? 20min : 10s);
  witness_.resume();
  expect_no_stop(20s);
  EXPECT_TRUE(close(lagging, "new", 7));
}

class SteadyOrders : public FormerWriter {};

TEST_P(SteadyOrders, HoldUpNoSwitchOnSlowDisks) {
  world.run_for(20s);
  for (simulation::FaultyDisk& one : cluster.disks) one.set_sync_time(300ms, 300ms);
  const map::Map& map = SimulatedCluster::map();
  v1::SetOverrideRequest request;
  request.set_duration_s(3600);
  request.set_speed_kmh(10);
  request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
  const auto confirmed = std::make_shared<int>();
  for (int spell = 0; spell < 3; ++spell) {
    const SnapshotId before = SimulatedCluster::switched_to(witness_);
    for (int order = 0; order < 300; ++order, world.run_for(50ms)) {
      request.set_name(fmt::format("slow-{}", order % 8));
      net::call(*cluster.query, cluster.ingest[order % 3]->url(), client::kSetOverride, request, 10s,
                [confirmed](const auto& reply) { *confirmed += reply ? 1 : 0; });
    }
    EXPECT_GT(std::exchange(*confirmed, 0), 100);
    EXPECT_GT(SimulatedCluster::switched_to(witness_), before);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SteadyOrders, testing::ValuesIn(simulation::seeds(2)));

class SecondLoss : public UnseenLostOrder {
 protected:
  void SetUp() override {
    LostData::SetUp();  // NOLINT(bugprone-parent-virtual-call)
    lose_data();
    ASSERT_TRUE(accept_loss());
    cluster.disks[GetParam() % 3].contents() = {};
    returning.start();
    world.run_for(1min);
  }
};

TEST_P(SecondLoss, StopsTheStoreThoughItsHolderHadRestartedAndWasRemoved) {
  lagging.cut_power();
  simulation::FaultyDisk::Contents volume;
  // Until a restart and the closure both fall between two snapshots, so that the volume lacks none.
  for (int tries = 0; cluster.newest()->id() != lost_; ++tries) {
    ASSERT_LT(tries, 10);
    ASSERT_TRUE(tries == 0 || remove(returning, "tunnel"));
    world.run_for(20s);
    volume = copy_volume_after_a_snapshot();
    restart(returning, 2s);
    ASSERT_TRUE(close(returning, "tunnel", 7));
  }
  go_back_to(volume, true);
  remove_holder();
  EXPECT_THAT(closures(), ElementsAre("old"));
  EXPECT_TRUE(tells_of_loss(cluster.call(lagging, client::kListOverrides, {})));
}

// The same volume goes back, but its anchor does not. No query node is left that has seen the lost data.
class AnchoredVolume : public LostData {
 protected:
  void SetUp() override {
    give_anchors();
    LostData::SetUp();
    witness_.cut_power();
  }
};

TEST_P(AnchoredVolume, LosesNoOverrideAndTurnsNoIdBackBesideASlowClock) {
  world.run_for(200s);
  lagging.step_calendar(-2min);
  lose_data();
  EXPECT_FALSE(SimulatedCluster::store_status(restored)->counts);
  EXPECT_FALSE(close(lagging, "unsafe", 9));
  EXPECT_EQ(cluster.newest()->id(), lost_);
  expect_peer_to_bring_it_back();
}

TEST_P(AnchoredVolume, LosesNoBatchAndLeavesAgesHonest) {
  const v1::CheckReceiptRequest receipt = push(restored);
  const Instant acknowledged = cluster.query->now();
  begin_other_side();
  EXPECT_LE(cluster.newest()->as_of(), acknowledged);
  returning.start();
  world.run_for(30s);
  for (Machine* node : cluster.ingest)
    EXPECT_NE(value_or_fail(cluster.call(*node, client::kCheckReceipt, receipt)).snapshot_id(), 0);
}

// A query node that knows of no loss is heard first, so the store has chosen a target by the time that it stops.
// A holder that restarted would have the target replaced anyway, as that names its last life.
class StaleTarget : public UnseenLostOrder {
 protected:
  void SetUp() override {
    is_holder_only_paused_ = true;
    lose_order(true);
  }
};

TEST_P(StaleTarget, IsNotServedAfterTheStop) {
  cluster.holds_up_staging = true;
  Machine& fresh = cluster.add_voting_query_node();
  world.run_for(world.between(1s, 3s));
  witness_.resume();
  world.run_for(1s);
  expect_stopped();
  cluster.holds_up_staging = false;
  world.run_for(world.between(1s, 10s));
  ASSERT_LE(SimulatedCluster::switched_to(fresh), lost_);
  returning.resume();
  expect_only_closed_snapshots();
}

// The holder of a lost order is back, and is still giving its orders again when the same volume goes back once more.
class SecondFork : public testing::TestWithParam<uint64_t>, protected Fork {
 protected:
  SecondFork() : Fork(GetParam()) { world.run_for(5s); }

  Machine& witness_ = cluster.add_voting_query_node(/*keeps_folder=*/true);
};

TEST_P(SecondFork, LosesNoOrderThatOnlyItsSnapshotsHad) {
  begin_lost_side();
  ASSERT_TRUE(close(returning, "bridge"));
  const store::Receipt order = store::Receipt::parse(cluster.query_folders[0].orders.at(0).receipt()).value();
  witness_.cut_power();
  begin_other_side();

  begin_lost_side();
  returning.start();
  const auto is_giving_orders_again = [&] { return SimulatedCluster::store_status(returning)->left_behind != nullptr; };
  const auto is_in_a_snapshot = [&] {
    const store::ManifestPtr newest = SimulatedCluster::store_status(returning)->newest_on_disk;
    return newest && newest->covered_everywhere().covers(order);
  };
  ASSERT_TRUE(world.run_until(is_in_a_snapshot, 20s));
  world.run_for(200ms);
  ASSERT_TRUE(is_giving_orders_again());
  begin_other_side();
  ASSERT_THAT(closures(), ElementsAre());

  // A node that cannot join drops from its logs all that its snapshot covers.
  for (const Machine* other : {&restored, &lagging}) {
    world.network().block_calls(returning, *other);
    world.network().block_calls(*other, returning);
  }
  returning.start();
  world.run_for(1min);
  world.network().mend_all();
  world.run_for(1min);
  EXPECT_THAT(closures(), ElementsAre("bridge"));
  EXPECT_FALSE(is_giving_orders_again());
}

// The manifest that the second fork leaves behind has itself passed over the order, so its rescue cannot restore that.
TEST_P(SecondFork, ExcusesNoOrderThatTheFirstLostWithItsWriter) {
  begin_lost_side();
  ASSERT_TRUE(close(returning, "bridge"));
  witness_.cut_power();
  begin_other_side();
  cluster.disks[GetParam() % 3].contents() = {};
  returning.start();
  witness_.start();
  world.run_for(30s);
  ASSERT_TRUE(tells_of_loss(cluster.call(lagging, client::kListOverrides, {})));

  begin_lost_side();
  begin_other_side();
  returning.start();
  world.run_for(1min);
  EXPECT_TRUE(tells_of_loss(cluster.call(lagging, client::kListOverrides, {})));
  EXPECT_TRUE(accept_loss());
  world.run_for(30s);
  EXPECT_THAT(closures(), ElementsAre());
}

// Here the writer is the one that goes back twice, so the second fork has a rescue of the order's own log.
TEST_P(SecondFork, ExcusesNoOrderThatTheFirstLostWithItsHolder) {
  begin_lost_side();
  ASSERT_TRUE(close(restored, "bridge"));
  witness_.cut_power();
  begin_other_side();
  cluster.disks[GetParam() % 3].contents() = {};
  returning.start();
  witness_.start();
  world.run_for(30s);
  ASSERT_TRUE(tells_of_loss(cluster.call(lagging, client::kListOverrides, {})));

  begin_lost_side();
  begin_other_side();
  returning.start();
  world.run_for(1min);
  EXPECT_TRUE(tells_of_loss(cluster.call(lagging, client::kListOverrides, {})));
}

TEST_P(SecondFork, NeedsNoOperatorForAnOrderThatCameBackAfterTheFirst) {
  for (const std::string name : {"bridge", "tunnel"}) {
    begin_lost_side();
    ASSERT_TRUE(close(restored, name));
    // By then only snapshots have the order.
    world.run_for(2min);
    begin_other_side();
    returning.start();
    world.run_for(1min);
  }
  EXPECT_THAT(closures(), ElementsAre("bridge", "tunnel"));
}

// Two of five machines go back. One node has the order, and another has only the snapshot before it.
TEST(PartlyRescuedFork, StaysStoppedUntilTheHolderOfTheOrderIsBack) {
  SimulatedCluster cluster{1, 5};
  simulation::World& world = cluster.world;
  const std::vector<Machine*>& nodes = cluster.ingest;
  Machine &holder = *nodes[2], &rescuer = *nodes[3], &lagging = *nodes[4];
  cluster.history.allow_fork();
  cluster.add_voting_query_node();
  world.run_for(20s);
  lagging.cut_power();
  world.run_for(10s);
  const SnapshotId before = cluster.newest()->id();
  ASSERT_TRUE(world.run_until([&] { return cluster.newest()->id() > before; }, 10s));
  world.run_for(500ms);
  const std::array volumes{cluster.disks[0].contents(), cluster.disks[1].contents()};
  world.run_for(1s);
  rescuer.cut_power();
  ASSERT_TRUE(Fork::close(cluster, holder, "bridge", 3));

  for (Machine* node : nodes) node->cut_power();
  for (const size_t node : {0, 1}) cluster.disks[node].contents() = volumes[node];
  for (Machine* node : {nodes[0], nodes[1], &lagging}) node->start();
  world.run_for(20s);
  rescuer.start();
  world.run_for(1min);
  EXPECT_TRUE(tells_of_loss(cluster.call(lagging, client::kListOverrides, {})));
  holder.start();
  world.run_for(1min);
  EXPECT_EQ(value_or_fail(cluster.call(lagging, client::kListOverrides, {})).overrides_size(), 1);
}

// A query node of release 0.10.0 names its target with neither an era nor a cluster.
class NoteWithNoEra : public FormerWriter {
 protected:
  void name_target(SnapshotId target) {
    snapshot::pb::Note note;
    note.mutable_sender()->set_url("http://old:1");
    note.set_target(target);
    for (Machine* node : {&restored, &lagging}) ASSERT_TRUE(cluster.call(*node, snapshot::kExchangeNotes, note));
  }
  // As after a salvage, the earlier cluster's ids are far ahead of the calendar.
  SnapshotId far_ahead() const { return cluster.newest()->id() + (SnapshotId{1} << 30); }
};

TEST_P(NoteWithNoEra, FromBeforeInitStopsNoStoreAndLiftsItsIds) {
  lost_ = far_ahead();
  name_target(lost_);
  expect_no_stop(20s);
  for (Machine* node : cluster.ingest) restart(*node, 5s);
  name_target(lost_);
  expect_no_stop(5s);
  expect_to_go_on();
}

TEST_P(NoteWithNoEra, StopsAStoreThatHasLostThatSnapshot) {
  if (GetParam() % 2 == 0) name_target(far_ahead());
  world.run_for(20s);
  witness_.cut_power();
  begin_lost_side();
  lose_data();
  name_target(lost_);
  world.run_for(2s);
  expect_stopped();
}

INSTANTIATE_TEST_SUITE_P(Seeds, NoteWithNoEra, testing::ValuesIn(simulation::seeds(2)));
INSTANTIATE_TEST_SUITE_P(Seeds, OvertakenOrder, testing::ValuesIn(simulation::seeds(2)));
INSTANTIATE_TEST_SUITE_P(Seeds, SecondFork, testing::ValuesIn(simulation::seeds(3)));
INSTANTIATE_TEST_SUITE_P(Seeds, StaleTarget, testing::ValuesIn(simulation::seeds(4)));
INSTANTIATE_TEST_SUITE_P(Seeds, AnchoredVolume, testing::ValuesIn(simulation::seeds(3)));
INSTANTIATE_TEST_SUITE_P(Seeds, SecondLoss, testing::ValuesIn(simulation::seeds(6)));
INSTANTIATE_TEST_SUITE_P(Seeds, MovedVolumes, testing::ValuesIn(simulation::seeds(2)));
INSTANTIATE_TEST_SUITE_P(Seeds, FormerWriter, testing::ValuesIn(simulation::seeds(4)));
INSTANTIATE_TEST_SUITE_P(Seeds, UnseenLostOrder, testing::ValuesIn(simulation::seeds(4)));
INSTANTIATE_TEST_SUITE_P(Seeds, LostOrder, testing::ValuesIn(simulation::seeds(4)));
INSTANTIATE_TEST_SUITE_P(Seeds, LostData, testing::ValuesIn(simulation::seeds(4)));

}  // namespace
}  // namespace kestrel::ingest
