#include <openssl/ssl.h>
#include <poll.h>

#include <deque>
#include <fstream>

#include "net/echo_server.h"
#include "net/raw_client.h"
#include "support/certificate.h"
#include "support/temp_dir.h"

namespace kestrel::net {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Request request_with(const std::vector<std::pair<std::string, std::string>>& fields) {
  Request request;
  for (const auto& [name, value] : fields) request.headers.add(name, value);
  return request;
}

// The initials of the classes that a token opens: open, view, query, ingest, admin, node.
std::string opened_by(const std::string& token, const Security& security) {
  const Request request = request_with({{"Authorization", "Bearer " + token}});
  std::string initials;
  for (size_t i = 0; i <= static_cast<size_t>(Access::kNode); ++i) {
    if (security.check(request, static_cast<Access>(i))) initials += "ovqian"[i];
  }
  return initials;
}

TEST(Security, EachTokenOpensItsOwnClass) {
  const Security security{.secret = "secret", .admin_token = "admin", .query_token = "query", .ingest_token = "ingest"};
  EXPECT_EQ(opened_by("secret", security), "ovqian");
  EXPECT_EQ(opened_by("admin", security), "ovqia");
  EXPECT_EQ(opened_by("ingest", security), "ovi");
  EXPECT_EQ(opened_by("query", security), "ovq");
  for (const char* wrong : {"", "secre", "secrets", "Secret"}) EXPECT_EQ(opened_by(wrong, security), "o");
}

TEST(Security, ASecretAloneGuardsAllButQueries) {
  EXPECT_EQ(opened_by("", {.secret = "secret"}), "ovq");
  EXPECT_EQ(opened_by("query", {.secret = "secret", .query_token = "query"}), "ovq");
}

TEST(Security, AnotherWebSiteCannotDriveALocalNode) {
  const auto check = [](const std::vector<std::pair<std::string, std::string>>& fields) {
    return Security{}.check(request_with(fields), Access::kAdmin);
  };
  EXPECT_TRUE(check({{"Host", "localhost:8470"}, {"Origin", "http://localhost:8470"}}));
  EXPECT_TRUE(check({{"Host", "[::1]:8470"}}));
  for (const char* origin : {"https://site.example", "http://127.0.0.1:3000", "null"}) {
    EXPECT_THAT(check({{"Host", "127.0.0.1:8470"}, {"Origin", origin}}), FailsWith(Code::kPermissionDenied, origin));
  }
  EXPECT_THAT(check({{"Sec-Fetch-Site", "cross-site"}}), FailsWith(Code::kPermissionDenied, "another site"));
  // A site that has pointed its own name at loopback is its own origin.
  EXPECT_THAT(check({{"Host", "127.site.example:8470"}, {"Origin", "http://127.site.example:8470"}}),
              FailsWith(Code::kPermissionDenied, "listens on loopback"));
}

TEST(Security, AnotherWebSiteCannotPointItsNameAtANodeOnATrustedNetwork) {
  const Security security{
      .secret = "secret", .ingest_token = "ingest", .is_on_loopback = false, .allowed_hosts = {"eta.example"}};
  const auto check = [&](const std::string& verb, const std::vector<std::pair<std::string, std::string>>& fields,
                         Access access = Access::kQuery) {
    Request request = request_with(fields);
    request.verb = verb;
    return security.check(request, access);
  };
  const std::pair<std::string, std::string> rebound{"Host", "other.example:8470"};
  EXPECT_THAT(check("GET", {rebound}), FailsWith(Code::kPermissionDenied, "--allow-host"));
  EXPECT_FALSE(check("POST", {rebound, {"Origin", "http://other.example:8470"}}, Access::kView));
  EXPECT_TRUE(check("POST", {rebound}));
  EXPECT_TRUE(check("GET", {rebound}, Access::kOpen));
  EXPECT_TRUE(check("GET", {rebound, {"Authorization", "Bearer ingest"}}));
  for (const char* host : {"10.0.0.7:8470", "ETA.example", "eta.example:80", "node-a:8470", "eta.svc.cluster.local"}) {
    EXPECT_TRUE(check("GET", {{"Host", host}})) << host;
  }
}

TEST(Security, AnAllowedSiteMayNotReadTheStatus) {
  const Security security{.allowed_origins = {"*"}};
  const Request request = request_with({{"Origin", "https://maps.example"}});
  EXPECT_TRUE(security.check(request, Access::kQuery));
  EXPECT_THAT(security.check(request, Access::kView), FailsWith(Code::kPermissionDenied, "maps.example"));
}

TEST(Security, ATokenThatNeedsTlsGoesInClearOnlyToLoopback) {
  EchoServer echo{{.listen = "0.0.0.0:0", .security = {.secret = "secret"}}};
  const std::string url = echo.start();
  const LoopThread node{"node", {.token = "secret", .needs_tls = true}};
  EXPECT_THAT(node.call(url, kEcho, text(""), kPatience), FailsWith(Code::kUnavailable, "in clear"));
  EXPECT_TRUE(node.call(fmt::format("127.0.0.1:{}", Address::parse(url)->port), kEcho, text(""), kPatience));
}

TEST(Security, AnAllowedSiteMayQueryAndNoMore) {
  EchoServer echo{{.security = {.allowed_origins = {"https://maps.example"}}}};
  constexpr Method<Text, Text> kPush{"/test/Push", Access::kIngest};
  echo.router.handle(kPush, [](const TextCall& call) { call.reply(call.request()); });
  const std::string url = echo.start();
  const LoopThread browser{"browser"};
  const auto is_shared = [&](const std::string& verb, std::string_view path, const std::string& origin) {
    Request request = request_with({{"Origin", origin},
                                    {"Sec-Fetch-Site", "cross-site"},
                                    {"Access-Control-Request-Method", "POST"},
                                    {"Content-Type", "application/proto"}});
    request.verb = verb;
    request.target = path;
    const Response response = browser.send(url, request, kPatience).value();
    EXPECT_EQ(response.status == 200, response.headers.find("Access-Control-Allow-Origin") == origin);
    return response.status == 200;
  };
  for (const char* verb : {"OPTIONS", "POST"}) {
    EXPECT_TRUE(is_shared(verb, kEcho.path, "https://maps.example"));
    EXPECT_FALSE(is_shared(verb, kEcho.path, "https://other.example"));
    EXPECT_FALSE(is_shared(verb, kPush.path, "https://maps.example"));
  }
}

TEST(Security, AServerRefusesToStartUnprotected) {
  EXPECT_THAT([] { Server{{.listen = "0.0.0.0:0"}}; }, ThrowsMessage<Failure>(HasSubstr("needs a secret")));
  EXPECT_THAT([] { Server{{.security = {.query_token = "query"}}}; },
              ThrowsMessage<Failure>(HasSubstr("--secret-file")));
}

TEST(Security, AServerDemandsTheToken) {
  EchoServer echo{{.security = {.secret = "secret", .query_token = "query", .ingest_token = "ingest"}}};
  const std::string url = echo.start();
  const auto call_with = [&](const std::string& token) {
    return LoopThread{"client", {token}}.call(url, kEcho, text(""), kPatience);
  };
  EXPECT_TRUE(call_with("query"));
  EXPECT_THAT(call_with(""), FailsWith(Code::kUnauthenticated, "the query token"));
  EXPECT_THAT(call_with("ingest"), FailsWith(Code::kPermissionDenied, "the query token"));
}

struct TlsTest : testing::Test {
  test::CertificateFiles make_identity(const std::string& name) const { return test::write_certificate(folder / name); }
  static Result<Text> call(const std::string& url, const std::filesystem::path& trusted,
                           const std::string& words = "") {
    return LoopThread{"client", {.ca_file = trusted}}.call(url, kEcho, text(words), kPatience);
  }

