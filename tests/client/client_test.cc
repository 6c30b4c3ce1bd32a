#include "client/client.h"

#include <deque>

#include "client/balancer.h"
#include "client/methods.h"
#include "net/echo_server.h"
#include "net/unknown_fields.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using net::FailsWith;
using MatrixCall = net::Call<v1::MatrixRequest, v1::MatrixResponse>;

// A node that answers from one snapshot, fails with one error, or never answers.
struct FakeNode {
  explicit FakeNode(std::optional<Result<SnapshotId>> behaviour) {
    router.handle(kMatrix, [this, behaviour](const MatrixCall& call) {
      ++calls;
      if (!behaviour) return held.push_back(call);
      if (!*behaviour) return call.reply(error_of(*behaviour));
      if (**behaviour < call.request().min_snapshot()) return call.reply(error(Code::kUnavailable, "behind"));
      v1::MatrixResponse response;
      response.mutable_snapshot()->set_id(**behaviour);
      call.reply(response);
    });
    router.handle(kPushProbes, [](const auto& call) { call.reply(v1::PushProbesResponse{}); });
    server.start(router);
  }
  ~FakeNode() { server.stop(); }

  std::atomic<int> calls{0};
  net::Router router;
  net::Server server{{}};
  std::vector<MatrixCall> held;
};

Options options_for(const std::deque<FakeNode>& nodes) {
  Options options{.query_deadline = net::kPatience, .threads = 2};
  for (const FakeNode& node : nodes) options.urls.push_back(node.server.url());
  return options;
}

TEST(Client, NeverGoesBackToAnOlderSnapshot) {
  std::deque<FakeNode> nodes;
  for (const SnapshotId id : {1, 2, 3}) nodes.emplace_back(id);
  Client client{options_for(nodes)};
  SnapshotId seen = 0;
  for (int i = 0; i < 200; ++i) {
    const SnapshotId id = value_or_fail(client.matrix({})).snapshot().id();
    ASSERT_GE(id, std::exchange(seen, id));
  }
  EXPECT_EQ(seen, 3);
}

TEST(Client, IsAnsweredWhileOneNodeIsSilentAndOneIsDead) {
  std::deque<FakeNode> nodes;
  nodes.emplace_back(std::nullopt);
  nodes.emplace_back(1).server.stop();
  nodes.emplace_back(2);
  Client client{options_for(nodes)};
  for (int i = 0; i < 100; ++i) ASSERT_EQ(value_or_fail(client.matrix({})).snapshot().id(), 2);
  EXPECT_LT(nodes[0].calls, 50);
}

TEST(Client, IsRefusedForAFieldThatTheNodeDoesNotKnowAtAnyDepth) {
  std::deque<FakeNode> nodes;
  nodes.emplace_back(1);
  Client client{options_for(nodes)};
  const auto add_field = [](google::protobuf::Message& to, int number) {
    to.GetReflection()->MutableUnknownFields(&to)->AddVarint(number, 1);
  };
  v1::MatrixRequest request;
  request.add_sources();
  add_field(*request.add_sources(), v1::Point::kLonFieldNumber);  // Known, but not as a whole number.
  EXPECT_THAT(client.matrix(request), FailsWith(Code::kInvalidArgument, "field 1 in a kestrel.v1.Point"));
  request.clear_sources();
  add_field(request, 9001);
  EXPECT_THAT(client.matrix(request), FailsWith(Code::kInvalidArgument, "field 9001 in a kestrel.v1.MatrixRequest"));
  EXPECT_EQ(nodes[0].calls, 0);

  v1::NavigateResponse deep;
  EXPECT_TRUE(net::check_all_fields_known(deep));
  add_field(*deep.mutable_best()->add_legs()->mutable_end(), 77);
  EXPECT_THAT(net::check_all_fields_known(deep), FailsWith(Code::kInvalidArgument, "77 in a kestrel.v1.Position"));
}

TEST(Client, DoesNotRetryBadInput) {
  std::deque<FakeNode> nodes;
  nodes.emplace_back(error(Code::kInvalidArgument, "no points"));
  Client client{options_for(nodes)};
  EXPECT_THAT(client.matrix({}), FailsWith(Code::kInvalidArgument, "no points"));
  EXPECT_EQ(nodes[0].calls, 1);
}

TEST(Client, GivesUpAtItsDeadline) {
  FakeNode silent{std::nullopt};
  Client client{{.urls = {silent.server.url()}, .query_deadline = 50ms}};
  EXPECT_THAT(client.matrix({}), FailsWith(Code::kDeadlineExceeded, ""));
}

TEST(Client, TakesTheLongestDurationForADeadline) {
  FakeNode node{1};
  constexpr Duration kForEver = Duration::max();
  Client client{
      {.urls = {node.server.url()}, .query_deadline = kForEver, .bulk_deadline = kForEver, .push_deadline = kForEver}};
  v1::MatrixRequest large;
  for (int i = 0; i < 20; ++i) {
    large.add_sources();
    large.add_targets();
  }
  EXPECT_TRUE(client.matrix({}));
  EXPECT_TRUE(client.matrix(large));
  EXPECT_TRUE(client.push_probes({}));
}

