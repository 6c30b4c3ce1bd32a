#include "api/usual_calls.h"

#include <gtest/gtest.h>

#include "kestrel/v1/kestrel.pb.h"
#include "net/json.h"
#include "net/unknown_fields.h"

namespace kestrel::api {
namespace {

template <typename Request>
bool expect_as_generated(const std::string& bytes) {
  Request generated, quick;
  const bool is_sound = generated.ParseFromString(bytes) && net::check_all_fields_known(generated);
  EXPECT_EQ(parse_usual_call(bytes, quick), is_sound) << testing::PrintToString(bytes);
  if (is_sound) {
    EXPECT_EQ(quick.SerializeAsString(), generated.SerializeAsString());
  }
  return is_sound;
}

template <typename Request>
void expect_every_change_as_generated(std::string_view json) {
  const google::protobuf::LogSilencer quiet;
  Request request;
  ASSERT_TRUE(net::from_json(json, request));
  const std::string bytes = request.SerializeAsString();
  EXPECT_TRUE(expect_as_generated<Request>(bytes));
  EXPECT_TRUE(expect_as_generated<Request>(bytes + bytes));
  for (size_t at = 0; at < bytes.size(); ++at) {
    expect_as_generated<Request>(bytes.substr(0, at));
    for (int value = 0; value < 256; ++value) {
      std::string changed = bytes;
      changed[at] = static_cast<char>(value);
      expect_as_generated<Request>(changed);
    }
  }
}

constexpr std::string_view kMatrix = R"({"sources": [{"lon": -8.6, "lat": 41.1, "heading": 0, "hint": "abc"},
    {"lat": 1}, {}, {"lon": 1, "lat": 2, "curb": true, "hint": "d", "trail": [{"unixMs": 1000}]}],
    "targets": [{"lon": -8.61, "lat": 41.2}, {"lon": 3, "lat": 4}], "withDistances": true, "avoid": ["toll"]})";
constexpr std::string_view kDrivers = R"([{"lon": 1, "unixMs": 1799570000000, "accuracy": 5, "speed": 0,
    "profile": "bicycle", "previousHint": "é", "via": [{"lon": 2, "hint": "e", "dwellMs": 60000}, {"via": [{}]}],
    "trail": [{"unixMs": 1, "lon": 1, "lat": 2, "heading": 3, "speed": 4, "accuracy": 5}]}, {"unixMs": -1}])";
constexpr std::string_view kRoute = R"({"points": [{"lon": 1, "lat": 2, "heading": 90}, {"lon": 3, "lat": 4}]})";

TEST(UsualCalls, AreReadAndRefusedAsByTheGeneratedCodeWhateverByteIsChanged) {
  expect_every_change_as_generated<v1::MatrixRequest>(kMatrix);
  expect_every_change_as_generated<v1::MatrixRequest>(
      fmt::format(R"({{"sources": {}, "minSnapshot": 300, "withDistances": true}})", kDrivers));
  expect_every_change_as_generated<v1::PlaceRequest>(fmt::format(R"({{"points": {}, "minSnapshot": 1}})", kDrivers));
  expect_every_change_as_generated<v1::RouteRequest>(kRoute);
  expect_every_change_as_generated<v1::BatchRequest>(
      fmt::format(R"({{"calls": [{{"matrix": {}}}, {{"route": {}}}, {{}}], "minSnapshot": 7}})", kMatrix, kRoute));
}

TEST(UsualCalls, MayHaveItemsOfAnyLength) {
  for (const size_t boundary : {1 << 7, 1 << 14, 1 << 21}) {
    for (size_t length = boundary - 12; length <= boundary; ++length) {
      v1::BatchRequest batch;
      batch.add_calls()->mutable_matrix()->add_sources()->set_hint(std::string(length, 'a'));
      EXPECT_TRUE(expect_as_generated<v1::BatchRequest>(batch.SerializeAsString())) << length;
    }
  }
}

}  // namespace
}  // namespace kestrel::api
