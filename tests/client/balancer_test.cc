// The balancer against nodes in trouble, in simulated time.
#include "client/balancer.h"

#include <gmock/gmock.h>

#include "base/timers.h"
#include "client/methods.h"
#include "simulation/world/world.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using simulation::Machine;

constexpr Duration kDeadline = 300ms;

// Answers calls one after another, whatever they are.
struct Node {
  Duration cost = 0ms;
  std::optional<Error> failure;
  Instant free_at;
  // A call that takes longer costs as much, but fails, as a batch does that no majority has confirmed in time.
  Duration patience = Duration::max();
  int calls = 0;
};

struct Tally {
  int answered = 0;
  std::map<Code, int> failed;
};

class TroubledNodes : public testing::Test {
 protected:
  // Region 0 is on three nodes, and region 1 on a fourth. The fifth is the client's seed.
  TroubledNodes() {
    std::vector<std::string> urls;
    for (Node& node : nodes) {
      urls.push_back(fmt::format("http://node{}:1", machines.size()));
      machines.push_back(&world.add_machine(urls.back(), [this, &node](Machine& machine) {
        machine.router().handle(kMatrix, [this, &node, &machine](const auto& call) {
          ++node.calls;
          if (node.failure) return call.reply(tl::unexpected{*node.failure});
          node.free_at = std::max(node.free_at, world.now()) + node.cost;
          const Duration wait = node.free_at - world.now();
          machine.after(wait, [call, is_late = wait > node.patience] {
            is_late ? call.reply(error(Code::kDeadlineExceeded, "not confirmed")) : call.reply(v1::MatrixResponse{});
          });
        });
        return std::make_shared<int>();
      }));
    }
    views.publish(test::query_view(urls, {{0, 1, 2}, {3}}));
    client = &world.add_machine("http://client:1", [&](Machine& machine) {
      return std::make_shared<Balancer>(machine, views, Seeds{{urls.back()}, {urls.begin(), urls.begin() + 3}});
    });
    world.run_for(1ms);
  }
  ~TroubledNodes() override { world.shut_down(); }

  void call(Tally& tally, bool yields, uint32_t region = 0, bool is_long = false) {
    Effort effort = Effort::quick(client->now() + kDeadline);
    effort.yields = yields;
    effort.is_long = is_long;
    client->program<Balancer>()->call(
        Destination::near(RegionId{region}), kMatrix, {}, effort,
        [&tally](const auto& reply) { reply ? ++tally.answered : ++tally.failed[reply.error().code]; });
  }
  // Each millisecond, one matching call and so many trips.
  void offer(Duration time, int trips_each_ms) {
    for (const Instant end = world.now() + time; world.now() < end; world.run_for(1ms)) {
      client->post([=, this] {
        call(matching, false);
        for (int trip = 0; trip < trips_each_ms; ++trip) call(trips, true);
      });
    }
  }
  // Twenty batches a second.
  void push_slowly(Tally& tally, Duration time) {
    for (const Instant end = world.now() + time; world.now() < end; world.run_for(50ms)) {
      client->program<Balancer>()->call(
          Destination::ingest(), kMatrix, {}, Effort::push(client->now() + 10s),
          [&tally](const auto& reply) { reply ? ++tally.answered : ++tally.failed[reply.error().code]; });
    }
  }
  void freeze_while_pushing(Tally& tally, Duration time) {
    for (Machine* machine : machines) machine->pause();
    push_slowly(tally, time);
    for (Machine* machine : machines) machine->resume();
  }
  void expect_full_service_within_a_deadline() {
    offer(kDeadline, 9);
    matching = trips = {};
    offer(1s, 9);
    EXPECT_THAT(matching.failed, testing::IsEmpty());
    EXPECT_THAT(trips.failed, testing::IsEmpty());
  }
  int attempts() const {
    int sum = 0;
    for (const Node& node : nodes) sum += node.calls;
    return sum;
  }

  std::array<Node, 5> nodes;
  cluster::ViewSource views;
  Tally matching;
  Tally trips;
  simulation::World world{1};
  std::vector<Machine*> machines;
  Machine* client;
};