TEST(Client, CancelsCallsWhenItIsClosed) {
  FakeNode silent{std::nullopt};
  std::optional<Code> code;
  Client{{.urls = {silent.server.url()}, .query_deadline = net::kPatience}}.matrix(
      {}, [&](const auto& answer) { code = answer.error().code; });
  EXPECT_EQ(code, Code::kCanceled);
}

TEST(Client, CancelsCallsOnItsOwnThread) {
  FakeNode silent{std::nullopt};
  std::optional<std::thread::id> called_on;
  Client{{.urls = {silent.server.url()}, .query_deadline = net::kPatience}}.matrix(
      {}, [&](const auto&) { called_on = std::this_thread::get_id(); });
  EXPECT_THAT(called_on, testing::Optional(testing::Ne(std::this_thread::get_id())));
}

TEST(Client, TakesATokenAsItIsReadFromItsFile) {
  FakeNode node{1};
  EXPECT_TRUE(
      (Client{{.urls = {node.server.url()}, .token = "made-up\n", .query_deadline = net::kPatience}}.matrix({})));
  EXPECT_THROW((Client{{.urls = {node.server.url()}, .token = "two\nlines"}}), Failure);
}

class Balancing : public testing::Test {
 protected:
  ~Balancing() override { thread.stop(); }

  void place(const std::vector<std::vector<uint32_t>>& replicas) {
    views.publish(test::query_view(options_for(nodes).urls, replicas));
  }
  Result<v1::MatrixResponse> call(const Destination& destination) {
    return call(destination, {BootClock::now() + net::kPatience, net::Lane::kBulk, false});
  }
  Result<v1::MatrixResponse> call(const Destination& destination, const Effort& effort) {
    const auto answer = std::make_shared<std::promise<Result<v1::MatrixResponse>>>();
    thread.loop().post([&, answer] {
      balancer.call(destination, kMatrix, {}, effort, [answer](auto got) { answer->set_value(got); });
    });
    return answer->get_future().get();
  }

  std::deque<FakeNode> nodes;
  cluster::ViewSource views;
  net::LoopThread thread{"test"};
  Balancer balancer{thread.loop(), views, {}};
};

TEST_F(Balancing, GoesToTheRegionsReplicas) {
  for (const SnapshotId id : {10, 11, 12}) nodes.emplace_back(id);
  place({{0}, {1, 2}});
  for (int i = 0; i < 100; ++i) ASSERT_NE(call(Destination::near(RegionId{1}))->snapshot().id(), 10);
  EXPECT_GT(nodes[1].calls, 10);
  EXPECT_GT(nodes[2].calls, 10);
  EXPECT_THAT(call(Destination::holder_of(RegionId{2})), FailsWith(Code::kUnavailable, "no node"));
}

TEST_F(Balancing, PrefersAReplicaThatHoldsBothEnds) {
  for (const SnapshotId id : {10, 11, 12, 13}) nodes.emplace_back(id);
  place({{0, 1, 2}, {2, 3}});
  for (int i = 0; i < 30; ++i) ASSERT_EQ(call(Destination::near(RegionId{0}, RegionId{1}))->snapshot().id(), 12);
}

TEST_F(Balancing, SendsAChangeToOneNodeAtATime) {
  for (int i = 0; i < 3; ++i) nodes.emplace_back(std::nullopt);
  place({{0, 1, 2}});
  EXPECT_FALSE(call(Destination::near(RegionId{0}), Effort::unhedged(BootClock::now() + 300ms)));
  EXPECT_EQ(balancer.hedges(), 0);
}

TEST_F(Balancing, AWriteWhoseConnectionBreaksMayHaveBeenCarriedOut) {
  nodes.emplace_back(std::nullopt);
  place({{0}});
  const auto write = [&] {
    return call(Destination::near(RegionId{0}),
                {.deadline = BootClock::now() + net::kPatience, .lane = net::Lane::kBulk, .writes = true});
  };
  auto broken = std::async(std::launch::async, write);
  while (nodes[0].calls == 0) std::this_thread::sleep_for(1ms);
  nodes[0].server.stop();
  EXPECT_THAT(broken.get(), FailsWith(Code::kDeadlineExceeded, "may or may not"));
  EXPECT_THAT(write(), FailsWith(Code::kUnavailable, "cannot reach"));
}

TEST_F(Balancing, RetriesAddAtMostATenthToAnOverload) {
  for (int i = 0; i < 3; ++i) nodes.emplace_back(tl::unexpected{Error{Code::kResourceExhausted, "busy", 1s}});
  place({{0, 1, 2}});
  const auto attempts_for_1000_calls = [&] {
    for (FakeNode& node : nodes) node.calls = 0;
    for (int i = 0; i < 1000; ++i)
      EXPECT_THAT(call(Destination::near(RegionId{0})), FailsWith(Code::kResourceExhausted, "busy"));
    return nodes[0].calls + nodes[1].calls + nodes[2].calls;
  };
  attempts_for_1000_calls();  // Spends what was saved for bursts.
  EXPECT_LE(attempts_for_1000_calls(), 1101);
}

}  // namespace
}  // namespace kestrel::client
