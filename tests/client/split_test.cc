// Calls reach whichever node can serve them, whatever the view says. All times are simulated.
#include <gmock/gmock.h>

#include "client/balancer.h"
#include "client/methods.h"
#include "simulation/world/world.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using simulation::Machine;
using testing::IsEmpty;
using Names = std::vector<std::string>;

// Answers calls one after another, whatever they are.
struct Node {
  std::optional<Error> failure;
  bool has_lease = true;
  Duration cost = 0ms;
  Duration longest_queue = 1h;
  // A node that passes batches on to a side without a majority keeps them.
  bool keeps_batches = false;
  Instant free_at;
  Duration sync_time{0};
  int calls = 0;
  Machine* machine = nullptr;
};

const Error kNoMajority{Code::kUnavailable, "no majority", 500ms};
const Error kBusy{Code::kResourceExhausted, "busy", 1s};
const Destination kRegion = Destination::near(RegionId{0});

// A name's first letter gives its role.
class Split : public testing::Test {
 protected:
  Split() {
    for (const std::string& name : with_spares()) {
      Node& node = nodes[name];
      node.machine = &world.add_machine(url_of(name), [this, &node](Machine& machine) {
        machine.router().handle(kMatrix, [this, &node](const auto& call) { serve(node, call); });
        machine.router().handle(kPushProbes, [this, &node](const auto& call) {
          node.keeps_batches ? void(node.machine->after(1min, [call] {})) : serve(node, call);
        });
        return std::make_shared<int>();
      });
    }
    show(all);
  }
  ~Split() override { world.shut_down(); }

  Names with_spares() const {
    Names names = all;
    names.insert(names.end(), spares.begin(), spares.end());
    return names;
  }
  static std::string url_of(const std::string& name) { return "http://" + name + ":1"; }

  template <typename In, typename Out>
  void serve(Node& node, const net::Call<In, Out>& call) {
    ++node.calls;
    if (node.failure) {
      net::Response response = net::error_response(*node.failure);
      if (!node.has_lease && node.failure->code == Code::kNotFound) response.headers.add(kNoLeaseHeader, "1");
      return call.exchange().respond(std::move(response));
    }
    if (node.free_at - world.now() > node.longest_queue) return call.reply(tl::unexpected{kBusy});
    net::Headers headers;
    if (!node.has_lease) headers.add(kNoLeaseHeader, "1");
    node.free_at = std::max(node.free_at, world.now()) + node.cost;
    if (node.sync_time > 0s) headers.add(net::kSyncWaitHeader, std::to_string(to_ms(node.sync_time)));
    const Duration at_disk =
        node.sync_time > 0s ? 2 * node.sync_time - world.now().time_since_epoch() % node.sync_time : 0s;
    node.machine->after(node.free_at - world.now() + at_disk, [call, headers] { call.reply(Out{}, headers); });
  }

  // Each query node is a team, and all but q3 hold the one region.
  void show(const Names& live, const Names& drained = {}) {
    cluster::pb::Layout layout;
    cluster::pb::RegionPlacement& region = *layout.add_regions();
    for (const std::string& name : live) {
      if (name[0] == 'q' && name != "q3") region.add_replicas(layout.nodes_size());
      cluster::pb::Node& node = *layout.add_nodes();
      node.set_name(name);
      node.set_url(url_of(name));
      node.set_role(name[0] == 'q' ? cluster::pb::QUERY : cluster::pb::INGEST);
      node.set_team(name[0] == 'q' ? name[1] : 0);
    }
    layout.mutable_drained()->Add(drained.begin(), drained.end());
    views.publish(test::view_of(layout));
  }

  void start_client(const Names& seeds, bool detours = false) {
    Names urls;
    for (const std::string& name : seeds) urls.push_back(url_of(name));
    client = &world.add_machine("http://client:1", [=, this](Machine& machine) {
      return std::make_shared<Balancer>(machine, views, Seeds{urls, urls, detours});
    });
    world.run_for(1ms);
  }
  void cut_client_from(const Names& names) {
    for (const std::string& name : names) world.network().block_calls(*client, *nodes[name].machine);
  }

