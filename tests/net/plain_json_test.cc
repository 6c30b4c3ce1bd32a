#include "net/plain_json.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "kestrel/v1/kestrel.pb.h"
#include "net/json.h"

namespace kestrel::net {
namespace {

// Returns whether it is plain.
template <typename Request>
bool expect_as_by_full_reader(const std::string& json) {
  std::string buffer, scratch;
  WireEncoder out{buffer};
  if (!encode_plain_json(json, MessageShape::of(*Request::descriptor()), scratch, out)) return false;
  Request plain, full;
  EXPECT_TRUE(plain.ParseFromString(std::string{out.bytes()})) << json;
  EXPECT_TRUE(from_json(json, full)) << json;
  EXPECT_EQ(plain.SerializeAsString(), full.SerializeAsString()) << json;
  return true;
}

TEST(PlainJson, IsReadAsByTheFullReaderWhateverByteIsChanged) {
  const std::string json = R"( {"calls":[{"matrix": {"sources": [{"lon": -8.61, "lat": 41, "heading": 0.0}, {},
      {"unixMs": "1799570000000", "previousHint": "longer than a word", "via": [{"dwellMs": 429496729}]}],
      "minSnapshot": 922337203685477580, "departUnixMs": 0,
      "withDistances": true, "avoid": ["toll"], "targets": [ ], "withRange": false}},
      {"route": {"points": [{"lat": -10.123456789012345678, "hint": "a-b", "lon": -0.0}]}}]} )";
  EXPECT_TRUE(expect_as_by_full_reader<v1::BatchRequest>(json));
  for (size_t at = 0; at < json.size(); ++at) {
    expect_as_by_full_reader<v1::BatchRequest>(json.substr(0, at));
    expect_as_by_full_reader<v1::BatchRequest>(std::string{json}.erase(at, 1));
    for (int value = 0; value < 256; ++value) {
      for (const size_t replaced : {0, 1})
        expect_as_by_full_reader<v1::BatchRequest>(
            std::string{json}.replace(at, replaced, 1, static_cast<char>(value)));
    }
  }
}

TEST(PlainJson, LeavesRepeatedNamesAndRivalChoicesToTheFullReader) {
  EXPECT_FALSE(expect_as_by_full_reader<v1::MatrixRequest>(R"({"sources": [{}], "sources": [{}]})"));
  EXPECT_FALSE(expect_as_by_full_reader<v1::BatchCall>(R"({"matrix": {}, "route": {}})"));
}

TEST(PlainJson, RoundsNumbersOfAnyLengthAsTheFullReaderDoes) {
  Random random{1};
  for (int trial = 0; trial < 100'000; ++trial) {
    const double number = random.uniform(1, 10) * std::pow(10, random.uniform(-6, 17));
    const std::string json =
        fmt::format(R"({{"lon":{:.{}f},"lat":-{:.{}f}}})", number, random.below(25), number, 1 + random.below(25));
    ASSERT_TRUE(expect_as_by_full_reader<v1::Point>(json)) << json;
  }
}

}  // namespace
}  // namespace kestrel::net
