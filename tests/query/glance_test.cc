#include "query/engine/glance.h"

#include <gtest/gtest.h>

#include "client/methods.h"
#include "net/json.h"

namespace kestrel::query {
namespace {

TEST(Glance, TellsATripFromTheSmallestMatchingCallInBothEncodings) {
  v1::MatrixRequest matrix;
  matrix.add_targets()->set_heading(10);
  matrix.set_min_snapshot(10);
  for (int sources = 1; sources < 100; ++sources) {
    matrix.add_sources();
    net::Request json{.target = std::string{client::kMatrix.path}, .body = net::to_json(matrix)};
    json.headers.add("Content-Type", net::kJsonType);
    EXPECT_EQ(is_surely_no_matching_call(json), sources == 1);
    EXPECT_EQ(is_surely_no_matching_call(net::encode_request(client::kMatrix.path, matrix)), sources == 1);
  }
}

TEST(Glance, LeavesBatchesAndPushesToBeDecoded) {
  EXPECT_FALSE(is_surely_no_matching_call({.target = std::string{client::kBatch.path}}));
  EXPECT_FALSE(is_surely_no_matching_call({.target = std::string{client::kPushProbes.path}}));
  EXPECT_TRUE(is_surely_no_matching_call({.target = std::string{client::kRoute.path}}));
}

}  // namespace
}  // namespace kestrel::query
