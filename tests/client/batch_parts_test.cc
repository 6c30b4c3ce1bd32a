#include "client/batch_parts.h"

#include <gmock/gmock.h>

#include <deque>

#include "client/methods.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::UnorderedElementsAre;

// Region N is the Nth square east of 0,0. Node a holds regions 0 and 2, and node b regions 1 and 2.
class PartsOfABatch : public testing::Test {
 protected:
  PartsOfABatch() {
    views_.publish(test::query_view({"http://a:1", "http://b:1"}, {{0}, {1}, {0, 1}, {}}, 2));
    map_.grids.front() = {{{0, 0, 0, 1, 0}, {0, 1, 1, 1, 1}, {0, 2, 2, 1, 2}, {0, 3, 3, 1, 3}},
                          {RegionId{0}, RegionId{1}, RegionId{2}, RegionId{3}}};
  }

  std::map<std::string, std::vector<int>> split_matching_calls(const std::vector<int>& regions) {
    v1::BatchRequest batch;
    for (const int region : regions) {
      v1::MatrixRequest& call = *batch.add_calls()->mutable_matrix();
      call.add_targets()->set_lon(0.0065536 * (region + 0.5));
      while (call.sources_size() < 100) call.add_sources();
    }
    std::map<std::string, std::vector<int>> by_node;
    for (const BatchPart& part : parts_of(batch, map_, nodes_, Instant{1h}))
      by_node[nodes_.choose(part.destination, {}, Instant{1h})->url] = part.calls;
    return by_node;
  }

 private:
  cluster::ViewSource views_;
  NodeChooser nodes_{views_, {}, 1};
  MapGrid map_;
};

TEST_F(PartsOfABatch, EachNodeGetsOneAndTheSmallerTakesARegionThatBothHold) {
  EXPECT_THAT(split_matching_calls({2, 0, 1, 2, 0, 2}),
              ElementsAre(Pair("http://a:1", UnorderedElementsAre(1, 4)),
                          Pair("http://b:1", UnorderedElementsAre(0, 2, 3, 5))));
}

TEST_F(PartsOfABatch, ASmallBatchOrOneWithALostRegionHasNone) {
  EXPECT_THAT(split_matching_calls({0, 1}), testing::IsEmpty());
  EXPECT_THAT(split_matching_calls({0, 1, 0, 1, 3, 0}), testing::IsEmpty());
}

// Calls 0 and 2 are the first part, and call 1 the second. Call N has N sources, and its answer N distances.
class BatchInParts : public testing::Test {
 protected:
  struct Sent {
    v1::BatchRequest request;
    Instant deadline;
    OnResponse done;
  };

  BatchInParts() {
    v1::BatchRequest batch;
    batch.set_min_snapshot(5);
    for (int call = 0; call < 3; ++call) {
      v1::MatrixRequest& matrix = *batch.add_calls()->mutable_matrix();
      while (matrix.sources_size() < call) matrix.add_sources();
    }
    const auto send = [this](const Destination&, const net::Request& request, const Effort& effort, OnResponse done) {
      sent.push_back({{}, effort.deadline, std::move(done)});
      EXPECT_TRUE(sent.back().request.ParseFromString(request.body));
    };
    send_in_parts(net::encode_request(kBatch.path, batch),
                  {{Destination::near(RegionId{0}), {2, 0}}, {Destination::near(RegionId{1}), {1}}},
                  Effort::large(deadline), send, [this](const Result<net::Response>& response) {
                    EXPECT_FALSE(outcome);
                    outcome = net::decode_response<v1::BatchResponse>(response);
                  });
  }

  void answer(size_t index, SnapshotId snapshot) {
    v1::BatchResponse reply;
    reply.set_snapshot_id(snapshot);
    for (const v1::BatchCall& call : sent.at(index).request.calls()) {
      v1::MatrixResponse& matrix = *reply.add_results()->mutable_matrix();
      matrix.mutable_snapshot()->set_id(snapshot);
      matrix.mutable_distances_m()->Resize(call.matrix().sources_size(), 1);
    }
    sent[index].done(net::make_response(200, net::kProtoType, reply.SerializeAsString()));
  }
  void fail_with(size_t index, Code code) { sent.at(index).done(error(code, "no")); }

  void expect_all_answered_under(SnapshotId snapshot) {
    const v1::BatchResponse& reply = outcome.value().value();
    EXPECT_EQ(reply.snapshot_id(), snapshot);
    ASSERT_EQ(reply.results_size(), 3);
    for (int call = 0; call < 3; ++call) {
      EXPECT_EQ(reply.results(call).matrix().distances_m_size(), call);
      EXPECT_EQ(reply.results(call).matrix().snapshot().id(), snapshot);
    }
  }

  const Instant deadline = BootClock::now() + 1h;
  std::deque<Sent> sent;
  std::optional<Result<v1::BatchResponse>> outcome;
};

TEST_F(BatchInParts, EachHasTheFloorAndTheResultsComeInTheCallsOrder) {
  for (const Sent& part : sent) EXPECT_EQ(part.request.min_snapshot(), 5);
  answer(1, 7);
  answer(0, 7);
  expect_all_answered_under(7);
}

TEST_F(BatchInParts, OnlyThePartBeforeASwitchIsAskedAgain) {
  answer(0, 8);
  answer(1, 7);
  ASSERT_EQ(sent.size(), 3);
  EXPECT_EQ(sent[2].request.calls_size(), 1);
  EXPECT_EQ(sent[2].request.min_snapshot(), 8);
  answer(2, 8);
  expect_all_answered_under(8);
}

TEST_F(BatchInParts, ItGoesWholeIfSnapshotsDifferTwice) {
  answer(0, 8);
  answer(1, 7);
  answer(2, 9);
  answer(3, 9);
  EXPECT_EQ(sent[3].request.calls_size(), 3);
  expect_all_answered_under(9);
}

TEST_F(BatchInParts, ItGoesWholeOnceWithTimeLeftIfPartsFail) {
  EXPECT_LT(sent[0].deadline, deadline - 20min);
  fail_with(0, Code::kDeadlineExceeded);
  fail_with(1, Code::kUnavailable);
  ASSERT_EQ(sent.size(), 3);
  EXPECT_EQ(sent[2].deadline, deadline);
  answer(2, 7);
  expect_all_answered_under(7);
}

TEST_F(BatchInParts, AnOverloadedNodeFailsAllOfIt) {
  answer(1, 7);
  fail_with(0, Code::kResourceExhausted);
  EXPECT_EQ(outcome.value().error().code, Code::kResourceExhausted);
}

TEST_F(BatchInParts, ItIsRefusedIfEveryPartIs) {
  for (const size_t part : {0, 1}) fail_with(part, Code::kResourceExhausted);
  EXPECT_EQ(outcome.value().error().code, Code::kResourceExhausted);
  EXPECT_EQ(sent.size(), 2);
}

}  // namespace
}  // namespace kestrel::client