TEST_F(TroubledNodes, ASuddenOverloadCostsNoMatchingCallAndKeepsTheNodesBusy) {
  for (Node& node : nodes) node.cost = 300us;
  offer(3s, 19);
  world.run_for(1s);
  EXPECT_THAT(matching.failed, testing::IsEmpty());
  EXPECT_GT(matching.answered + trips.answered, 0.9 * 30'000);
  EXPECT_GT(trips.failed[Code::kResourceExhausted], 25'000);
}

TEST_F(TroubledNodes, AStallOfTheClientCostsNoCall) {
  for (Node& node : nodes) node.cost = 100us;
  for (int stall = 0; stall < 3; ++stall) {
    offer(200ms, 9);
    for (int trip = 0; trip < 500; ++trip) call(trips, true);
    client->pause();
    offer(100ms, 9);
    client->resume();
  }
  world.run_for(1s);
  EXPECT_THAT(trips.failed, testing::IsEmpty());
  EXPECT_EQ(trips.answered, 3 * (300 * 9 + 500));
}

TEST_F(TroubledNodes, RefusedTripsStayWithTheClient) {
  for (int node = 0; node < 3; ++node) nodes[node].failure = Error{Code::kResourceExhausted, "busy", 1s};
  offer(1s, 49);
  EXPECT_LT(attempts(), 50'000 / 5);
  EXPECT_EQ(nodes[4].calls, 0) << "the seed would only pass the work back";
  world.run_for(1s);
}

// Nodes refuse only the caller that is beyond its share.
TEST_F(TroubledNodes, OneCallersRefusalsHoldBackNoOtherCallersTrips) {
  for (Node& node : nodes) node.failure = Error{Code::kResourceExhausted, "busy", 1s};
  offer(200ms, 49);
  for (Node& node : nodes) node = {.cost = 100us};
  for (Machine* machine : machines) machine->pause();
  offer(5ms, 49);
  const int before = attempts();
  Effort effort = Effort::quick(client->now() + kDeadline);
  effort.yields = true;
  effort.caller = 1;
  Tally other;
  for (int trip = 0; trip < 100; ++trip) {
    client->program<Balancer>()->call(Destination::near(RegionId{0}), kMatrix, {}, effort,
                                      [&other](const auto& reply) { other.answered += reply ? 1 : 0; });
  }
  for (Machine* machine : machines) machine->resume();
  world.run_for(10ms);
  EXPECT_GE(attempts() - before, 100);
  EXPECT_EQ(other.answered, 100);
  world.run_for(1s);
}

TEST_F(TroubledNodes, AnOverloadedRegionHoldsBackNoOtherRegionsTrips) {
  for (const int node : {0, 1, 2, 4}) nodes[node].cost = 1ms;
  Tally elsewhere;
  for (int ms = 0; ms < 3'000; ++ms) {
    call(elsewhere, true, 1);
    offer(1ms, 19);
  }
  world.run_for(1s);
  EXPECT_GT(trips.failed[Code::kResourceExhausted], 40'000);
  EXPECT_EQ(elsewhere.answered, 3'000);
}

TEST_F(TroubledNodes, AMatchingCallOutlastsAMomentInWhichEveryReplicaRefuses) {
  for (Node& node : nodes) node.failure = Error{Code::kResourceExhausted, "busy", 1s};
  call(matching, false);
  world.run_for(30ms);
  for (Node& node : nodes) node.failure.reset();
  world.run_for(kDeadline);
  EXPECT_EQ(matching.answered, 1);
}

TEST_F(TroubledNodes, OneIngestNodeThatRefusesCostsNoBatch) {
  nodes[0].failure = Error{Code::kResourceExhausted, "slow disk", 200ms};
  Tally pushes;
  for (int batch = 0; batch < 10'000; ++batch, world.run_for(1ms)) {
    client->program<Balancer>()->call(
        Destination::ingest(), kMatrix, {}, Effort::push(client->now() + 10s),
        [&](const auto& reply) { pushes.answered += static_cast<int>(reply.has_value()); });
  }
  world.run_for(1s);
  EXPECT_EQ(pushes.answered, 10'000);
}

// The nodes take one and a half times the load, but not for the first 15 s. They do every call that reaches them.
TEST_F(TroubledNodes, BatchesThatTimeOutDoNotKeepTheIngestNodesOverloaded) {
  Tally pushes;
  const auto push_for = [&](Duration time) {
    for (const Instant end = world.now() + time; world.now() < end; world.run_for(1ms)) {
      client->program<Balancer>()->call(
          Destination::ingest(), kMatrix, {}, Effort::push(client->now() + 10s),
          [&](const auto& reply) { reply ? ++pushes.answered : ++pushes.failed[reply.error().code]; });
    }
  };
  for (Node& node : nodes) node.cost = 8ms;
  push_for(15s);
  for (Node& node : nodes) node.cost = 2ms;
  push_for(10s);
  pushes = {};
  const int attempts_before = attempts();
  push_for(10s);
  EXPECT_THAT(pushes.failed, testing::IsEmpty());
  EXPECT_NEAR(pushes.answered, 10'000, 500);
  EXPECT_LT(attempts() - attempts_before, 10'500);
}

TEST_F(TroubledNodes, AFreezeStartsNoCollapseWhereBatchesTakeHalfOfTheLinks) {
  for (Node& node : nodes) node = {.cost = 75ms, .patience = 3s};
  Tally pushes;
  for (const Duration freeze : {5s, 10s, 35s}) {
    push_slowly(pushes, 5s);
    freeze_while_pushing(pushes, freeze);
    push_slowly(pushes, timers::kRecoveredWithin);
    pushes = {};
    const int attempts_before = attempts();
    push_slowly(pushes, 20s);
    EXPECT_THAT(pushes.failed, testing::IsEmpty()) << to_seconds(freeze);
    EXPECT_NEAR(attempts() - attempts_before, 400, 20) << to_seconds(freeze);
  }
}

TEST_F(TroubledNodes, BatchesWaitOutAFreezeThatIsShorterThanTheirDeadline) {
  for (Node& node : nodes) node.cost = 2ms;
  Tally pushes;
  push_slowly(pushes, 5s);
  freeze_while_pushing(pushes, 8s);
  push_slowly(pushes, 5s);
  EXPECT_THAT(pushes.failed, testing::IsEmpty());
  EXPECT_EQ(pushes.answered, 18 * 20);
}

// A load balancer tries another node after `unavailable`, but not after `resource_exhausted`.
TEST_F(TroubledNodes, ASenderThatHearsNoIngestNodeDoesNotBlameTheLoad) {
  Tally pushes;
  freeze_while_pushing(pushes, 30s);
  EXPECT_GT(pushes.failed[Code::kUnavailable], 300);
  EXPECT_EQ(pushes.failed[Code::kResourceExhausted], 0);
}

TEST_F(TroubledNodes, NodesThatAreStartingGetLittleMoreThanTheLoadAndServeAtOnce) {
  for (Node& node : nodes) node.failure = Error{Code::kUnavailable, "no snapshot yet"};
  offer(2s, 9);
  EXPECT_LT(attempts(), 1.1 * 20'000);

  for (Node& node : nodes) node.failure.reset();
  expect_full_service_within_a_deadline();
}

TEST_F(TroubledNodes, DeadNodesGetOnlyTrialsAndServeOnceTheyAreBack) {
  for (Machine* machine : machines) machine->kill();
  offer(2s, 9);
  EXPECT_LT(world.network().messages(), 20'000 / 5);

  machines[1]->start();
  expect_full_service_within_a_deadline();
}

TEST_F(TroubledNodes, LongCallsAreSentOnceToNodesThatWorkAndAgainPastOneThatIsSilent) {
  for (Node& node : nodes) node.cost = 15ms;
  Tally places;
  const auto offer_places = [&] {
    for (int calls = 0; calls < 100; ++calls, world.run_for(10ms)) call(places, false, 0, true);
    world.run_for(kDeadline);
  };
  offer_places();
  EXPECT_EQ(attempts(), 100);
  machines[0]->pause();
  offer_places();
  EXPECT_EQ(places.answered, 200);
}

TEST_F(TroubledNodes, MatchingCallsAreHedgedThoughTripsHaveSpentTheirBudget) {
  nodes[3].failure = Error{Code::kUnavailable, "behind"};
  nodes[4].failure = nodes[3].failure;
  for (int trip = 0; trip < 2'000; ++trip) call(trips, true, 1);
  world.run_for(1s);
  machines[0]->pause();
  machines[1]->pause();
  for (int calls = 0; calls < 20; ++calls) call(matching, false);
  world.run_for(100ms);
  EXPECT_EQ(matching.answered, 20);
}

}  // namespace
}  // namespace kestrel::client
