// What a server knows of how long a query has waited, and of whether its caller still does.
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <thread>

#include "net/echo_server.h"
#include "net/frames.h"
#include "net/overload/socket_waits.h"

namespace kestrel::net {
namespace {

std::string post_to(std::string_view path) {
  return fmt::format("POST {} HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{{}}", path);
}

bool comes_true(const std::function<bool()>& condition) {
  const Instant end = BootClock::now() + kPatience;
  while (!condition() && BootClock::now() < end) std::this_thread::sleep_for(5ms);
  return condition();
}

TEST(SocketWaits, ALoopThatKeepsUpAsksAboutFewReadsAndOneThatIsBehindAboutAll) {
  SocketWaits waits;
  Instant now{1h};
  const auto asked_in_a_second = [&](Duration wait) {
    int asked = 0;
    for (int read = 0; read < 10'000; ++read) waits.wait_of_read(now += 100us, [&] { return ++asked, wait; });
    return asked;
  };
  EXPECT_LT(asked_in_a_second(4ms), 600);
  EXPECT_GT(asked_in_a_second(50ms), 9'900);
  EXPECT_LT(asked_in_a_second(0ms), 600);
  // The first socket after a stall may be one that never fell silent.
  EXPECT_EQ(waits.wait_of_read(now += 1s, [] { return 0ms; }), 0ms);
  EXPECT_EQ(waits.wait_of_read(now += 1us, [] { return 1s; }), 1s - SocketWaits::kTick);
}

TEST(Arrival, ACallsTimeCountsFromWhenItReachedItsSocket) {
  EchoServer echo;
  RawClient client{echo.start()};
  client.send(post_to(kEcho.path)).read("{}");
  std::promise<void> paused, woken;
  echo.server.loop(0).post([&] {
    paused.set_value();
    woken.get_future().wait();
  });
  paused.get_future().wait();
  client.send(post_to(kEcho.path));
  std::this_thread::sleep_for(400ms);
  woken.set_value();
  client.read("{}");
  const CallCounts counts = echo.server.calls().at(std::string{kEcho.path});
  EXPECT_EQ(counts.by_status.at(200), 2);
  EXPECT_GT(counts.seconds, 0.35);
}

class HeldCall : public testing::Test {
 protected:
  // Once the request has been sent.
  void watch() {
    call.emplace(echo.held.get_future().get());
    std::promise<void> watched;
    echo.server.loop(0).post([&] {
      has_gone = call->exchange().watch_caller();
      watched.set_value();
    });
    watched.get_future().wait();
  }

  // Once the request has been sent, and the caller has ended its side.
  Presence presence() {
    if (!call) call.emplace(echo.held.get_future().get());
    std::promise<Presence> seen;
    echo.server.loop(0).post([&] { seen.set_value(call->exchange().session().presence_of(call->exchange().call())); });
    return seen.get_future().get();
  }

  void expect_abandoned() {
    EXPECT_TRUE(comes_true([&] { return has_gone->load(); }));
    call->reply(text("late"));
    EXPECT_TRUE(comes_true(
        [&] { return echo.server.calls()[std::string{kHold.path}].by_status.contains(CallCounts::kAbandoned); }));
  }

  EchoServer echo;
  std::optional<RawClient> client{echo.start()};
  std::optional<TextCall> call;
  std::shared_ptr<const std::atomic<bool>> has_gone;
};

TEST_F(HeldCall, IsAbandonedOnceAPlainCallerCloses) {
  client->send(post_to(kHold.path));
  watch();
  client.reset();
  expect_abandoned();
}

TEST_F(HeldCall, IsAbandonedOnceItsStreamIsReset) {
  client->send(preface(65'535) + header(1, "POST", kHold.path, {{"content-type", "application/json"}}) +
               frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, "{}"));
  watch();
  client->send(frame(NGHTTP2_RST_STREAM, 0, 1, big_endian(NGHTTP2_CANCEL, 4)));
  expect_abandoned();
}

TEST_F(HeldCall, IsAbandonedOnceTheLibrarysConnectionIsReset) {
  client->send(
      "POST /test/Hold HTTP/1.1\r\nKestrel-Call: 1\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}");
  watch();
  const linger reset{1, 0};
  setsockopt(client->descriptor(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  client.reset();
  expect_abandoned();
}

TEST_F(HeldCall, IsStillWantedByACallerThatEndedItsSideAsItSent) {
  // The end then leaves in the same packet as the request, however slow this thread is.
  const int on = 1;
  setsockopt(client->descriptor(), IPPROTO_TCP, TCP_CORK, &on, sizeof on);
  client->send(post_to(kHold.path)).finish();
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(presence(), Presence::kWaiting);
  call->reply(text("at last"));
  EXPECT_THAT(client->read(), testing::HasSubstr("at last"));
  EXPECT_EQ(echo.server.calls()[std::string{kHold.path}].by_status[200], 1);
}

TEST_F(HeldCall, IsInDoubtIfItsCallerEndsItsSideAfterWaiting) {
  client->send(post_to(kHold.path));
  std::this_thread::sleep_for(100ms);
  client->finish();
  EXPECT_TRUE(comes_true([&] { return presence() == Presence::kUnknown; }));
}

TEST_F(HeldCall, IsAnsweredWholeToAScriptThatHasOnlyEndedItsSide) {
  client->send(post_to(kHold.path)).finish();
  watch();
  std::string response = client->read("H");
  std::this_thread::sleep_for(200ms);
  EXPECT_FALSE(*has_gone);
  call->reply(text("at last"));
  response += client->read();
  EXPECT_THAT(response, testing::AllOf(testing::StartsWith("HTTP/1.1 200 OK"), testing::HasSubstr("at last")));
  EXPECT_EQ(echo.server.calls()[std::string{kHold.path}].by_status[200], 1);
}

}  // namespace
}  // namespace kestrel::net
