#include "query/engine/glance.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "client/methods.h"
#include "net/json.h"
#include "query/engine/costs.h"

namespace kestrel::query {
namespace {

std::array<net::Request, 2> in_both_encodings(std::string_view path, const google::protobuf::Message& message) {
  net::Request json{.target = std::string{path}, .body = net::to_json(message)};
  json.headers.add("Content-Type", net::kJsonType);
  return {json, net::encode_request(path, message)};
}

v1::MatrixRequest random_matrix(Random& random) {
  v1::MatrixRequest matrix;
  for (auto* side : {matrix.mutable_sources(), matrix.mutable_targets()}) {
    for (size_t left = std::array{0, 1, 1, 2, 3, 20}[random.below(6)]; left > 0; --left) {
      v1::Point& point = *side->Add();
      point.set_lon(random.uniform());
      for (size_t fixes = random.below(2) * random.below(9); fixes > 0; --fixes) point.add_trail()->set_lat(1);
    }
  }
  matrix.set_min_snapshot(random.below(2) * 10);
  matrix.set_with_distances(random.chance(0.5));
  return matrix;
}

TEST(Glance, TheFarPointsOfAMatchingCallAreAsUrgentAsItIs) {
  v1::BatchRequest batch;
  v1::MatrixRequest& to_itself = *batch.add_calls()->mutable_matrix();
  to_itself.add_sources();
  to_itself.add_targets();
  for (const bool is_urgent : {false, true}) {
    net::Request request = net::encode_request(client::kBatch.path, batch);
    Origin{.is_urgent = is_urgent}.name_in(request.headers);
    EXPECT_EQ(urgency_at_a_glance(request), is_urgent ? Urgency::kMatching : Urgency::kOrdinary);
  }
}

TEST(Glance, AgreesWithTheDecodedRequestAloneAndInABatch) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Random random{seed, 0};
    const v1::MatrixRequest matrix = random_matrix(random);
    const Urgency right =
        matrix.sources_size() > 1 && matrix.targets_size() == 1 ? Urgency::kMatching : Urgency::kOrdinary;
    v1::BatchRequest batch;
    for (int call = 0; call < 2; ++call) *batch.add_calls()->mutable_matrix() = matrix;
    for (const auto& requests :
         {in_both_encodings(client::kMatrix.path, matrix), in_both_encodings(client::kBatch.path, batch)}) {
      for (net::Request request : requests) {
        EXPECT_EQ(urgency_at_a_glance(request), right) << "seed " << seed;
        // A body that is cut short may have any rank, but must not be read past its end. The sanitizers see that only
        // if its memory ends there too.
        request.body.resize(random.below(request.body.size() + 1));
        request.body.shrink_to_fit();
        EXPECT_NE(urgency_at_a_glance(request), Urgency::kExempt);
      }
    }
  }
}

TEST(Glance, ARouteIsOrdinaryAloneAndInABatch) {
  v1::RouteRequest route;
  route.add_points()->set_lon(1);
  route.add_points()->set_lon(2);
  // In protobuf its fields then have the numbers of two sources and a target.
  route.set_min_snapshot(10);
  v1::BatchRequest batch;
  *batch.add_calls()->mutable_route() = route;
  for (const auto& requests :
       {in_both_encodings(client::kRoute.path, route), in_both_encodings(client::kBatch.path, batch)}) {
    for (const net::Request& request : requests) EXPECT_EQ(urgency_at_a_glance(request), Urgency::kOrdinary);
  }
}

TEST(Glance, ALargeBatchIsExemptFromTheLineOnlyIfItHasMatchingCalls) {
  for (const int sources : {1, 2}) {
    v1::BatchRequest batch;
    for (int call = 0; call < 5'000; ++call) {
      v1::MatrixRequest& matrix = *batch.add_calls()->mutable_matrix();
      matrix.add_targets()->set_lon(1);
      while (matrix.sources_size() < sources) matrix.add_sources()->set_lon(1);
    }
    for (const net::Request& request : in_both_encodings(client::kBatch.path, batch))
      EXPECT_EQ(urgency_at_a_glance(request), sources == 1 ? Urgency::kBulk : Urgency::kExempt);
  }
}

// Any other would wait for a long batch to end, just to be decoded.
TEST(Glance, TakesABatchForARoundOnlyIfItWillRunAmongTheBatches) {
  int rounds = 0;
  for (uint64_t seed = 0; seed < 1'000; ++seed) {
    Random random{seed, 0};
    const auto one_of = [&](std::initializer_list<int> sizes) { return *(sizes.begin() + random.below(sizes.size())); };
    v1::BatchRequest batch;
    const auto add_call = [&](int sources, int targets, int via) {
      v1::MatrixRequest& matrix = *batch.add_calls()->mutable_matrix();
      while (matrix.sources_size() < sources) matrix.add_sources()->set_lon(1);
      while (matrix.targets_size() < targets) matrix.add_targets()->set_lon(1);
      for (int added = 0; added < via; ++added) matrix.mutable_sources(added % sources)->add_via()->set_lat(1);
    };
    const int sources = one_of({2, 6, 7, 50, 55, 56, 100});
    for (int left = one_of({1, 4, 7, 8, 9, 32, 33, 64, 65}); left > 0; --left) add_call(sources, 1, 0);
    const bool is_plain = random.chance(0.4);
    if (!is_plain && random.chance(0.1)) batch.add_calls()->mutable_route()->set_with_steps(true);
    if (!is_plain) add_call(one_of({1, 51, 100, 101}), one_of({1, 1, 2}), one_of({0, 100, 101}));

    net::Request request = net::encode_request(client::kBatch.path, batch);
    const bool runs_there = client::is_bulk(batch) && CostMeter{}.lane_of(workload_of(batch)) == BulkLane::kSmallCalls;
    const bool is_round = is_surely_round(request);
    EXPECT_TRUE(is_round == runs_there || (!is_round && !is_plain)) << "seed " << seed;
    rounds += is_round ? 1 : 0;

    net::Request short_try = request;
    short_try.headers.add(client::kOnlySmallHeader, "1");
    EXPECT_FALSE(is_surely_round(short_try));
    request.body.pop_back();
    request.body.shrink_to_fit();
    EXPECT_FALSE(is_surely_round(request));
  }
  EXPECT_GT(rounds, 100);
}

TEST(Glance, KnowsAMatchingCallInOsrmsForm) {
  const auto urgency = [](const char* target) { return urgency_at_a_glance({.verb = "GET", .target = target}); };
  EXPECT_EQ(urgency("/table/v1/car/1,1;2,2;3,3?sources=0;1&destinations=2"), Urgency::kMatching);
  EXPECT_EQ(urgency("/table/v1/car/1,1;2,2;3,3?destinations=1;2&sources=0"), Urgency::kOrdinary);
  EXPECT_EQ(urgency("/table/v1/car/1,1;2,2?sources=0&destinations=1"), Urgency::kOrdinary);
  EXPECT_EQ(urgency("/route/v1/car/1,1;2,2;3,3"), Urgency::kOrdinary);
}

}  // namespace
}  // namespace kestrel::query