  auto count_outcome() {
    return [this](const auto& reply) { reply ? ++answered : ++failed[reply.error().code]; };
  }
  void query(const Destination& to = kRegion) {
    client->program<Balancer>()->call(to, kMatrix, {}, Effort::quick(client->now() + 300ms), count_outcome());
  }
  void large_query() {
    client->program<Balancer>()->call(Destination::holder_of(RegionId{0}), kMatrix, {},
                                      Effort::bulk(client->now() + 30s), count_outcome());
  }
  void push(const Destination& to = Destination::ingest()) {
    client->program<Balancer>()->call(to, kPushProbes, {}, Effort::push(client->now() + 10s), count_outcome());
  }
  void repeat(int times, Duration pause, const std::function<void()>& call) {
    for (int i = 0; i < times; ++i, world.run_for(pause)) call();
  }
  void expect_all_answered(int calls) {
    world.run_for(11s);
    EXPECT_THAT(failed, IsEmpty());
    EXPECT_EQ(answered, calls);
  }

  int relayed() { return nodes["q0"].calls + nodes["q1"].calls + nodes["q2"].calls + nodes["q3"].calls; }

  const Names all{"i0", "i1", "i2", "q0", "q1", "q2", "q3"};
  const Names spares{"i3", "i4"};
  std::map<std::string, Node> nodes;
  cluster::ViewSource views;
  int answered = 0;
  std::map<Code, int> failed;
  simulation::World world{1};
  Machine* client = nullptr;
};

