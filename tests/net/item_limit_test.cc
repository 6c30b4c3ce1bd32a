#include "net/item_limit.h"

#include "base/random.h"
#include "net/echo_server.h"
#include "net/json.h"
#include "net/unknown_fields.h"

namespace kestrel::net {
namespace {

Result<size_t> check_batch(const std::string& body) { return weigh_proto(body, *v1::PushProbesRequest::descriptor()); }

std::string repeat(std::string_view text, size_t times) {
  std::string whole;
  for (size_t i = 0; i < times; ++i) whole += text;
  return whole;
}

TEST(ItemLimit, CountsMessagesAndNotTheirValuesOrText) {
  v1::PushProbesRequest batch;
  for (size_t i = 0; i < kMostItems - 1; ++i) {
    v1::Probe& probe = *batch.add_probes();
    probe.set_driver(R"({"{\)");
    probe.set_lon(1);
  }
  EXPECT_TRUE(check_batch(batch.SerializeAsString()));
  EXPECT_TRUE(weigh_json(to_json(batch)));
  batch.add_probes();
  batch.add_probes();
  EXPECT_THAT(check_batch(batch.SerializeAsString()), FailsWith(Code::kInvalidArgument, "200001 items"));
  EXPECT_THAT(weigh_json(to_json(batch)), FailsWith(Code::kInvalidArgument, "items"));
}

TEST(ItemLimit, CountsWhatWouldBeKeptAsUnknown) {
  const std::string unknown = repeat("\x78\x01", 2 * kMostItems);
  EXPECT_FALSE(check_batch(unknown));
  EXPECT_FALSE(check_batch("\x7b" + unknown + "\x7c")) << "in a group";
  EXPECT_FALSE(check_batch(repeat("\x0a\x08\x78\x01\x78\x01\x78\x01\x78\x01", kMostItems / 2))) << "in probes";
  EXPECT_FALSE(check_batch(repeat("\x08\x01", 2 * kMostItems))) << "of the wrong type";
}

TEST(ItemLimit, CountsTheWordsOfAList) {
  v1::MatrixRequest request;
  for (size_t i = 0; i <= kMostItems; ++i) request.add_avoid("a");
  EXPECT_THAT(weigh_proto(request.SerializeAsString(), *request.GetDescriptor()),
              FailsWith(Code::kInvalidArgument, "200001 items"));
  EXPECT_THAT(from_json(to_json(request), request, UnknownFields::kRefuse, nullptr, Items::kLimited),
              FailsWith(Code::kInvalidArgument, "200001 items"));
}

TEST(ItemLimit, RefusesAViaWithinAViaWithoutFollowingIt) {
  // Each length is 4 MiB, which reaches beyond the body's end.
  const std::string body = "\x0a\x80\x80\x80\x02" + repeat("\x6a\x80\x80\x80\x02", 1'000'000);
  EXPECT_THAT(weigh_proto(body, *v1::MatrixRequest::descriptor()), FailsWith(Code::kInvalidArgument, "too deeply"));
}

TEST(ItemLimit, WeighsNumbersInListsAndLetsABatchOfLongRoutesPass) {
  v1::BatchRequest batch;
  for (int call = 0; call < 10'000; ++call) {
    batch.add_calls()->mutable_navigate()->mutable_segments()->Resize(300, 1'000);
  }
  EXPECT_GT(weigh_proto(batch.SerializeAsString(), *batch.GetDescriptor()).value(), 3'000'000 * sizeof(uint32_t));
  EXPECT_GT(weigh_json(to_json(batch)).value(), 3'000'000 * sizeof(uint32_t));
  EXPECT_THAT(weigh_json("[" + repeat("0,", kMostJsonValues)), FailsWith(Code::kInvalidArgument, "values"));
}

TEST(ItemLimit, WeighsJsonTheSameWhateverItsStringsHold) {
  const std::vector<std::string_view> pieces = {"abcdefg", "{", "[", ",", R"(\")", R"(\\)", "é", "\x7f"};
  Random random{1};
  std::string with_words = "[", with_padding = "[";
  while (with_words.size() < 1'000'000) {
    std::string word;
    while (random.chance(0.9)) word += pieces[random.below(pieces.size())];
    with_words += R"({"hint":")" + word + "\"},";
    with_padding += R"({"hint":"")" + std::string(word.size(), ' ') + "},";
  }
  EXPECT_EQ(weigh_json(with_words + '"').value(), weigh_json(with_padding).value());
}

TEST(UnknownFields, TheCheckOfTheBytesAgreesWithThatOfTheMessage) {
  v1::MatrixRequest sound;
  sound.add_sources()->set_hint("abc");
  sound.add_targets()->add_trail()->set_unix_ms(1'000'000);
  sound.mutable_targets(0)->set_heading(90);
  const std::string bytes = sound.SerializeAsString();
  int refused = 0;
  for (size_t change = 0; change < 256 * bytes.size(); ++change) {
    std::string changed = bytes;
    changed[change / 256] = static_cast<char>(change);
    v1::MatrixRequest request;
    if (const google::protobuf::LogSilencer quiet; !request.ParseFromString(changed)) continue;
    const bool is_known = check_all_fields_known(request).has_value();
    EXPECT_EQ(check_all_fields_known(request, changed).has_value(), is_known) << change;
    refused += is_known ? 0 : 1;
  }
  EXPECT_GT(refused, 50);
}

}  // namespace
}  // namespace kestrel::net
