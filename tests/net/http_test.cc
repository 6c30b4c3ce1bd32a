// What a plain HTTP client sees, byte by byte.
#include <fmt/format.h>
#include <poll.h>

#include <deque>
#include <filesystem>
#include <ranges>
#include <thread>

#include "net/echo_server.h"
#include "net/gzip.h"
#include "net/raw_client.h"

namespace kestrel::net {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::string post(std::string_view body, std::string_view fields = "", std::string_view path = kEcho.path) {
  return fmt::format("POST {} HTTP/1.1\r\nContent-Type: application/json\r\n{}Content-Length: {}\r\n\r\n{}", path,
                     fields, body.size(), body);
}

constexpr std::string_view kOne = R"({"receipt":"one"})";
constexpr std::string_view kTwo = R"({"receipt":"two"})";
constexpr std::string_view kOk = "HTTP/1.1 200 OK\r\n";

int64_t open_files() { return std::distance(std::filesystem::directory_iterator{"/proc/self/fd"}, {}); }

void await_open_files(int64_t count) {
  for (const Instant end = BootClock::now() + kPatience; open_files() < count && BootClock::now() < end;) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_GE(open_files(), count);
}

struct HttpTest : testing::Test {
  std::string answer_to(std::string_view bytes) const { return RawClient{url}.send(bytes).finish().read(); }

