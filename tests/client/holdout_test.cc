// A split leaves the side that moves on with one of two regions. All times are simulated.
#include "client/holdout.h"

#include <gmock/gmock.h>

#include "client/error_details.h"
#include "client/methods.h"
#include "simulation/world/world.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using simulation::Machine;
using testing::ElementsAre;
using testing::Pair;

constexpr RegionId kOfBoth{0};
constexpr RegionId kOfFar{1};
constexpr SnapshotId kOld = 5;
constexpr SnapshotId kNew = 6;

struct Node {
  std::string url;
  bool has_lease = true;
  SnapshotId snapshot = kOld;
  std::optional<Error> failure;
  Machine* machine = nullptr;
};

// A call has as many sources as its region's number.
void serve(const Node& node, const net::Call<v1::MatrixRequest, v1::MatrixResponse>& call) {
  const bool holds_it = !node.has_lease || call.request().sources().empty();
  if (!holds_it || call.request().min_snapshot() > node.snapshot) return call.reply(error(Code::kUnavailable, "no"));
  v1::MatrixResponse answer;
  answer.mutable_snapshot()->set_id(node.snapshot);
  if (std::optional<Error> failure = node.failure) {
    if (failure->code == Code::kNotFound) set_detail(*failure, answer.snapshot());
    return call.reply(tl::unexpected{*failure});
  }
  net::Headers headers;
  headers.add(kSnapshotHeader, std::to_string(node.snapshot));
  if (!node.has_lease) headers.add(kNoLeaseHeader, "1");
  call.reply(answer, headers);
}

class HoldoutTest : public testing::Test {
 protected:
  HoldoutTest() {
    for (Node* node : {&near, &far}) {
      node->machine = &world.add_machine(node->url, [node](Machine& machine) {
        machine.router().handle(kMatrix, [node](const auto& call) { serve(*node, call); });
        return std::make_shared<int>();
      });
    }
    client = &world.add_machine(
        "http://client:1", [this](Machine& machine) { return std::make_shared<Balancer>(machine, views, Seeds{}); });
    views.publish(test::query_view({far.url, near.url}, {{0, 1}, {0}}));
    views.publish(test::query_view({near.url}, {{0}, {}}));
    world.run_for(1ms);
  }
  ~HoldoutTest() override { world.shut_down(); }

  // The snapshot of the answer, or 0.
  SnapshotId ask(RegionId region) {
    v1::MatrixRequest request;
    request.set_min_snapshot(floor);
    if (region == kOfFar) request.add_sources();
    std::optional<SnapshotId> answered;
    holdout.send(*client, *client->program<Balancer>(), Destination::near(region),
                 net::encode_request(kMatrix.path, request), floor, Effort::quick(client->now() + 300ms),
                 [&](const Result<net::Response>& reply) {
                   answered = snapshot_id_of(net::decode_response<v1::MatrixResponse>(reply)).value_or(0);
                 });
    world.run_for(299ms);
    EXPECT_TRUE(answered);
    floor = std::max(floor, answered.value_or(0));
    return answered.value_or(0);
  }

  void use_far_region_and_move_on() {
    ASSERT_EQ(ask(kOfFar), kOld);
    near.snapshot = kNew;
  }

  Node near{"http://near:1"};
  Node far{.url = "http://far:1", .has_lease = false};
  cluster::ViewSource views;
  Holdout holdout{views};
  SnapshotId floor = kOld;
  simulation::World world{1};
  Machine* client = nullptr;
};

TEST_F(HoldoutTest, EveryRegionIsAnsweredWhileTheSplitLasts) {
  use_far_region_and_move_on();
  std::map<SnapshotId, int> answers;
  for (int i = 0; i < 1'000; ++i) ++answers[ask(i % 10 == 9 ? kOfFar : kOfBoth)];
  EXPECT_THAT(answers, ElementsAre(Pair(kOld, 1'000)));
}

TEST_F(HoldoutTest, NoRouteDoesNotRaiseTheFloorEither) {
  use_far_region_and_move_on();
  near.failure = far.failure = Error{Code::kNotFound, "no route"};
  EXPECT_EQ(ask(kOfBoth), kOld);
}

TEST_F(HoldoutTest, OutlastsAnOverload) {
  use_far_region_and_move_on();
  far.failure = Error{Code::kResourceExhausted, "busy", 1s};
  EXPECT_EQ(ask(kOfBoth), 0);
  far.failure.reset();
  EXPECT_EQ(ask(kOfBoth), kOld);
}

TEST_F(HoldoutTest, AClientThatNeedsNoLostRegionMovesOn) {
  near.failure = Error{Code::kUnavailable, "not now"};
  ASSERT_EQ(ask(kOfBoth), kOld);
  near.failure.reset();
  near.snapshot = kNew;
  world.run_for(3s);
  ask(kOfBoth);
  EXPECT_EQ(ask(kOfBoth), kNew);
}

TEST_F(HoldoutTest, EndsOnceTheLostRegionIsNoLongerCalledFor) {
  use_far_region_and_move_on();
  world.run_for(1min);
  EXPECT_EQ(ask(kOfBoth), kNew);
}

TEST_F(HoldoutTest, EndsInTimeIfTheFarSideFallsSilent) {
  use_far_region_and_move_on();
  far.machine->cut_power();
  EXPECT_EQ(ask(kOfBoth), kNew);
}

TEST_F(HoldoutTest, EndsForAFloorThatTheFarSideCannotMeet) {
  use_far_region_and_move_on();
  floor = kNew;
  near.snapshot = kNew + 1;
  EXPECT_EQ(ask(kOfBoth), kNew + 1);
}

TEST_F(HoldoutTest, EndsOnceEveryRegionHasAReplica) {
  use_far_region_and_move_on();
  views.publish(test::query_view({near.url}, {{0}, {0}}));
  EXPECT_EQ(ask(kOfBoth), kNew);
}

}  // namespace
}  // namespace kestrel::client