  test::TempDir folder;
  test::CertificateFiles own = make_identity("own");
  EchoServer echo{{.security = {.certificate_file = own.certificate, .key_file = own.key}}};
  std::string url = echo.start();
};

TEST_F(TlsTest, CarriesCalls) {
  EXPECT_THAT(url, testing::StartsWith("https://"));
  const std::string words(3'000'000, 'x');
  EXPECT_TRUE(call(url, own.certificate, words).value().receipt() == words);
}

TEST_F(TlsTest, RefusesAKeyOfAnotherKindThanTheCertificates) {
  const test::CertificateFiles other = test::write_certificate(folder / "other", "ED448");
  EXPECT_THAT([&] { EchoServer({.security = {.certificate_file = own.certificate, .key_file = other.key}}).start(); },
              ThrowsMessage<Failure>(HasSubstr("is not the key of")));
}

TEST(Security, AByteOrderMarkIsNoPartOfAToken) {
  const std::string mark = "\xEF\xBB\xBF";
  const std::string visible = "made-up-token-0123456789";
  const test::TempDir folder;
  std::ofstream{folder / "token"} << mark << visible << "\r\n";
  const Security security{.secret = "secret", .query_token = read_token(folder / "token")};
  EXPECT_EQ(opened_by(visible, security), "ovq");
  EXPECT_EQ(opened_by(mark + visible, security), "ovq");
  EXPECT_EQ(opened_by(mark, security), "o");
  EXPECT_EQ(opened_by(mark + "secret", security), "o") << "a node with another key must not join";
}

std::string client_hello() {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  const std::unique_ptr<SSL, decltype(&SSL_free)> tls{SSL_new(context.get()), SSL_free};
  SSL_set_bio(tls.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(tls.get());
  std::string hello(BIO_ctrl_pending(SSL_get_wbio(tls.get())), '\0');
  BIO_read(SSL_get_wbio(tls.get()), hello.data(), static_cast<int>(hello.size()));
  return hello;
}

TEST_F(TlsTest, ACrowdOfHandshakesDoesNotHoldUpACall) {
  constexpr int kCrowd = 400;
  EchoServer crowded{{.security = {.certificate_file = own.certificate, .key_file = own.key}}};
  std::deque<RawClient> crowd;
  std::promise<int64_t> served_first;
  crowded.router.handle("GET", "/count", Access::kQuery, [&](const ExchangePtr& /*exchange*/) {
    served_first.set_value(std::ranges::count_if(crowd, [](const RawClient& one) {
      pollfd state{.fd = one.descriptor(), .events = POLLIN};
      return poll(&state, 1, 0) > 0;
    }));
  });
  url = crowded.start();
  while (crowd.size() < kCrowd) crowd.emplace_back(url);
  const LoopThread caller{"client", {.ca_file = own.certificate}};
  ASSERT_TRUE(caller.call(url, kEcho, text(""), kPatience));

  std::promise<void> held;
  std::promise<void> release;
  crowded.server.loop(0).post([&held, busy = release.get_future()] {
    held.set_value();
    busy.wait();
  });
  held.get_future().wait();
  const std::string hello = client_hello();
  caller.run([&] {
    for (RawClient& one : crowd) one.send(hello);
    caller.loop().send(url, {.verb = "GET", .target = "/count"}, kPatience, Lane::kQuick, [](const auto&) {});
    caller.loop().flush();
  });
  release.set_value();
  EXPECT_LT(served_first.get_future().get(), kCrowd / 4);
  for (const RawClient& one : crowd) EXPECT_EQ(one.read("\x16"), "\x16");  // Each gets its turn.
  crowded.server.stop();
}

TEST_F(TlsTest, RefusesAServerThatItCannotTrust) {
  const uint16_t port = Address::parse(url)->port;
  EXPECT_THAT(call(url, make_identity("other").certificate),
              FailsWith(Code::kUnavailable, "certificate verify failed"));
  EXPECT_THAT(call(fmt::format("https://localhost:{}", port), own.certificate),
              FailsWith(Code::kUnavailable, "certificate verify failed"));
  EXPECT_FALSE(call(fmt::format("http://127.0.0.1:{}", port), own.certificate));
}

}  // namespace
}  // namespace kestrel::net
