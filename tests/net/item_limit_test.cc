#include "net/item_limit.h"

#include "net/echo_server.h"
#include "net/json.h"
#include "net/unknown_fields.h"

namespace kestrel::net {
namespace {

Result<> check_batch(const std::string& body) { return check_proto_items(body, *v1::PushProbesRequest::descriptor()); }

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
  EXPECT_TRUE(check_json_items(to_json(batch)));
  batch.add_probes();
  batch.add_probes();
  EXPECT_THAT(check_batch(batch.SerializeAsString()), FailsWith(Code::kInvalidArgument, "200001 items"));
  EXPECT_THAT(check_json_items(to_json(batch)), FailsWith(Code::kInvalidArgument, "items"));
}

TEST(ItemLimit, CountsWhatWouldBeKeptAsUnknown) {
  const std::string unknown = repeat("\x78\x01", 2 * kMostItems);
  EXPECT_FALSE(check_batch(unknown));
  EXPECT_FALSE(check_batch("\x7b" + unknown + "\x7c")) << "in a group";
  EXPECT_FALSE(check_batch(repeat("\x0a\x08\x78\x01\x78\x01\x78\x01\x78\x01", kMostItems / 2))) << "in probes";
  EXPECT_FALSE(check_batch(repeat("\x08\x01", 2 * kMostItems))) << "of the wrong type";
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