  EchoServer echo{{.max_header_bytes = 1'000, .max_body_bytes = 200'000}};
  std::string url = echo.start();
};

TEST_F(HttpTest, AnswersJsonWithJson) {
  EXPECT_THAT(answer_to(post(kOne)),
              AllOf(StartsWith(kOk), HasSubstr("Content-Type: application/json"), EndsWith(kOne)));
}

TEST(PausedServer, RefusesOnlyTheCallsThatLayUnreadPastTheirDeadlines) {
  EchoServer echo{{.threads = 1}};
  std::promise<void> paused, woken;
  echo.router.handle("POST", "/pause", Access::kQuery, [&](const ExchangePtr&) {
    paused.set_value();
    woken.get_future().wait();
  });
  const std::string url = echo.start();
  RawClient pausing{url}, hasty{url}, patient{url}, late{url};
  const std::string hasty_call = post(kOne, "Connect-Timeout-Ms: 300\r\n");
  pausing.send(post("", "", "/pause"));
  paused.get_future().wait();
  hasty.send(hasty_call).finish();
  patient.send(post(kOne)).finish();
  std::this_thread::sleep_for(2500ms);
  late.send(post(kOne, "Connect-Timeout-Ms: 2400\r\n")).finish();
  woken.set_value();
  EXPECT_THAT(hasty.read(), HasSubstr("lay unread"));
  EXPECT_THAT(patient.read(), StartsWith(kOk));
  EXPECT_THAT(late.read(), StartsWith(kOk));
}

TEST(PausedServer, DoesNoWorkForCallersWhoHungUpInALongPause) {
  EchoServer echo{{.threads = 1}};
  const std::string url = echo.start();
  std::promise<void> paused, woken;
  echo.server.loop(0).post([&] {
    paused.set_value();
    woken.get_future().wait();
  });
  paused.get_future().wait();
  RawClient gone{url}, patient{url};
  gone.send(post(kOne)).finish();
  patient.send(post(kOne));
  std::this_thread::sleep_for(3200ms);
  woken.set_value();
  EXPECT_THAT(gone.read(), HasSubstr("lay unread"));
  EXPECT_THAT(patient.read(kOne), StartsWith(kOk));
}

TEST_F(HttpTest, IgnoresEmptyLinesBetweenRequests) {
  EXPECT_THAT(answer_to("\r\n" + post(kOne) + "\r\n" + post(kTwo) + "\r\n"), AllOf(HasSubstr(kOne), EndsWith(kTwo)));
}

TEST_F(HttpTest, ReadsARequestThatComesByteByByte) {
  RawClient client{url};
  for (const char byte : post(kOne)) client.send({&byte, 1});
  EXPECT_THAT(client.read(kOne), StartsWith(kOk));
}

// Or a busy node would take new connections more slowly than callers give them up.
TEST_F(HttpTest, AcceptsConnectionsWhileItsLoopsAreBusy) {
  std::promise<void> release;
  echo.server.loop(0).post([busy = release.get_future()] { busy.wait(); });
  constexpr int kClients = 50;
  const auto with_both_ends = open_files() + 2L * kClients;
  std::deque<RawClient> clients;
  while (clients.size() < kClients) clients.emplace_back(url).send(post(kOne));
  await_open_files(with_both_ends);
  release.set_value();
  for (const RawClient& client : clients) EXPECT_THAT(client.read(kOne), StartsWith(kOk));
}

TEST_F(HttpTest, ResetsAConnectionThatAPoolClosesSoThatItsPortIsFree) {
  const auto error_after = [&](int calls) {
    RawClient client{url};
    for (int call = 0; call < calls; ++call) client.send(post(kOne)).read(kOne);
    char byte = 0;
    return recv(client.finish().descriptor(), &byte, 1, 0) == 0 ? 0 : errno;
  };
  EXPECT_EQ(error_after(1), 0);
  EXPECT_EQ(error_after(2), ECONNRESET);
}

TEST_F(HttpTest, ALeavingNodeSendsACallerAwayButNotAgainAtOnce) {
  RawClient early{url};
  early.send(post(kOne)).read(kOne);
  echo.server.begin_leaving();
  EXPECT_THAT(early.send(post(kOne)).read(kOne), HasSubstr("Connection: close"));

  const Instant start = BootClock::now();
  RawClient late{url};
  while (late.send(post(kOne)).read(kOne).find("keep-alive") != std::string::npos) std::this_thread::sleep_for(50ms);
  EXPECT_GE(BootClock::now() - start, 1s);
}

TEST_F(HttpTest, ALeavingNodeWaitsForANumberedCallAndSendsItsCallerAway) {
  RawClient client{url};
  client.send(post("{}", "Kestrel-Call: 1\r\n", kHold.path));
  const TextCall held = echo.held.get_future().get();
  echo.server.begin_leaving();
  auto left = std::async([&] { echo.server.finish_plain_calls(kPatience); });
  EXPECT_THAT(client.send(post(kTwo, "Kestrel-Call: 2\r\n")).read(kTwo), HasSubstr("Connection: close"));
  EXPECT_EQ(left.wait_for(300ms), std::future_status::timeout);
  held.reply(text("one"));
  EXPECT_THAT(client.read(kOne), HasSubstr("Kestrel-Call: 1"));
  client.finish();
}

TEST_F(HttpTest, AnswersPipelinedRequestsInTurn) {
  RawClient client{url};
  client.send(post("{}", "", kHold.path) + post(kTwo)).finish();
  echo.held.get_future().get().reply(text("one"));
  EXPECT_THAT(client.read(kOne), StartsWith(kOk));
  EXPECT_THAT(client.read(), AllOf(StartsWith(kOk), EndsWith(kTwo)));
}

TEST_F(HttpTest, ClosesWhenAskedTo) {
  EXPECT_THAT(RawClient{url}.send(post(kOne, "Connection: close\r\n") + post(kTwo)).read(),
              AllOf(HasSubstr("Connection: close"), EndsWith(kOne)));
}

TEST_F(HttpTest, ReadsAChunkedBody) {
  EXPECT_THAT(answer_to("POST /test/Echo HTTP/1.1\r\nContent-Type: application/json; charset=utf-8\r\n"
                        "Transfer-Encoding: chunked\r\n\r\nb\r\n{\"receipt\":\r\n6\r\n\"one\"}\r\n0\r\n\r\n"),
              EndsWith(kOne));
}

TEST_F(HttpTest, AnswersARefusedRequestOnceEvenIfItsBodyIsMalformed) {
  const std::string answer =
      answer_to("POST /test/Absent HTTP/1.1\r\nKestrel-Call: 1\r\nTransfer-Encoding: chunked\r\n\r\nnonsense\r\n");
  EXPECT_EQ(answer.rfind("HTTP/1.1"), 0) << answer;
}

// The caller would give it to the oldest call that is waiting.
TEST_F(HttpTest, SendsNoResponseWithoutANumberAmongNumberedCalls) {
  for (const std::string& flawed : {post("{}", "Kestrel-Call: 2\r\n", "/test/Echo?" + std::string(2'000, 'a')),
                                    post("{}", "Kestrel-Call: 2\r\n", "/test/Echo?\x7f")}) {
    EXPECT_THAT(answer_to(post(kOne, "Kestrel-Call: 1\r\n") + flawed), AllOf(StartsWith(kOk), EndsWith(kOne)));
  }
}

TEST_F(HttpTest, TakesNoFieldFromATrailer) {
  EXPECT_THAT(answer_to("POST /test/Echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                        "2\r\n{}\r\n0\r\nContent-Type: application/json\r\n\r\n"),
              StartsWith("HTTP/1.1 415"));
}

TEST_F(HttpTest, TakesAWholeUrlAsItsPath) {
  EXPECT_THAT(answer_to(post(kOne, "", url + "/test/Echo")), AllOf(StartsWith(kOk), EndsWith(kOne)));
}

TEST(HttpHead, GetsTheLengthOfTheBodyWithoutIt) {
  EchoServer echo;
  echo.router.handle("GET", "/page", Access::kOpen,
                     [](const ExchangePtr& exchange) { exchange->respond(make_response(200, kTextType, "words")); });
  EXPECT_THAT(RawClient{echo.start()}.send("HEAD /page HTTP/1.1\r\n\r\n").finish().read(),
              AllOf(HasSubstr("Content-Length: 5\r\n"), EndsWith("\r\n\r\n")));
}

TEST_F(HttpTest, LetsAClientContinue) {
  const std::string request = post(kOne, "Expect: 100-continue\r\n");
  RawClient client{url};
  EXPECT_EQ(client.send(request.substr(0, request.size() - kOne.size())).read("\r\n\r\n"),
            "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(client.send(kOne).read(kOne), StartsWith(kOk));
}

TEST_F(HttpTest, NamesWhatIsWrongWithARequest) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"hello\r\n\r\n", "malformed HTTP"},
      {post("{"), "malformed JSON"},
      {post(R"({"recipe":1})"), "recipe: no such field"},
      {post("{}", "", "/test/Absent"), "this node has no /test/Absent"},
      {post(kOne, "Connect-Timeout-Ms: 2s\r\n"), "Connect-Timeout-Ms is '2s'; send a whole number"},
      {post(kOne, "Connect-Timeout-Ms: 250.5\r\n"), "Connect-Timeout-Ms is '250.5'"},
      {post(kOne, "Connect-Timeout-Ms: -1\r\n"), "Connect-Timeout-Ms is '-1'"},
      {"GET /test/Echo HTTP/1.1\r\n\r\n", "takes POST, not GET"},
      {"POST /test/Echo HTTP/1.1\r\n\r\n", "send application/json or application/proto"},
      {"POST /test/Echo HTTP/1.1\r\nContent-Type: application/proto\r\nContent-Length: 1\r\n\r\n\xfe",
       "not a valid kestrel.v1"},
      {post("{}", "Content-Encoding: gzip\r\n"), "does not inflate"},
      {post("{}", "Content-Encoding: br\r\n"), "send one of identity,deflate,gzip"},
      {"POST /test/Echo HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n" + post(kOne), "malformed HTTP"},
      {post("{}", "Content-Length: 7\r\n"), "malformed HTTP"},
      {post("{}", "Long: " + std::string(2'000, 'x') + "\r\n"), "longer than 1000 bytes"},
      {post(std::string(3'000'000, ' ')), "over the limit of 200000"},
      {"POST /test/Echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n40000\r\n" + std::string(0x40000, ' '),
       "over the limit of 200000"},
  };
  for (const auto& [request, complaint] : cases) EXPECT_THAT(answer_to(request), HasSubstr(complaint));
  EXPECT_THAT(answer_to(post(kOne)), EndsWith(kOne));
}

TEST_F(HttpTest, AWrongVerbGets405WithTheVerbsThatAreAllowed) {
  EXPECT_THAT(answer_to("GET /test/Echo HTTP/1.1\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 405"), HasSubstr("\r\nAllow: POST\r\n"), HasSubstr("unimplemented")));
}

TEST(Http, AMissingTokenGets401WithTheScheme) {
  EXPECT_THAT(error_response({Code::kUnauthenticated, "no token"}).headers.text(),
              HasSubstr("WWW-Authenticate: Bearer "));
}

TEST_F(HttpTest, InflatesACompressedRequestWithinTheLimitOnBodies) {
  const auto gzipped_call = [](size_t bytes) {
    Response packed = make_response(200, kJsonType, std::string(bytes, ' ') + std::string{kOne});
    gzip_if_large(packed);
    return post(packed.body, "Content-Encoding: gzip\r\n");
  };
  EXPECT_THAT(answer_to(gzipped_call(50'000)), EndsWith(kOne));
  EXPECT_THAT(answer_to(gzipped_call(200'000) + post(kOne)), AllOf(HasSubstr("inflates to over"), EndsWith(kOne)));
}

TEST_F(HttpTest, CompressesALargeAnswerFromAnotherThreadForACallerThatAcceptsGzip) {
  RawClient client{url};
  client.send(post("{}", "Accept-Encoding: br, gzip;q=0.5\r\n", kHold.path) + post(kOne));
  const std::string words(50'000, 'x');
  echo.held.get_future().get().reply(text(words));
  const std::string both = client.read(kOne);
  EXPECT_THAT(both, HasSubstr("\r\nContent-Encoding: gzip\r\n"));
  const size_t start = both.find("\r\n\r\n") + 4;
  EXPECT_EQ(inflated(both.substr(start, both.rfind("HTTP/1.1") - start), 2 * words.size()).value_or(""),
            fmt::format(R"({{"receipt":"{}"}})", words));
}

TEST(Http, OnlyACallerThatNamesGzipWithAWeightAboveZeroAcceptsIt) {
  for (const auto& [field, accepts] : {std::pair{"GZIP", true},
                                       {"deflate , gzip ; q=1.0", true},
                                       {"gzip;q=0", false},
                                       {"identity", false},
                                       {"", false}}) {
    Request request;
    request.headers.add("Accept-Encoding", field);
    EXPECT_EQ(accepts_gzip(request), accepts) << field;
  }
}

TEST_F(HttpTest, KeepsTheConnectionAfterASmallRefusal) {
  EXPECT_THAT(answer_to(post("{}", "", "/test/Absent") + post(kOne)),
              AllOf(StartsWith("HTTP/1.1 501"), EndsWith(kOne)));
}

// A server with little room, a call for nodes, and pages of any size.
struct CrowdedServer : testing::Test {
  static constexpr Method<Text, Text> kBetweenNodes{"/test/Node"};
  static constexpr size_t kLargeBytes = size_t{24} << 20;  // More than the kernel's buffers take.

  CrowdedServer() {
    echo.router.handle(kBetweenNodes, [](const TextCall& call) { call.reply(text("stored")); });
    echo.router.handle("GET", "/large", Access::kQuery, [](const ExchangePtr& exchange) {
      exchange->respond(make_response(200, kTextType, std::string(kLargeBytes, 'x')));
    });
    echo.router.handle("GET", "/live", Access::kOpen,
                       [](const ExchangePtr& exchange) { exchange->respond(make_response(200, kTextType, "live")); });
    url = echo.start();
  }

  RawClient& connect() { return clients.emplace_back(url); }
  Result<Text> call_as_node(size_t bytes) const {
    return LoopThread{"node", {"secret"}}.call(url, kBetweenNodes, text(std::string(bytes, 'x')), kPatience);
  }
  std::string status_of_get(std::string_view path) {
    return connect().send(fmt::format("GET {} HTTP/1.1\r\n\r\n", path)).read("\r\n");
  }

  EchoServer echo{{.security = {.secret = "secret"},
                   .max_receiving_bytes = 1'000'000,
                   .max_unsent_bytes = 3 * kLargeBytes,
                   .max_connections = 20}};
  std::string url;
  std::deque<RawClient> clients;
};

TEST_F(CrowdedServer, AnnouncingABodyTakesNoRoom) {
  const std::string_view header = "POST /test/Echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 900000\r\n\r\n";
  for (int i = 0; i < 10; ++i) EXPECT_THAT(connect().send(header).read("\r\n\r\n"), HasSubstr("100 Continue"));
  EXPECT_THAT(connect().send(post(std::string(200'000, ' ') + "{}")).read("\r\n"), kOk);
}

TEST_F(CrowdedServer, ABodyWithNoRoomIsToldToRetryAndRoomComesBack) {
  const auto answer_to_body_of = [&](size_t bytes) {
    return RawClient{url}.send(post(std::string(bytes, ' ') + "{}")).read("}");
  };
  EXPECT_THAT(answer_to_body_of(1'100'000), AllOf(StartsWith("HTTP/1.1 429"), HasSubstr("Retry-After: 1")));
  for (int i = 0; i < 3; ++i) EXPECT_THAT(answer_to_body_of(450'000), StartsWith(kOk));
}

TEST_F(CrowdedServer, StalledUploadsHoldUpNoNodeAndAreSoonDropped) {
  const std::string request = post(std::string(300'000, ' ') + "{}");
  for (int i = 0; i < 10; ++i) connect().send(request.substr(0, request.size() - 2));
  EXPECT_TRUE(call_as_node(900'000));
  // Some are refused at once and others for their pace, until half of the room is free. That is room for one at most.
  int refused = 0;
  std::vector<pollfd> sockets;
  sockets.reserve(clients.size());
  for (const RawClient& client : clients) sockets.push_back({client.descriptor(), POLLIN});
  for (const Instant end = BootClock::now() + kPatience; refused < 9 && BootClock::now() < end;
       std::this_thread::sleep_for(10ms)) {
    refused = poll(sockets.data(), sockets.size(), 0);
  }
  EXPECT_GE(refused, 9);
}

TEST_F(CrowdedServer, UnreadAnswersAreCappedAndSoonDropped) {
  EXPECT_EQ(status_of_get("/large"), kOk);
  EXPECT_EQ(status_of_get("/large"), kOk);
  EXPECT_THAT(status_of_get("/large"), StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(connect().send(post(kOne)).read(kOne), StartsWith(kOk));
  const auto is_answered = [&] { return RawClient{url}.send("GET /large HTTP/1.1\r\n\r\n").read("\r\n") == kOk; };
  for (const Instant end = BootClock::now() + kPatience; !is_answered(); std::this_thread::sleep_for(200ms))
    ASSERT_LT(BootClock::now(), end);
}

TEST_F(CrowdedServer, ThePauseSinceItsLastCallDoesNotMakeACallerSlow) {
  const std::string request = post(std::string(300'000, ' ') + "{}");
  const std::string most = request.substr(0, request.size() - 2);
  RawClient& caller = connect();
  ASSERT_THAT(caller.send(request).read("}"), StartsWith(kOk));
  std::this_thread::sleep_for(kPacePeriod / 2);
  const Instant begun = BootClock::now();
  caller.send(most);
  connect().send(most);
  std::this_thread::sleep_for(kPacePeriod * 3 / 4);
  const std::string status = caller.send("{}").read("\r\n");
  if (BootClock::now() - begun >= kPacePeriod) GTEST_SKIP() << "The machine has made the caller slow indeed";
  EXPECT_EQ(status, kOk);
}

TEST_F(CrowdedServer, AtTheConnectionLimitNodesAndMonitoringGetIn) {
  for (int i = 0; i < 20; ++i) EXPECT_THAT(connect().send(post(kOne)).read(kOne), StartsWith(kOk));
  for (int silent = 0; silent < 400; ++silent) connect();
  EXPECT_THAT(connect().send(post(kOne, "Authorization: Bearer secret\r\n")).read(),
              HasSubstr("limit of 20 connections"));
  EXPECT_THAT(connect().send("GET /live HTTP/1.1\r\n\r\n").read(),
              AllOf(StartsWith(kOk), HasSubstr("Connection: close")));
  EXPECT_TRUE(call_as_node(10));
}

TEST_F(CrowdedServer, SilentConnectionsDoNotPushOutACallerThatHasNotYetBeenRead) {
  for (int i = 0; i < 20; ++i) EXPECT_THAT(connect().send(post(kOne)).read(kOne), StartsWith(kOk));
  std::promise<void> release;
  echo.server.loop(0).post([busy = release.get_future()] { busy.wait(); });
  const RawClient& monitor = connect().send("GET /live HTTP/1.1\r\n\r\n");
  for (int silent = 0; silent < 400; ++silent) connect();
  std::this_thread::sleep_for(500ms);
  release.set_value();
  EXPECT_THAT(monitor.read(), StartsWith(kOk));
}

// It is at its limit, and keeps kKept connections beyond that.
struct FullCrowdedServer : CrowdedServer {
  static constexpr int kKept = 128;
  static constexpr std::string_view kCheck = "GET /live HTTP/1.1\r\n\r\n";
  static constexpr std::string_view kHalfCheck = "GET /live HTTP/1.1\r\n";

  FullCrowdedServer() {
    for (int i = 0; i < 20; ++i) EXPECT_THAT(connect().send(post(kOne)).read(kOne), StartsWith(kOk));
  }

  // The loop stands still until the connections that `make` makes have been accepted and looked at.
  void all_at_once(const std::function<void()>& make) {
    std::promise<void> held;
    std::promise<void> release;
    echo.server.loop(0).post([&held, busy = release.get_future()] {
      held.set_value();
      busy.wait();
    });
    held.get_future().wait();
    const int64_t other_files = open_files() - 2 * std::ssize(clients);
    make();
    await_open_files(other_files + 2 * std::ssize(clients));
    std::this_thread::sleep_for(50ms);
    release.set_value();
  }
  void connect_many(int count, std::string_view bytes) {
    while (count-- > 0) connect().send(bytes);
  }
  RawClient& connect_and_wait() {
    RawClient& client = connect();
    std::this_thread::sleep_for(50ms);
    return client;
  }
};

TEST_F(FullCrowdedServer, CallersThatWereAnsweredMakeWayBeforeOneWhoseFirstBytesAreLate) {
  all_at_once([&] { connect_many(kKept, kCheck); });
  for (const RawClient& one : clients | std::views::drop(20)) EXPECT_THAT(one.read(), StartsWith(kOk));
  RawClient& late = connect_and_wait();
  all_at_once([&] { connect_many(kKept / 2, ""); });
  EXPECT_EQ(status_of_get("/live"), kOk);
  EXPECT_THAT(late.send(kCheck).read(), StartsWith(kOk));
}

TEST_F(FullCrowdedServer, SlowCallersLeaveRoomForOneWhoseFirstBytesAreLate) {
  all_at_once([&] { connect_many(kKept, kHalfCheck); });
  RawClient& late = connect_and_wait();
  all_at_once([&] { connect_many(kKept / 8, kHalfCheck); });
  EXPECT_THAT(late.send(kCheck).read(), StartsWith(kOk));
}

// As a caller under TLS does, whose first bytes do not show that it is urgent.
TEST_F(FullCrowdedServer, ACallerThatWaitedInTheLobbyBehindNewerOnesIsRead) {
  const RawClient* overtaken = nullptr;
  all_at_once([&] {
    connect_many(kKept, "");
    overtaken = &connect().send(post(kOne));
    connect_many(kKept, kHalfCheck);
  });
  EXPECT_THAT(overtaken->read(), HasSubstr("limit of 20 connections"));
}

TEST(HttpLimits, ClosesAConnectionThatNeverFinishesItsRequest) {
  EchoServer echo{{.idle_timeout = 200ms}};
  EXPECT_EQ(RawClient{echo.start()}.send("POST /test/Ec").read(), "");
}

TEST(HttpLimits, TheTimeForARequestRunsFromItsFirstByte) {
  constexpr Duration kTimeout = 4s;
  EchoServer echo{{.idle_timeout = kTimeout}};
  RawClient client{echo.start()};
  std::this_thread::sleep_for(kTimeout / 8);
  const Instant begun = BootClock::now();
  EXPECT_EQ(client.send("POST /test/Ec").read(), "");
  EXPECT_GE(BootClock::now() - begun, kTimeout);
}

TEST(HttpLimits, SpreadsConnectionsOverThreads) {
  EchoServer echo{{.threads = 3}};
  echo.router.handle("GET", "/loop/*", Access::kOpen, [](const ExchangePtr& exchange) {
    exchange->respond(make_response(200, kTextType, fmt::format("{}.", fmt::ptr(&exchange->loop()))));
  });
  const std::string url = echo.start();
  std::deque<RawClient> clients;
  std::map<std::string, int> answers;
  for (int i = 0; i < 6; ++i) {
    RawClient& client = clients.emplace_back(url);
    client.send("GET /loop/which?x HTTP/1.1\r\n\r\n").read("\r\n\r\n");
    ++answers[client.read(".")];
  }
  EXPECT_THAT(answers, AllOf(testing::SizeIs(3), testing::Each(testing::Pair(testing::_, 2))));
}

TEST(Headers, FindFieldsAndCookies) {
  Headers headers;
  headers.add("Note", "a\r\nForged: b");
  EXPECT_EQ(headers.find("Forged"), std::nullopt);
  EXPECT_EQ(headers.find("NOTE"), "a  Forged: b");
}

TEST(ConnectError, CarriesItsDetailsUnpadded) {
  const Response response = error_response({.code = Code::kNotFound, .message = "m", .details = {{"a.B", "\xff"}}});
  EXPECT_EQ(response.body, R"({"code":"not_found","message":"m","details":[{"type":"a.B","value":"/w"}]})");
  EXPECT_THAT(error_in(response).details, testing::ElementsAre(testing::FieldsAre("a.B", "\xff")));
}

TEST(ConnectError, TakesItsCodeFromTheStatusIfTheBodyHasNone) {
  EXPECT_EQ(error_in({.status = 404, .body = R"({"code":"not_found"})"}).code, Code::kNotFound);
  EXPECT_EQ(error_in({.status = 503, .body = R"({"code":"Busy","message":"a proxy's"})"}).code, Code::kUnavailable);
  EXPECT_EQ(error_in({.status = 400, .body = "<html>"}).code, Code::kInternal);
}

TEST(Address, IsReadInItsUsualForms) {
  EXPECT_EQ(Address::parse("ingest-a:8470")->url(), "http://ingest-a:8470");
  EXPECT_EQ(Address::parse("https://[::1]/")->url(), "https://[::1]:443");
  for (const char* bad : {"", "http://", "8470", "host:99999", "host:port", "ftp://host:1", "http://host:1/path"}) {
    EXPECT_FALSE(Address::parse(bad)) << bad;
  }
}

}  // namespace
}  // namespace kestrel::net
