#include "node/member_guard.h"

#include "net/echo_server.h"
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

TEST(MemberGuard, APlainUrlBeyondLoopbackIsRefused) {
  const Guarded other{"secret"};
  const std::string plain = fmt::format("0.0.0.0:{}", net::Address::parse(other.url)->port);
  EXPECT_THAT(Guarded{"secret"}.name(plain), FailsWith(Code::kInvalidArgument, "in clear"));
}

}  // namespace
}  // namespace kestrel::node
