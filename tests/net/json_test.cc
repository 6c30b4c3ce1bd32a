// Our codec against protobuf's own, which is its slow twin.
#include "net/json.h"

#include <google/protobuf/util/json_util.h>
#include <google/protobuf/util/message_differencer.h>

#include "base/random.h"
#include "net/echo_server.h"
#include "net/sample.pb.h"

namespace kestrel::net {
namespace {

using google::protobuf::util::MessageDifferencer;

std::string random_text(Random& random) {
  const std::vector<std::string> pieces = {"a", "\"", "\\", "\n", std::string(1, '\0'), "é", "車", "🚕", "/", "<"};
  std::string words;
  while (random.chance(0.8)) words += pieces[random.below(pieces.size())];
  return words;
}

double random_real(Random& random) {
  if (random.chance(0.1)) return random.chance(0.5) ? INFINITY : -INFINITY;
  return random.normal() * std::pow(10, random.uniform(-30, 30));
}

pb::Sample random_sample(Random& random) {
  const auto bits = [&] { return random() >> random.below(64); };
  pb::Sample sample;
  sample.set_small(static_cast<int32_t>(bits()));
  sample.set_small_unsigned(static_cast<uint32_t>(bits()));
  sample.set_large(-static_cast<int64_t>(bits() / 2));
  sample.set_large_unsigned(bits());
  sample.set_single(static_cast<float>(random_real(random)));
  sample.set_flag(random.chance(0.5));
  sample.set_text(random_text(random));
  sample.set_kind(static_cast<pb::Sample::Kind>(random.below(3)));
  if (random.chance(0.5)) sample.set_maybe(static_cast<double>(random.below(2)));
  while (random.chance(0.8)) sample.mutable_blob()->push_back(static_cast<char>(random()));
  while (random.chance(0.7)) sample.add_reals(random_real(random));
  while (random.chance(0.3)) *sample.add_children() = random_sample(random);
  if (random.chance(0.2)) *sample.mutable_child() = random_sample(random);
  return sample;
}

TEST(Json, AgreesWithProtobufBothWays) {
  for (uint64_t seed = 0; seed < 2'000; ++seed) {
    Random random{seed};
    const pb::Sample sample = random_sample(random);
    pb::Sample read_by_them;
    ASSERT_TRUE(google::protobuf::util::JsonStringToMessage(to_json(sample), &read_by_them).ok()) << to_json(sample);
    ASSERT_TRUE(MessageDifferencer::Equals(sample, read_by_them)) << "seed " << seed;

    std::string theirs;
    ASSERT_TRUE(google::protobuf::util::MessageToJsonString(sample, &theirs).ok());
    pb::Sample read_by_us;
    ASSERT_TRUE(from_json(theirs, read_by_us)) << theirs;
    ASSERT_TRUE(MessageDifferencer::Equals(sample, read_by_us)) << "seed " << seed;
  }
}

TEST(Json, ReadsEverySpellingThatTheMappingAllows) {
  pb::Sample sample;
  ASSERT_TRUE(from_json(
      R"({"small":"-7","small_unsigned":2e3,"large":12,"reals":["NaN","1.5"],"blob":"-_8","kind":1,"child":null})",
      sample));
  EXPECT_EQ(to_json(sample),
            R"({"small":-7,"smallUnsigned":2000,"large":"12","blob":"+/8=","kind":"OTHER","reals":["NaN",1.5]})");
}

TEST(Json, KeepsTheLastOfAFieldThatComesTwice) {
  pb::Sample sample;
  ASSERT_TRUE(from_json(R"({"reals":[1],"child":{"small":1},"thatWay":1,"reals":[2],"child":{"flag":true},
                           "thisWay":null,"that_way":2})",
                        sample));
  EXPECT_EQ(to_json(sample), R"({"reals":[2],"child":{"flag":true},"thatWay":2})");
}

TEST(Json, KeepsTheSignOfZero) {
  pb::Sample sample;
  ASSERT_TRUE(from_json(R"({"reals":[-0.0,0.0]})", sample));
  EXPECT_EQ(to_json(sample), R"({"reals":[-0.0,0]})");
}

TEST(Json, NamesTheFieldThatIsWrong) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "malformed JSON"},
      {R"({"single":NaN})", "malformed JSON"},
      {std::string(5'000, '['), "malformed JSON"},
      {"[]", "the body: expected an object"},
      {R"({"children":[{},{"reals":[1,"x"]}]})", "children[1].reals[1]: expected a number"},
      {R"({"child":{"txet":""}})", "child.txet: no such field; the fields are small, "},
      {R"({"small":2147483648})", "small: expected a whole number"},
      {R"({"small":1.5})", "small: expected a whole number"},
      {R"({"largeUnsigned":"-1"})", "largeUnsigned: expected a whole number"},
      {R"({"single":1e39})", "single: expected a number"},
      {R"({"text":7})", "text: expected a string"},
      {R"({"blob":"a!"})", "blob: expected a string of base64"},
      {R"({"kind":"THIRD"})", "kind: expected one of"},
      {R"({"reals":1})", "reals: expected a list"},
      {R"({"thisWay":true,"thatWay":30})", "thatWay: cannot be given with thisWay"},
  };
  for (const auto& [json, complaint] : cases) {
    pb::Sample sample;
    EXPECT_THAT(from_json(json, sample), FailsWith(Code::kInvalidArgument, complaint));
  }
}

TEST(Json, SpellsOutEveryControlCharacter) {
  const std::string text = "\x1b~\x7f\u0080\u009f\u00a0\u00c2\u0100\u20ac";
  std::string json;
  append_json_string(json, text);
  EXPECT_EQ(json, "\"\\u001b~\\u007f\\u0080\\u009f\u00a0\u00c2\u0100\u20ac\"");
}

TEST(Json, WritesValidJsonForTextThatIsNotUtf8) {
  std::string json;
  append_json_string(json, "a\xff");
  EXPECT_EQ(json, "\"a?\"");
}

}  // namespace
}  // namespace kestrel::net
