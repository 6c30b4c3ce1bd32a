#include "net/callers.h"

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "net/deflated.h"
#include "net/echo_server.h"
#include "net/frames.h"
#include "net/gzip.h"
#include "net/raw_client.h"
#include "net/tracing.h"

namespace kestrel::net {
namespace {

std::shared_ptr<Callers> two_callers(int64_t max_in_flight = 0) {
  const auto callers = std::make_shared<Callers>();
  callers->set(std::array{CallerSettings{"dispatch", {"one"}, {Access::kQuery}, 1, max_in_flight},
                          CallerSettings{"desk", {"two"}, {Access::kAdmin, Access::kQuery}}});
  return callers;
}

Request sent_with(const std::string& token, std::string_view claimed = "") {
  Request request;
  request.headers.add("Authorization", "Bearer " + token);
  if (!claimed.empty()) request.headers.add(kCallerHeader, claimed);
  return request;
}

TEST(Callers, TokenFilesStillWorkAsTheUnnamedCallerAndOnlyTheSecretNamesAnother) {
  const Security security{.secret = "secret", .admin_token = "admin", .query_token = "query", .callers = two_callers()};
  EXPECT_TRUE(security.check(sent_with("query"), Access::kQuery));
  EXPECT_THAT(security.check(sent_with("two"), Access::kIngest), FailsWith(Code::kPermissionDenied, "'desk'"));
  EXPECT_THAT(security.check(sent_with("two"), Access::kNode), FailsWith(Code::kPermissionDenied, "'desk'"));
  EXPECT_THAT(security.check(sent_with("", "desk"), Access::kView), FailsWith(Code::kUnauthenticated, ""));
  for (const auto& [token, name] : {std::pair{"secret", "desk"}, {"one", "dispatch"}, {"admin", ""}, {"query", ""}})
    EXPECT_EQ(security.caller_of(sent_with(token, "desk")).name(), name) << token;
  EXPECT_FALSE(security.caller_of(sent_with("secret", "not in this node's file")).is_named());
}

TEST(Callers, ACallerThatIsRemovedAndNamedAgainKeepsItsCallsInFlight) {
  const auto callers = two_callers(1);
  Caller& before = callers->find_by_name("dispatch");
  EXPECT_TRUE(before.begin_call().value());
  callers->set({});
  EXPECT_FALSE(callers->find_by_token("one"));
  callers->set(std::array{CallerSettings{"dispatch", {"new"}, {Access::kQuery}, 1, 1}});
  EXPECT_FALSE(callers->find_by_token("new").value().caller->begin_call());
  before.end_call();
  EXPECT_TRUE(callers->find_by_name("dispatch").begin_call());
}

TEST(Callers, OneWhoseCallsFillTheMemoryLeavesRoomForAnothers) {
  EchoServer echo{
      {.security = {.secret = "secret", .query_token = "query", .callers = two_callers()}, .max_small_calls_bytes = 0}};
  const std::string& url = echo.start();
  EXPECT_THAT(LoopThread("unnamed", {"query"}).call(url, kEcho, text("a"), kPatience),
              FailsWith(Code::kResourceExhausted, "too many calls"));
  EXPECT_TRUE(LoopThread("named", {"one"}).call(url, kEcho, text("a"), kPatience));
}

TEST(Callers, ATryThatIsResetFreesItsPlaceAtOnce) {
  EchoServer echo{{.security = {.secret = "secret", .callers = two_callers(1)}}};
  const auto call = [](uint32_t stream, std::string_view path, std::string_view body) {
    return header(stream, "POST", path, {{"authorization", "Bearer one"}, {"content-type", "application/json"}}) +
           frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream, std::string{body});
  };
  RawClient client{echo.start()};
  client.send(preface(65'535) + call(1, kHold.path, "{}"));
  const TextCall held = echo.held.get_future().get();
  client.send(frame(NGHTTP2_RST_STREAM, 0, 1, big_endian(NGHTTP2_CANCEL, 4)) +
              call(3, kEcho.path, R"({"receipt":"a"})"));
  EXPECT_THAT(client.read(R"("})"), testing::EndsWith(R"({"receipt":"a"})"));
}

TEST(Callers, ACallThatANodePassesOnDoesNotCountAgain) {
  const auto callers = two_callers(1);
  EchoServer echo{{.security = {.secret = "secret", .callers = callers}}};
  ASSERT_TRUE(callers->find_by_name("dispatch").begin_call().value());
  Request request = encode_request(kEcho.path, text("a"));
  request.headers.add(kCallerHeader, "dispatch");
  const std::string& url = echo.start();
  EXPECT_EQ(LoopThread("node", {"secret"}).send(url, request, kPatience)->status, 200);
  EXPECT_EQ(LoopThread("caller", {"one"}).send(url, request, kPatience)->status, 429);
}

std::string gzipped_echo(size_t spaces, std::string_view fields = "") {
  Response packed = make_response(200, kJsonType, std::string(spaces, ' ') + R"({"receipt":"a"})");
  gzip_if_large(packed);
  return fmt::format(
      "POST {} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Encoding: gzip\r\n{}"
      "Content-Length: {}\r\n\r\n{}",
      kEcho.path, fields, packed.body.size(), packed.body);
}

TEST(Callers, ACallBeyondItsLimitIsRefusedBeforeItIsInflated) {
  const auto callers = two_callers(1);
  EchoServer echo{{.security = {.secret = "secret", .callers = callers}, .max_body_bytes = 1 << 20}};
  RawClient client{echo.start()};
  const std::string too_large = gzipped_echo(2 << 20, "Authorization: Bearer one\r\n");
  EXPECT_THAT(client.send(too_large).read(R"("})"), testing::HasSubstr("inflates to over"));
  ASSERT_TRUE(callers->find_by_name("dispatch").begin_call().value()) << "the refusal has freed its place";
  EXPECT_THAT(client.send(too_large).read(R"("})"), testing::HasSubstr("max_in_flight"));
}

TEST(Callers, InflatedQueriesThatWaitForTheirLoopAreCharged) {
  EchoServer echo{{.max_receiving_bytes = 8 << 20}};
  echo.router.handle("GET", "/stall", Access::kOpen, [](const ExchangePtr& exchange) {
    std::this_thread::sleep_for(2s);
    exchange->respond(make_response(200, kTextType, ""));
  });
  // Each call fits alone, and is answered before the loop takes the next. They take little room until inflated.
  const std::string packed = deflated(std::string(4 << 20, ' ') + "{}").substr(grpc::kPrefixBytes);
  std::string calls;
  for (int call = 1; call <= 6; ++call) {
    calls += fmt::format(
        "POST {} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nKestrel-Call: {}\r\n"
        "Content-Encoding: deflate\r\nContent-Length: {}\r\n\r\n{}",
        kEcho.path, call, packed.size(), packed);
  }
  RawClient client{echo.start()};
  client.send(calls + "GET /stall HTTP/1.1\r\nHost: localhost\r\nKestrel-Call: 9\r\n\r\n").finish();
  EXPECT_THAT(client.read(),
              testing::AllOf(testing::HasSubstr("too many large requests"), testing::HasSubstr("\r\n\r\n{}")));
}

TEST(Callers, ALargeQueryIsInflatedWhileItsLoopAnswersOthers) {
  EchoServer echo;
  RawClient client{echo.start()};
  // The large call is complete only with the last write, which has the small one too.
  const std::string large = gzipped_echo(1 << 20, "Kestrel-Call: 1\r\n");
  const std::string small =
      "POST /test/Echo HTTP/1.1\r\nHost: localhost\r\nKestrel-Call: 2\r\n"
      "Content-Type: application/json\r\nContent-Length: 2\r\n\r\n{}";
  client.send(large.substr(0, large.size() - 1));
  EXPECT_THAT(client.send(large.back() + small).read(R"({"receipt":"a"})"), testing::HasSubstr("Kestrel-Call: 2"));
}

TEST(Tracing, TheWaitIsToldApartFromTheWorkAndALongIdIsIgnored) {
  Request request;
  EXPECT_EQ(Tracing::asked_by(request), nullptr);
  request.headers.add("kestrel-timing", "1");
  request.headers.add("x-request-id", std::string(300, 'x'));
  Response response{.waited = 1500us};
  Tracing::asked_by(request)->add_to(response, 4ms);
  EXPECT_EQ(response.headers.text(), "Server-Timing: queue;dur=1.500, work;dur=2.500\r\n");
}

TEST(SlowCallLog, KeepsToItsRateAndSaysHowManyItLeftOut) {
  std::ostringstream lines;
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_mt>(lines)));
  SlowCallLog log;
  for (int call = 0; call < 10'000; ++call)
    log.note({"/table/*", Caller::unnamed(), 200, 1s, 0s, nullptr}, Instant{1h} + call * 1ms);
  spdlog::set_default_logger(usual);
  EXPECT_EQ(std::ranges::count(lines.str(), '\n'), SlowCallLog::kLinesInABurst + 9);
  EXPECT_THAT(lines.str(), testing::HasSubstr("999 slow calls before it"));
}

}  // namespace
}  // namespace kestrel::net