TEST_F(Split, QueryNodesThatTheViewHasLostStillGetCalls) {
  start_client({"i1"});
  nodes["i1"].failure = Error{Code::kUnavailable, "no node is known to be up"};
  nodes["q0"].machine->cut_power();
  show({"i0", "i1", "i2"});
  repeat(2'000, 5ms, [&] { query(); });
  expect_all_answered(2'000);
}

TEST_F(Split, NodesThatHaveLeftGetNoCallsWhileOthersAnswer) {
  start_client({"i1"});
  show({"i0", "i1", "i2", "q0"}, {"q1"});
  repeat(200, 5ms, [&] { query(); });
  EXPECT_EQ(nodes["q0"].calls, 200);
  nodes["q0"].machine->kill();
  repeat(200, 5ms, [&] { query(); });
  EXPECT_EQ(nodes["q1"].calls, 0);
  expect_all_answered(400);
}

TEST_F(Split, CallsLeaveANodeWithNoLeaseThoughTheViewNamesNoOther) {
  start_client({"i0", "q0"});
  nodes["i0"].has_lease = nodes["q0"].has_lease = false;
  show({"i0", "q0"});
  repeat(10'000, 1ms, [&] { query(); });
  expect_all_answered(10'000);
  EXPECT_LT(nodes["q0"].calls + nodes["i0"].calls, 100);

  nodes["q0"].has_lease = true;
  nodes["q0"].calls = 0;
  repeat(1'000, 1ms, [&] { query(); });
  EXPECT_GT(nodes["q0"].calls, 990);
}

TEST_F(Split, CallsLeaveANodeWithNoLeaseThatFindsNoRoute) {
  start_client({"q0", "q1"});
  nodes["q0"].has_lease = false;
  nodes["q0"].failure = Error{Code::kNotFound, "no route"};
  show({"q0"});
  repeat(10'000, 1ms, [&] { query(); });
  EXPECT_LT(nodes["q0"].calls, 100);
}

TEST_F(Split, CallsSpreadAgainAtOnceWhenEveryNodeHasItsLeaseBack) {
  start_client({});
  views.publish(test::query_view({url_of("q0"), url_of("q1"), url_of("q2")}, {{0, 1, 2}}));
  for (auto& [name, node] : nodes) node.has_lease = false;
  repeat(100, 1ms, [&] { query(); });
  for (auto& [name, node] : nodes) node.has_lease = true, node.calls = 0;
  repeat(500, 1ms, [&] { query(); });
  for (const char* name : {"q0", "q1", "q2"}) EXPECT_GT(nodes[name].calls, 50) << name;
  expect_all_answered(600);
}

TEST_F(Split, ARareCallerFindsTheOneNodeThatHasALease) {
  start_client({});
  show({"q0", "q1", "q2"}, {"q3"});
  for (const char* fresh : {"q0", "q1", "q2"}) {
    for (auto& [name, node] : nodes) node.has_lease = name == fresh, node.calls = 0;
    repeat(5, 1min, [&] { query(); });
    EXPECT_GT(nodes[fresh].calls, 0) << fresh;
  }
}

TEST_F(Split, ACallerThatReachesOnlyTheSideWithNoLeaseIsAnswered) {
  start_client({"q0", "q1", "q2"});
  cut_client_from({"i1", "i2", "q1", "q2", "q3"});
  nodes["q0"].has_lease = false;
  show({"i0", "q0"});
  repeat(10'000, 1ms, [&] { query(); });
  repeat(20, 1s, [&] { query(); });
  expect_all_answered(10'020);
}

TEST_F(Split, ACallerThatIsCutFromEveryReplicaUsesAnotherQueryNode) {
  start_client({"q0"});
  cut_client_from({"q0", "q1", "q2"});
  repeat(1'000, 10ms, [&] { query(); });
  expect_all_answered(1'000);
}

TEST_F(Split, BatchesReachTheMajorityPastNodesThatWouldKeepThem) {
  start_client({"q0", "q1", "q2"});
  nodes["i0"].failure = kNoMajority;
  nodes["q1"].keeps_batches = nodes["q2"].keeps_batches = true;
  show({"i0", "q1", "q2"});
  repeat(400, 100ms, [&] { push(), query(); });
  expect_all_answered(800);
}

TEST_F(Split, BatchesOutlastAMomentInWhichOnlySuchANodeOrAFrozenOneTakesThem) {
  start_client({"q1"});
  nodes["q1"].keeps_batches = true;
  nodes["i2"].machine->pause();
  nodes["i0"].failure = nodes["i1"].failure = kNoMajority;
  repeat(20, 100ms, [&] { push(), query(); });
  nodes["i1"].failure.reset();
  repeat(80, 100ms, [&] { query(); });
  expect_all_answered(120);
}

TEST_F(Split, BatchesGoThroughAQueryNodeIfThatIsAllThatTheSenderReaches) {
  start_client({"q0"});
  cut_client_from({"i0", "i1", "i2"});
  repeat(600, 100ms, [&] { push(); });
  expect_all_answered(600);
}

// By the number of ingest nodes, and the pause between batches.
class Relays : public Split, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(Relays, AQueryNodeThatIsCutFromTheIngestNodesPushesThroughAnotherUntilTheCutHeals) {
  const Duration pause = std::get<1>(GetParam()) * 1ms;
  show(std::get<0>(GetParam()) == 5 ? with_spares() : all);
  start_client({});
  int sent = 0;
  const auto push_for = [&](Duration time) {
    repeat(static_cast<int>(time / pause), pause, [&] { ++sent, push(Destination::ingest_or_relay()); });
  };
  push_for(5s);
  EXPECT_EQ(relayed(), 0);
  cut_client_from({"i0", "i1", "i2", "i3", "i4"});
  push_for(40s);
  world.network().mend_all();
  push_for(15s);
  const int before = relayed();
  push_for(5s);
  EXPECT_EQ(relayed(), before);
  expect_all_answered(sent);
}

INSTANTIATE_TEST_SUITE_P(Split, Relays, testing::Combine(testing::Values(3, 5), testing::Values(5, 100, 2'500)));

TEST_F(Split, NoBatchWaitsHalfASecondForAnIngestNodeThatVanishes) {
  start_client({});
  repeat(300, 10ms, [&] { push(); });
  cut_client_from({"i0"});
  int sent = 300;
  repeat(300, 10ms, [&] {
    ++sent;
    client->program<Balancer>()->call(
        Destination::ingest(), kPushProbes, {}, Effort::push(client->now() + 10s),
        [this, made = world.now()](const auto& reply) { answered += reply && world.now() - made < 500ms; });
  });
  expect_all_answered(sent);
}

// It goes on answering, one batch after another, as over a narrow link.
TEST_F(Split, NoBatchWaitsOutItsDeadlineBehindOthersOnOneNodesNarrowLink) {
  start_client({});
  repeat(300, 10ms, [&] { push(); });
  nodes["i0"].cost = 30ms;
  repeat(1200, 0ms, [&] { push(); });
  expect_all_answered(1500);
}

TEST_F(Split, BatchesThatWaitForSlowDisksHoldBackNoOthers) {
  start_client({});
  repeat(500, 10ms, [&] { push(); });
  for (const char* name : {"i0", "i1", "i2"}) nodes[name].sync_time = 1s;
  repeat(3000, 10ms, [&] { push(); });
  expect_all_answered(3500);
}

TEST_F(Split, AQueryNodeThatReachesOnlyAMinorityPushesThroughAnother) {
  start_client({});
  nodes["i0"].failure = kNoMajority;
  cut_client_from({"i1", "i2"});
  repeat(300, 100ms, [&] { push(Destination::ingest_or_relay()); });
  expect_all_answered(300);
}

TEST_F(Split, NoBatchIsRelayedToIngestNodesThatRefuseOrAreSlowOrHaveLostAMinority) {
  start_client({});
  nodes["i0"].machine->pause();
  for (const std::optional<Error>& failure : std::vector<std::optional<Error>>{{}, kNoMajority, kBusy}) {
    for (const char* name : {"i1", "i2"}) nodes[name].failure = failure, nodes[name].cost = 400ms;
    repeat(200, 100ms, [&] { push(Destination::ingest_or_relay()); });
  }
  world.run_for(11s);
  EXPECT_EQ(relayed(), 0);
}

TEST_F(Split, WithEveryIngestNodeFrozenFewBatchesAreRelayed) {
  start_client({});
  for (auto& [name, node] : nodes) name[0] == 'i' ? node.machine->pause() : void(node.failure = kNoMajority);
  repeat(3'000, 10ms, [&] { push(Destination::ingest_or_relay()); });
  world.run_for(11s);
  EXPECT_LT(relayed(), 1'000) << "most should be copies of the first second's";
}

// Three nodes that answer 300 trips a second together.
class ManyTrips : public Split {
 protected:
  ManyTrips() {
    start_client({});
    for (auto& [name, node] : nodes) node.cost = 10ms;
  }
  void send_trips(int count, Duration pause) {
    repeat(count, pause, [&] {
      Effort effort = Effort::quick(client->now() + 300ms);
      effort.yields = true;
      client->program<Balancer>()->call(kRegion, kMatrix, {}, effort, count_outcome());
    });
  }
  void send_large_call() {
    client->program<Balancer>()->call(kRegion, kMatrix, {}, Effort::large(client->now() + 10s),
                                      [&](const auto& reply) { large_calls_answered.push_back(reply.has_value()); });
  }

  std::vector<bool> large_calls_answered;
};

TEST_F(ManyTrips, NoLargeCallIsSentWhileTripsAreRefusedUnsent) {
  send_trips(3'000, 1ms);
  ASSERT_GT(failed[Code::kResourceExhausted], 500);
  for (int i = 0; i < 30; ++i) {
    send_large_call();
    send_trips(100, 1ms);
  }
  EXPECT_EQ(large_calls_answered, std::vector<bool>(30, false));
}

TEST_F(ManyTrips, ButOneIsSoonAfterTheOverload) {
  send_trips(3'000, 1ms);
  send_trips(150, 10ms);
  send_large_call();
  world.run_for(1s);
  EXPECT_THAT(large_calls_answered, testing::ElementsAre(true));
}

TEST_F(ManyTrips, AndLargeCallsRideOutAStallThatCostsTrips) {
  send_trips(200, 5ms);
  for (auto& [name, node] : nodes) node.free_at = world.now() + 2s;
  for (int i = 0; i < 12; ++i) {
    send_large_call();
    send_trips(40, 5ms);
  }
  world.run_for(11s);
  ASSERT_GT(failed[Code::kResourceExhausted], 100);
  EXPECT_EQ(large_calls_answered, std::vector<bool>(12, true));
}

TEST_F(Split, ARelayedBatchDoesNotWaitBehindOthers) {
  start_client({});
  cut_client_from({"i0", "i1", "i2"});
  repeat(20, 100ms, [&] { push(); });
  Effort once = Effort::push(client->now() + 10s);
  once.persist = false;
  client->program<Balancer>()->call(Destination::ingest(), kPushProbes, {}, once, count_outcome());
  world.run_for(10ms);
  EXPECT_THAT(failed, testing::ElementsAre(std::pair{Code::kUnavailable, 1}));
  world.run_for(11s);
}

// The majority takes one and a third times the load, but not for the first 15 s. It does every call that reaches it.
TEST_F(Split, AnOverloadedMajorityGetsFewSecondCopiesAndRecovers) {
  start_client({"q0", "q1", "q2"});
  nodes["i0"].failure = kNoMajority;
  nodes["q0"].keeps_batches = nodes["q1"].keeps_batches = nodes["q2"].keeps_batches = true;
  show({"i0", "q0", "q1", "q2"});
  const auto copies_of = [&](int batches, Duration cost) {
    nodes["i1"].cost = nodes["i2"].cost = cost;
    nodes["i1"].calls = nodes["i2"].calls = answered = 0;
    failed.clear();
    repeat(batches, 1ms, [&] { push(); });
    return nodes["i1"].calls + nodes["i2"].calls;
  };
  EXPECT_LT(copies_of(15'000, 6ms), 15'000);
  copies_of(10'000, 1500us);
  EXPECT_LT(copies_of(10'000, 1500us), 1.05 * answered);
  EXPECT_THAT(failed, IsEmpty());
  EXPECT_GE(answered, 9'500);
}

TEST_F(Split, ALaterRefusalDoesNotHideThatABatchMayBeStored) {
  start_client({});
  for (auto& [name, node] : nodes) node.failure = kNoMajority;
  nodes["i2"].machine->kill();
  push();
  world.run_for(11s);
  EXPECT_THAT(std::exchange(failed, {}), testing::ElementsAre(std::pair{Code::kUnavailable, 1}));

  nodes["i1"].failure = Error{Code::kDeadlineExceeded, "no majority has confirmed it"};
  push();
  world.run_for(100ms);
  nodes["i1"].failure = kNoMajority;
  world.run_for(11s);
  EXPECT_THAT(failed, testing::ElementsAre(std::pair{Code::kDeadlineExceeded, 1}));
}

TEST_F(Split, AStrangerAtALostNodesAddressFailsNoCall) {
  start_client({});
  show({"q0", "q1"}, {"q3"});
  for (const Code code : {Code::kUnauthenticated, Code::kUnimplemented, Code::kUnknown}) {
    nodes["q2"].failure = Error{code, "who are you?"};
    nodes["q0"].free_at = nodes["q1"].free_at = world.now() + 100ms;
    repeat(100, 100ms, [&] { query(); });
  }
  EXPECT_GE(nodes["q2"].calls, 3);
  expect_all_answered(300);
}

TEST_F(Split, ALostNodeIsBelievedAboutTheCallItself) {
  start_client({});
  show({"i0"});
  for (auto& [name, node] : nodes) node.failure = Error{Code::kNotFound, "no route"};
  query();
  world.run_for(1s);
  EXPECT_THAT(failed, testing::ElementsAre(std::pair{Code::kNotFound, 1}));
}

TEST_F(Split, AQueryNodeGoesRoundACutFromItsFirstMoment) {
  start_client({}, true);
  cut_client_from({"q0", "q1", "q2", "q3"});
  repeat(300, 3ms, [&] { query(Destination::holder_of(RegionId{0})); });
  expect_all_answered(300);
}

TEST_F(Split, AQueryWhoseDeadlinePassedBeforeItWasSentBlamesNoNode) {
  start_client({});
  client->program<Balancer>()->call(kRegion, kMatrix, {}, Effort::quick(client->now()), count_outcome());
  world.run_for(1ms);
  EXPECT_THAT(failed, testing::ElementsAre(std::pair{Code::kDeadlineExceeded, 1}));

  // For a batch, that code would say that it may have been stored.
  failed.clear();
  client->program<Balancer>()->call(Destination::ingest(), kPushProbes, {}, Effort::push(client->now()),
                                    count_outcome());
  world.run_for(1ms);
  EXPECT_THAT(failed, testing::ElementsAre(std::pair{Code::kUnavailable, 1}));
}

TEST_F(Split, ALargeCallGoesRoundACutSoon) {
  start_client({}, true);
  cut_client_from({"q0", "q1", "q2", "q3"});
  large_query();
  world.run_for(3s);
  EXPECT_EQ(answered, 1);
  large_query();
  world.run_for(1s);
  EXPECT_EQ(answered, 2);
  world.run_for(17s);
  expect_all_answered(2);
}

TEST_F(Split, ALargeCallLeavesAFrozenNodeSoonAndComesBackToIt) {
  start_client({});
  show({"q0", "q1"}, {"q2", "q3"});
  for (const auto& [frozen, other] : {std::pair{"q0", "q1"}, {"q1", "q0"}, {"q0", "q1"}}) {
    nodes[frozen].machine->pause();
    answered = nodes[other].calls = 0;
    large_query();
    world.run_for(700ms);
    EXPECT_EQ(answered, 1) << frozen;
    EXPECT_EQ(nodes[other].calls, 1);
    nodes[frozen].machine->resume();
    world.run_for(1s);
  }
}

TEST_F(Split, ALargeCallThatIsBeingWorkedOnGetsNoSecondCopyThoughEitherSideStalls) {
  start_client({}, true);
  for (auto& [name, node] : nodes) node.cost = 3500ms;
  large_query();
  for (const char* name : {"q0", "q1", "q2"}) {
    nodes[name].machine->pause();
    world.run_for(290ms);
    nodes[name].machine->resume();
    world.run_for(110ms);
  }
  repeat(4, 1ms, [&] { client->pause(), world.run_for(500ms), client->resume(); });
  expect_all_answered(1);
  EXPECT_EQ(client->program<Balancer>()->hedges(), 0);
}

TEST_F(Split, ALargeCallIsSeldomRepeatedToNodesThatRefuseItWhileAnotherIsLost) {
  start_client({});
  show({"q0", "q1"}, {"q2", "q3"});
  nodes["q0"].machine->pause();
  nodes["q1"].failure = kBusy;
  large_query();
  world.run_for(10s);
  EXPECT_LE(nodes["q1"].calls, 5);
  nodes["q1"].failure.reset();
  expect_all_answered(1);
}

TEST_F(Split, AQueryNodeTakesNoDetourRoundReplicasThatAreOnlyBusy) {
  start_client({}, true);
  for (auto& [name, node] : nodes) node.cost = 8ms, node.longest_queue = 200ms;
  nodes["q0"].machine->pause();
  repeat(1'000, 3ms, [&] { query(Destination::holder_of(RegionId{0})); });
  EXPECT_EQ(nodes["i0"].calls + nodes["i1"].calls + nodes["i2"].calls, 0);
  world.run_for(1min);
}

}  // namespace
}  // namespace kestrel::client
