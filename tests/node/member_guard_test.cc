#include "node/member_guard.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <future>

#include "net/base64.h"
#include "net/echo_server.h"
#include "query/stretched_key.h"
#include "store/wire.h"

namespace kestrel::node {
namespace {

using net::FailsWith;
using net::kPatience;

// The guard, in front of a store that agrees to everything.
struct Guarded {
  explicit Guarded(const std::string& secret, std::vector<std::string> members = {})
      : echo({.security = {.secret = secret, .admin_token = "admin"}, .credentials = {secret}}) {
    const auto agree = [](const auto& call) { call.reply(store::pb::Nothing{}); };
    echo.router.handle(store::wire::kInit, agree);
    echo.router.handle(store::wire::kChangeMembers, agree);
    guard_members(echo.router, {url, {.token = secret, .needs_tls = true}, [members] { return members; }});
    echo.start();
  }

  // Both calls must fare alike.
  Result<store::pb::Nothing> name(const std::string& other) const {
    const net::LoopThread admin{"admin", {"admin"}};
    store::pb::Members members;
    for (const std::string& one : {url, other}) members.add_urls(one);
    store::pb::InitRequest init;
    *init.mutable_members() = members.urls();
    auto changed = admin.call(url, store::wire::kChangeMembers, members, kPatience);
    EXPECT_EQ(admin.call(url, store::wire::kInit, init, kPatience).has_value(), changed.has_value());
    return changed;
  }

  net::EchoServer echo;
  std::string url = echo.server.url();
};

TEST(MemberGuard, OnlyANodeWithTheSecretAndThatUrlMayJoin) {
  const Guarded node{"secret"};
  EXPECT_TRUE(node.name(Guarded{"secret"}.url));
  EXPECT_THAT(node.name(Guarded{"another"}.url), FailsWith(Code::kInvalidArgument, "has not shown"));
  const Guarded misnamed{"secret"};
  EXPECT_FALSE(node.name(fmt::format("localhost:{}", net::Address::parse(misnamed.url)->port)));
}

TEST(MemberGuard, AMemberMayBeDownButANewNodeMayNot) {
  const std::string down = Guarded{"secret"}.url;
  EXPECT_TRUE(Guarded("secret", {down}).name(down));
  EXPECT_FALSE(Guarded{"secret"}.name(down));
}

TEST(MemberGuard, AStrangerGetsNoSecretAndCannotPassTheQuestionOn) {
  const Guarded node{"secret"};
  const Guarded real{"secret"};
  std::atomic<int> asked = 0;
  net::EchoServer stranger;
  stranger.router.handle("POST", "/*", net::Access::kOpen, [&](const net::ExchangePtr& exchange) {
    const net::Request& request = exchange->request();
    ++asked;
    EXPECT_THAT(request.headers.text() + request.body, testing::Not(testing::HasSubstr("secret")));
    exchange->loop().send(real.url, {.target = request.target, .body = request.body}, kPatience, net::Lane::kQuick,
                          [exchange](const Result<net::Response>& response) { exchange->respond(response.value()); });
  });
  EXPECT_THAT(node.name(stranger.start()), FailsWith(Code::kInvalidArgument, "has not shown"));
  EXPECT_EQ(asked, 2);
}

// What a node of 0.10.0 sends, and what a guess of the secret could be tested against at little cost.
std::string signed_by_the_secret(std::string_view purpose, std::string_view nonce, std::string_view url,
                                 std::string_view key = "secret") {
  const std::string message = fmt::format("{} {} {}", purpose, net::to_base64(nonce), url);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> signature{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), reinterpret_cast<const unsigned char*>(message.data()),
       message.size(), signature.data(), nullptr);
  return {signature.begin(), signature.end()};
}

TEST(MemberGuard, AStrangerGetsNoSignatureToTestGuessesAgainst) {
  std::string stretched(SHA256_DIGEST_LENGTH, '\0');
  query::stretch_secret("secret", "kestrel new node",
                        {reinterpret_cast<unsigned char*>(stretched.data()), stretched.size()});
  const Guarded node{"secret"};
  std::atomic<int> asked = 0;
  net::EchoServer stranger;
  stranger.router.handle("POST", "/*", net::Access::kOpen, [&](const net::ExchangePtr& exchange) {
    const std::string_view body = exchange->request().body;
    ++asked;
    for (const std::string& key : {std::string{"secret"}, stretched})
      EXPECT_NE(body.substr(16), signed_by_the_secret("ask", body.substr(0, 16), stranger.server.url(), key));
    exchange->respond({});
  });
  EXPECT_FALSE(node.name(stranger.start()));
  EXPECT_EQ(asked, 2);
}

TEST(MemberGuard, AMemberOfTheLastReleaseMayAddThisNode) {
  const Guarded node{"secret"};
  const std::string nonce(16, 'n');
  std::promise<std::string> answer;
  const net::LoopThread member{"member"};
  member.loop().post([&] {
    member.loop().send(
        node.url,
        {.target = "/kestrel.node.Members/Prove", .body = nonce + signed_by_the_secret("ask", nonce, node.url)},
        kPatience, net::Lane::kQuick, [&](const Result<net::Response>& got) { answer.set_value(got.value().body); });
  });
  EXPECT_EQ(answer.get_future().get(), signed_by_the_secret("answer", nonce, node.url));
}

TEST(MemberGuard, APlainUrlBeyondLoopbackIsRefused) {
  const Guarded other{"secret"};
  const std::string plain = fmt::format("0.0.0.0:{}", net::Address::parse(other.url)->port);
  EXPECT_THAT(Guarded{"secret"}.name(plain), FailsWith(Code::kInvalidArgument, "in clear"));
}

}  // namespace
}  // namespace kestrel::node
