// HTTP/2 clients that stall, frame by frame.
#include <nghttp2/nghttp2.h>

#include <thread>

#include "net/deflated.h"
#include "net/echo_server.h"
#include "net/raw_client.h"

namespace kestrel::net {
namespace {

using testing::HasSubstr;

std::string big_endian(uint32_t number, size_t bytes) {
  std::string out;
  while (bytes-- > 0) out += static_cast<char>(number >> (8 * bytes));
  return out;
}

std::string frame(char type, char flags, uint32_t stream, const std::string& payload = "") {
  return big_endian(payload.size(), 3) + type + flags + big_endian(stream, 4) + payload;
}

std::string preface(uint32_t window) {
  const std::string setting = big_endian(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, 2) + big_endian(window, 4);
  return NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, 0, setting);
}

using Field = std::pair<std::string_view, std::string_view>;

// A GET is whole, and a POST lacks its body.
std::string header(uint32_t stream, std::string_view verb, std::string_view path, std::vector<Field> fields = {}) {
  fields.insert(fields.begin(), {{":method", verb}, {":scheme", "http"}, {":authority", "localhost"}, {":path", path}});
  std::string block;
  for (const auto& [name, value] : fields) {
    block.append(big_endian(name.size(), 2)).append(name).append(big_endian(value.size(), 1)).append(value);
  }
  const int end = verb == "GET" ? NGHTTP2_FLAG_END_STREAM : 0;
  return frame(NGHTTP2_HEADERS, static_cast<char>(NGHTTP2_FLAG_END_HEADERS | end), stream, block);
}

std::string ping(char flags = 0) { return frame(NGHTTP2_PING, flags, 0, "pingpong"); }

// Whether the connection is open, and the server has read all that was sent.
bool answers_ping(const RawClient& client) {
  ::send(client.descriptor(), ping().data(), ping().size(), MSG_NOSIGNAL);
  return client.read(ping(NGHTTP2_FLAG_ACK)).ends_with(ping(NGHTTP2_FLAG_ACK));
}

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

TEST(Http2, UnfinishedRequestsShareOneAllowance) {
  EchoServer echo{{.max_receiving_bytes = 200'000}};
  RawClient client{echo.start()};
  client.send(preface(65'535));
  for (uint32_t stream = 1; stream < 40; stream += 2) {
    client.send(header(stream, "POST", kEcho.path) + frame(NGHTTP2_DATA, 0, stream, std::string(16'000, 'x')));
  }
  EXPECT_THAT(client.read("large requests"), HasSubstr("resource_exhausted"));
}

TEST(Http2, AnInflatedRequestIsChargedUntilItIsAnswered) {
  EchoServer echo{{.max_receiving_bytes = 700'000}};
  RawClient client{echo.start()};
  const std::string body = deflated(text(std::string(400'000, 'x')).SerializeAsString());
  client.send(preface(1 << 20));
  client.send(header(1, "POST", kHold.path, {{"content-type", "application/grpc"}, {"grpc-encoding", "deflate"}}) +
              frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, body));
  const TextCall held = echo.held.get_future().get();
  const auto from_another = [&] {
    return LoopThread{"other"}.call(echo.server.url(), kEcho, held.request(), kPatience);
  };
  EXPECT_THAT(from_another(), FailsWith(Code::kResourceExhausted, "receiving"));
  held.reply(text("released"));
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

TEST(Http2, AnIdleConnectionIsToldToGoAway) {
  EchoServer echo{{.idle_timeout = 1s}};
  const std::string farewell = frame(NGHTTP2_GOAWAY, 0, 0, std::string(8, '\0'));
  EXPECT_THAT(RawClient{echo.start()}.send(preface(0)).read(farewell), HasSubstr(farewell));
}

}  // namespace
}  // namespace kestrel::net
