// Whether the caller of an HTTP/1.1 call is still waiting.
#include "net/echo_server.h"
#include "net/raw_client.h"

namespace kestrel::net {
namespace {

const std::string kRequest = fmt::format(
    "POST {} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{{}}",
    kHoldChange.path);

TEST(ConfirmCaller, OneThatHasHungUpIsGone) {
  EchoServer echo;
  RawClient{echo.start()}.send(kRequest);
  EXPECT_THAT(confirm_caller(echo.held.get_future().get()).get(), FailsWith(Code::kCanceled, "no longer waiting"));
}

TEST(ConfirmCaller, OneThatWaitsGetsAnOrdinaryResponseEvenIfItHasHalfClosed) {
  for (const bool half_closes : {false, true}) {
    EchoServer echo;
    RawClient client{echo.start()};
    client.send(kRequest);
    if (half_closes) client.finish();
    const TextCall held = echo.held.get_future().get();
    EXPECT_TRUE(confirm_caller(held).get());
    held.reply(error(Code::kNotFound, "nothing"));
    EXPECT_EQ(client.read("\r\n"), "HTTP/1.1 404 Not Found\r\n");
  }
}

TEST(LookForCaller, ANumberedCallIsGoneOnceItsCallerHasClosedButNotWhileThatStillReads) {
  for (const bool still_reads : {true, false}) {
    EchoServer echo;
    std::optional<RawClient> client{echo.start()};
    client->send(
        fmt::format("POST {} HTTP/1.1\r\nHost: localhost\r\nKestrel-Call: 1\r\n"
                    "Content-Type: application/json\r\nContent-Length: 2\r\n\r\n{{}}",
                    kHold.path));
    const TextCall held = echo.held.get_future().get();
    still_reads ? void(client->finish()) : client.reset();
    const auto is_gone = [&] {
      std::promise<bool> seen;
      held.loop().post([&] { seen.set_value(held.exchange().session().presence_of(1, true) == Presence::kGone); });
      return seen.get_future().get();
    };
    const Instant end = BootClock::now() + (still_reads ? 200ms : kPatience);
    while (!is_gone() && BootClock::now() < end) std::this_thread::sleep_for(5ms);
    EXPECT_EQ(is_gone(), !still_reads);
    held.reply(text("a"));
    if (still_reads) {
      EXPECT_EQ(client->read("\r\n"), "HTTP/1.1 200 OK\r\n");
    }
  }
}

}  // namespace
}  // namespace kestrel::net
