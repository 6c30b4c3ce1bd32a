// HTTP/2 clients that stall, frame by frame.
#include <thread>

#include "net/asio/idle_resets.h"
#include "net/deflated.h"
#include "net/echo_server.h"
#include "net/frames.h"
#include "net/grpc.h"

namespace kestrel::net {
namespace {

using testing::HasSubstr;

bool is_closed_despite_pings(const RawClient& client) {
  for (const Instant end = BootClock::now() + kPatience; BootClock::now() < end; std::this_thread::sleep_for(20ms)) {
    if (!answers_ping(client)) return true;
  }
  return false;
}

void serve_large(EchoServer& echo) {
  echo.router.handle("GET", "/large", Access::kQuery, [](const ExchangePtr& exchange) {
    exchange->respond(make_response(200, kTextType, std::string(600'000, 'x')));
  });
}

TEST(Http2, AnswersBehindAClosedWindowAreCappedAndSoonDropped) {
  EchoServer echo{{.max_unsent_bytes = 1'000'000}};
  serve_large(echo);
  const std::string url = echo.start();
  const LoopThread other{"other"};
  const auto status_for_another = [&] { return other.send(url, {"GET", "/large"}, kPatience).value().status; };
  RawClient slow{url};
  slow.send(preface(0) + header(1, "GET", "/large"));
  ASSERT_TRUE(answers_ping(slow));
  EXPECT_EQ(status_for_another(), 429);
  EXPECT_TRUE(is_closed_despite_pings(slow));
  EXPECT_EQ(status_for_another(), 200);
}

TEST(Http2, CallsThatCrossAShutOrIgnoreItAreStillTaken) {
  EchoServer echo;
  constexpr Method<Text, Text> kShut{"/test/Shut", Access::kQuery};
  echo.router.handle(kShut, [](const TextCall& call) {
    call.exchange().session().restraints.shut();
    call.reply(call.request());
  });
  RawClient client{echo.start()};
  const auto call = [&](uint32_t stream, const std::string& words) {
    return header(stream, "POST", kShut.path, {{"content-type", "application/json"}}) +
           frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream, R"({"receipt":")" + words + R"("})");
  };
  const std::string no_streams = frame(NGHTTP2_SETTINGS, 0, 0, std::string{"\0\3\0\0\0\0", 6});
  client.send(preface(65'535) + call(1, "first") + call(3, "crossing"));
  EXPECT_THAT(client.read("crossing"), testing::AllOf(HasSubstr(no_streams), HasSubstr("crossing")));
  const std::string acknowledgement = frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0);
  EXPECT_THAT(client.send(acknowledgement + acknowledgement + call(5, "late")).read("late"), HasSubstr("late"));
}

TEST(Http2, AResetOfACallThatWasNeverSentEndsNoOther) {
  EchoServer echo;
  const std::string url = echo.start();
  const std::string before = preface(65'535) + header(1, "POST", kEcho.path, {{"content-type", "application/json"}});
  const std::string reset = frame(NGHTTP2_RST_STREAM, 0, 3, std::string{"\0\0\0\10", 4});
  const std::string after = frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, R"({"receipt":"patient"})");
  EXPECT_THAT(RawClient{url}.send(before + reset + after).read("patient"), HasSubstr("patient"));

  std::string wanted = before + reset + after + frame(NGHTTP2_RST_STREAM, 0, 1, std::string(4, 0));
  const std::string sent = wanted;
  wanted[before.size() + 3] = 0x7f;
  for (size_t piece = 1; piece <= sent.size(); ++piece) {
    http2::IdleResets resets;
    std::string passed;
    for (size_t at = 0; at < sent.size(); at += piece)
      resets.pass(std::string_view{sent}.substr(at, piece), [&](std::string_view bytes) { passed += bytes; });
    EXPECT_EQ(passed, wanted) << "in pieces of " << piece;
  }
}

TEST(Http2, UnfinishedRequestsShareOneAllowance) {
  EchoServer echo{{.max_receiving_bytes = 200'000}};
  RawClient client{echo.start()};
  client.send(preface(65'535));
  for (uint32_t stream = 1; stream < 40; stream += 2) {
    client.send(header(stream, "POST", kEcho.path) + frame(NGHTTP2_DATA, 0, stream, std::string(16'000, 'x')));
  }
  EXPECT_THAT(client.read("large requests"), HasSubstr("resource_exhausted"));
}

TEST(Http2, AnInflatedRequestIsChargedUntilItIsLetGo) {
  EchoServer echo{{.max_receiving_bytes = 700'000}};
  RawClient client{echo.start()};
  const std::string body = deflated(text(std::string(400'000, 'x')).SerializeAsString());
  client.send(preface(1 << 20));
  client.send(header(1, "POST", kHold.path, {{"content-type", "application/grpc"}, {"grpc-encoding", "deflate"}}) +
              frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, body));
  std::optional held{echo.held.get_future().get()};
  const auto from_another = [&, request = held->request()] {
    return LoopThread{"other"}.call(echo.server.url(), kEcho, request, kPatience);
  };
  EXPECT_THAT(from_another(), FailsWith(Code::kResourceExhausted, "receiving"));
  held->reply(text("released"));
  held.reset();
  client.read("released");
  EXPECT_TRUE(from_another());
}

TEST(Http2, PingsDoNotKeepAStalledCallAlive) {
  EchoServer echo{{.idle_timeout = 200ms}};
  serve_large(echo);
  const std::string url = echo.start();
  for (const std::string& stalled : {header(1, "POST", kEcho.path), header(1, "GET", "/large")}) {
    EXPECT_TRUE(is_closed_despite_pings(RawClient{url}.send(preface(0) + stalled)));
  }
}

TEST(Http2, ACallerCountsAsWaitingOnlyIfItHasNotCancelled) {
  for (const bool cancels : {false, true}) {
    EchoServer echo;
    RawClient client{echo.start()};
    client.send(preface(65'535) + header(1, "POST", kHoldChange.path, {{"content-type", "application/json"}}) +
                frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, "{}"));
    const TextCall held = echo.held.get_future().get();
    auto confirmed = confirm_caller(held);
    client.read(frame(NGHTTP2_PING, 0, 0, "12345678").substr(0, 9));
    std::string payload(8, '\0');
    ASSERT_EQ(recv(client.descriptor(), payload.data(), payload.size(), MSG_WAITALL), 8);
    if (cancels) client.send(frame(NGHTTP2_RST_STREAM, 0, 1, big_endian(NGHTTP2_CANCEL, 4)));
    client.send(frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, payload));
    EXPECT_EQ(confirmed.get().has_value(), !cancels);
  }
}

TEST(Http2, ABodyThatIsAnnouncedAsTooLargeIsRefusedUnread) {
  EchoServer echo{{.idle_timeout = 5s}};
  RawClient client{echo.start()};
  client.send(preface(65'535) + header(1, "POST", kEcho.path, {{"content-length", "999999999"}}));
  EXPECT_THAT(client.read("split the request"), HasSubstr("invalid_argument"));
}

TEST(Http2, AGrpcCallThatIsRefusedEarlyIsResetOnlyAfterAWhile) {
  EchoServer echo{{.idle_timeout = 60s}};
  RawClient client{echo.start()};
  const Instant sent = BootClock::now();
  client.send(preface(65'535) +
              header(1, "POST", kEcho.path, {{"content-type", "application/grpc"}, {"content-length", "999999999"}}));
  const std::string reset = frame(NGHTTP2_RST_STREAM, 0, 1, big_endian(NGHTTP2_NO_ERROR, 4));
  EXPECT_THAT(client.read(reset), HasSubstr(reset));
  EXPECT_GE(BootClock::now() - sent, 200ms);
}

TEST(Http2, ManyCancelledCallsCostTheOthersNothing) {
  EchoServer echo;
  RawClient client{echo.start()};
  std::string calls = preface(65'535);
  uint32_t stream = 1;
  for (; stream < 10'000; stream += 2) {
    calls += header(stream, "POST", kEcho.path) + frame(NGHTTP2_RST_STREAM, 0, stream, big_endian(NGHTTP2_CANCEL, 4));
  }
  client.send(calls + header(stream, "POST", kEcho.path, {{"content-type", "application/json"}}) +
              frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream, R"({"receipt":"patient"})"));
  EXPECT_THAT(client.read("patient"), testing::EndsWith("patient"));
}

// Its window for the connection has all gone to the answer on stream 1.
void use_up_window(RawClient& client) {
  client.send(preface(1 << 20) + header(1, "GET", "/large"));
  client.read(frame(NGHTTP2_DATA, 0, 1, std::string(65'535 % 16'384, 'x')));
}

std::string cancel(uint32_t stream) { return frame(NGHTTP2_RST_STREAM, 0, stream, big_endian(NGHTTP2_CANCEL, 4)); }
std::string more_window() { return frame(NGHTTP2_WINDOW_UPDATE, 0, 0, big_endian(1 << 20, 4)); }
std::string shutdown_notice() {
  return frame(NGHTTP2_GOAWAY, 0, 0, big_endian(INT32_MAX, 4) + big_endian(NGHTTP2_NO_ERROR, 4));
}
std::string echo_call(uint32_t stream) {
  return header(stream, "POST", kEcho.path, {{"content-type", "application/json"}}) +
         frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream, R"({"receipt":"patient"})");
}

TEST(Http2, ACallerThatKeepsTheWindowOfCancelledCallsIsToldToGoAway) {
  EchoServer echo{{.idle_timeout = 5s}};
  serve_large(echo);
  RawClient client{echo.start()};
  use_up_window(client);
  client.send(cancel(1) + echo_call(3));
  EXPECT_THAT(client.read(shutdown_notice()), testing::EndsWith(shutdown_notice()));
  // If it was only late, it loses no call.
  EXPECT_THAT(client.send(more_window()).read("patient"), testing::EndsWith("patient"));
}

TEST(Http2, ACallerThatGivesBackItsWindowOrReadsSlowlyMayStay) {
  for (const std::string& frames : {cancel(1) + more_window(), header(3, "GET", "/large") + cancel(3)}) {
    EchoServer echo;
    serve_large(echo);
    RawClient client{echo.start()};
    use_up_window(client);
    client.send(frames);
    std::this_thread::sleep_for(500ms);
    const std::string rest = client.send(more_window() + echo_call(5)).read("patient");
    EXPECT_TRUE(rest.ends_with("patient"));
    EXPECT_EQ(rest.find(shutdown_notice()), std::string::npos);
  }
}

TEST(Http2, AStopWaitsUntilTheCallerHasTakenTheEndOfItsAnswer) {
  EchoServer echo;
  RawClient client{echo.start()};
  client.send(preface(1 << 20) + frame(NGHTTP2_WINDOW_UPDATE, 0, 0, big_endian(1 << 20, 4)) +
              header(1, "POST", kHold.path, {{"content-type", "application/json"}}) +
              frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, "{}"));
  const TextCall held = echo.held.get_future().get();
  auto stopped = std::async([&] {
    echo.server.finish_plain_calls(kPatience);
    echo.server.stop();
  });
  client.read(frame(NGHTTP2_GOAWAY, 0, 0, big_endian(1, 4) + big_endian(NGHTTP2_NO_ERROR, 4)));
  // More than the caller's kernel takes, and less than the server's does.
  held.reply(text(std::string(500'000, 'x') + "the end"));
  EXPECT_EQ(stopped.wait_for(500ms), std::future_status::timeout);
  client.send(ping());
  EXPECT_TRUE(client.read("the end").ends_with("the end"));
  client.finish();
}

TEST(Http2, AnIdleConnectionIsToldToGoAway) {
  EchoServer echo{{.idle_timeout = 1s}};
  const std::string farewell = frame(NGHTTP2_GOAWAY, 0, 0, std::string(8, '\0'));
  EXPECT_THAT(RawClient{echo.start()}.send(preface(0)).read(farewell), HasSubstr(farewell));
}

}  // namespace
}  // namespace kestrel::net
