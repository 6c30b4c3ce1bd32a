// What the ingest nodes say of one receipt while snapshots are switched.
#include <gtest/gtest.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {
namespace {

v1::CheckReceiptRequest push_one_probe(SimulatedCluster& cluster) {
  v1::PushProbesRequest push;
  v1::Probe& probe = *push.add_probes();
  probe.set_driver("one");
  probe.set_unix_ms(cluster.ingest[0]->unix_ms());
  probe.set_lon(10.001);
  probe.set_lat(45);
  v1::CheckReceiptRequest request;
  request.set_receipt(value_or_fail(cluster.call(*cluster.ingest[0], client::kPushProbes, push)).receipt());
  return request;
}

TEST(Receipts, NoNodeDeniesOneThatAnotherHasConfirmedThoughNotesAreLate) {
  constexpr int kBatches = 12;
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  cluster.add_voting_query_node();
  world.run_for(20s);
  world.network().set_weather({.most_delay = 150ms});

  for (int batch = 0; batch < kBatches; ++batch) {
    const v1::CheckReceiptRequest request = push_one_probe(cluster);

    // Each node asks itself, so that the weather delays only the notes.
    size_t confirmed = 0;
    size_t denied = 0;
    size_t waiting = 0;
    const auto ask = [&](simulation::Machine& node) {
      ++waiting;
      net::call(node, node.url(), client::kCheckReceipt, request, 5s,
                [&, is_late = confirmed > 0](const Result<v1::CheckReceiptResponse>& reply) {
                  --waiting;
                  confirmed += reply && reply->snapshot_id() != 0 && !reply->not_in_service();
                  denied += is_late && reply && reply->snapshot_id() == 0;
                });
    };
    for (const Instant end = world.now() + 30s; confirmed < 100 && world.now() < end; world.run_for(10ms)) {
      for (simulation::Machine* node : cluster.ingest) ask(*node);
    }
    ASSERT_TRUE(world.run_until([&] { return waiting == 0; }, 6s));
    ASSERT_GE(confirmed, 100);
    EXPECT_EQ(denied, 0) << "batch " << batch;
  }
}

TEST(Receipts, NorOneThatANodeHasConfirmedWhichIsCutFromTheQueryNodesAlone) {
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  simulation::Machine& voter = cluster.add_voting_query_node();
  world.run_for(20s);
  simulation::Machine& lone = *cluster.ingest[2];
  world.network().cut(lone, voter);
  world.network().cut(voter, lone);
  world.run_for(2s);

  const v1::CheckReceiptRequest request = push_one_probe(cluster);
  const auto covering = [&](simulation::Machine& node) {
    return cluster.call(node, client::kCheckReceipt, request).transform(&v1::CheckReceiptResponse::snapshot_id);
  };
  const auto denies = [&](simulation::Machine* node) { return covering(*node).value_or(1) == 0; };
  bool is_denied = false;
  for (const Instant end = world.now() + 15s; world.now() < end && !is_denied; world.run_for(10ms)) {
    is_denied = covering(lone).value_or(0) != 0 && std::ranges::any_of(cluster.ingest, denies);
  }
  EXPECT_FALSE(is_denied);
  const auto says_in_service = [&] {
    const v1::CheckReceiptResponse reply = value_or_fail(cluster.call(lone, client::kCheckReceipt, request));
    EXPECT_NE(reply.snapshot_id(), 0);
    return !reply.not_in_service();
  };
  EXPECT_TRUE(says_in_service());

  // The ingest nodes must not keep each other's word alive, however late their notes are.
  voter.kill();
  world.network().set_weather({.most_delay = 150ms});
  world.run_for(3s);
  EXPECT_FALSE(says_in_service());
}

TEST(Receipts, NorOneThatANodeConfirmsWhichIsTheFirstToMissTheQueryNodes) {
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  simulation::Machine& voter = cluster.add_voting_query_node();
  world.network().set_weather({.most_delay = 40ms});
  for (int outage = 0; outage < 8; ++outage) {
    world.run_for(15s);
    ASSERT_TRUE(world.run_until([&, last = cluster.newest()] { return cluster.newest() != last; }, 10s));
    const v1::CheckReceiptRequest request = push_one_probe(cluster);
    world.run_for(4500ms);  // The next snapshot is committed before the silence counts.
    voter.pause();
    size_t confirmed = 0;
    size_t denied = 0;
    size_t waiting = 0;
    for (const Instant end = world.now() + 3s; world.now() < end; world.run_for(10ms)) {
      for (simulation::Machine* node : cluster.ingest) {
        ++waiting;
        net::call(*node, node->url(), client::kCheckReceipt, request, 5s,
                  [&, is_late = confirmed > 0](const Result<v1::CheckReceiptResponse>& reply) {
                    --waiting;
                    confirmed += reply && reply->snapshot_id() != 0;
                    denied += is_late && reply && reply->snapshot_id() == 0;
                  });
      }
    }
    ASSERT_TRUE(world.run_until([&] { return waiting == 0; }, 6s));
    EXPECT_GT(confirmed, 0);
    EXPECT_EQ(denied, 0) << "outage " << outage;
    voter.resume();
  }
}

TEST(Receipts, NorOneThatWasConfirmedWhileTheQueryNodesWereAway) {
  SimulatedCluster cluster{1};
  simulation::World& world = cluster.world;
  simulation::Machine& voter = cluster.add_voting_query_node();
  world.run_for(20s);
  voter.pause();
  world.run_for(3s);
  const v1::CheckReceiptRequest request = push_one_probe(cluster);
  world.run_for(12s);
  ASSERT_TRUE(value_or_fail(cluster.call(*cluster.ingest[0], client::kCheckReceipt, request)).not_in_service());

  voter.resume();
  for (const Instant end = world.now() + 10s; world.now() < end; world.run_for(10ms)) {
    for (simulation::Machine* node : cluster.ingest) {
      const auto reply = cluster.call(*node, client::kCheckReceipt, request);
      ASSERT_TRUE(!reply || reply->snapshot_id() != 0);
    }
  }
  EXPECT_FALSE(value_or_fail(cluster.call(*cluster.ingest[0], client::kCheckReceipt, request)).not_in_service());
  const v1::CheckReceiptRequest later = push_one_probe(cluster);
  EXPECT_EQ(value_or_fail(cluster.call(*cluster.ingest[0], client::kCheckReceipt, later)).snapshot_id(), 0);
}

}  // namespace
}  // namespace kestrel::ingest
