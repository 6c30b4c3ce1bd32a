#include "fuzz/wire.h"

#include <sys/socket.h>

#include "api/floor.h"
#include "base/random.h"
#include "kestrel/v1/kestrel.pb.h"
#include "net/asio/parser.h"
#include "net/asio/server_connection.h"
#include "net/deflated.h"
#include "net/frames.h"
#include "net/loop_thread.h"

namespace kestrel::fuzz {
namespace {

constexpr size_t kHeaderBytes = 1024;
constexpr size_t kBodyBytes = 100'000;
constexpr net::Method<v1::CheckReceiptRequest, v1::CheckReceiptRequest> kEcho{"/echo", net::Access::kQuery};

// Of up to `longest` bytes each. The cuts follow from the input, so that a failure can be repeated.
std::vector<std::string_view> pieces_of(std::string_view bytes, size_t longest) {
  Random random{std::hash<std::string_view>{}(bytes)};
  std::vector<std::string_view> pieces;
  for (; !bytes.empty(); bytes.remove_prefix(pieces.back().size()))
    pieces.push_back(bytes.substr(0, 1 + random.below(longest)));
  return pieces;
}

template <typename Message>
std::optional<Message> message_in(const std::vector<std::string_view>& pieces) {
  net::Parser<Message> parser{kHeaderBytes};
  std::string unread;
  for (const std::string_view piece : pieces) {
    unread += piece;
    // With no room to spare, so that a read beyond the end is seen.
    const std::vector<char> buffer(unread.begin(), unread.end());
    std::string_view rest{buffer.data(), buffer.size()};
    Result<bool> progressed = true;
    while (!parser.is_done() && progressed.value_or(false)) progressed = parser.feed(rest);
    if (!progressed) break;
    if (parser.is_done()) return std::move(parser.message);
    unread = rest;
  }
  return std::nullopt;
}

void parse_floor(const net::Request& request) try {
  static const net::LoopThread thread{"fuzz"};
  net::Exchange exchange{thread.loop(), request, std::make_shared<net::Session>(), {}, [](const net::Response&) {}};
  api::floor_of(exchange);
} catch (const Failure&) {  // NOLINT(bugprone-empty-catch): that is how it refuses.
}

template <typename Message>
bool parse_http(std::string_view bytes) {
  const std::optional<Message> whole = message_in<Message>({bytes});
  for (const size_t longest : {1, 3, 40}) {
    const std::optional<Message> cut = message_in<Message>(pieces_of(bytes, longest));
    // Beast's limit on a header depends on the pieces.
    KESTREL_CHECK(cut.has_value() == whole.has_value() || bytes.size() >= kHeaderBytes);
    KESTREL_CHECK(!cut || !whole || (cut->headers.text() == whole->headers.text() && cut->body == whole->body));
  }
  if (!whole) return false;
  if (const auto host = whole->headers.find("Host")) std::ignore = net::Address::parse(*host);
  if constexpr (std::is_same_v<Message, net::Request>) parse_floor(*whole);
  if constexpr (std::is_same_v<Message, net::Response>) net::error_in(*whole);
  return true;
}

// A server's side of one connection, with small limits, run on the calling thread.
class Served {
 public:
  Served() {
    router_.handle(kEcho, [this](const auto& call) {
      ++calls_;
      call.reply(call.request());
    });
    net::serve_health(router_, "service", [] { return true; });
    service_.router = &router_;
    std::array<int, 2> ends{};
    KESTREL_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    caller_ = ends[1];
    std::make_shared<net::ServerConnection>(loop_, net::Socket{loop_.io(), net::Tcp::v4(), ends[0]}, service_, census_,
                                            false, 0)
        ->start();
  }
  Served(const Served&) = delete;
  ~Served() { close(caller_); }

  // Returns how many calls reached the handler. The caller reads nothing.
  size_t take(const std::vector<std::string_view>& pieces) {
    for (const std::string_view piece : pieces) {
      send(caller_, piece.data(), piece.size(), MSG_NOSIGNAL);
      loop_.io().poll();
    }
    shutdown(caller_, SHUT_WR);
    loop_.io().poll();
    return calls_;
  }

 private:
  size_t calls_ = 0;
  int caller_ = -1;
  net::Router router_;
  net::Service service_{{.security = {.secret = "secret", .query_token = "query", .allowed_origins = {"*"}},
                         .max_header_bytes = kHeaderBytes,
                         .max_body_bytes = kBodyBytes,
                         .max_receiving_bytes = 2 * kBodyBytes,
                         .max_small_calls_bytes = kBodyBytes,
                         .max_strangers_bytes = 20'000,
                         .max_unsent_bytes = 2 * kBodyBytes}};
  net::Census census_{service_.options};
  net::AsioLoop loop_{{}};
};

bool serve(std::string_view bytes) {
  Served{}.take(pieces_of(bytes, 7));
  return Served{}.take({bytes}) > 0;
}

bool serve_http2(std::string_view frames) { return serve(NGHTTP2_CLIENT_MAGIC + std::string{frames}); }

bool parse_grpc_message(std::string_view bytes) {
  std::string body{bytes};
  if (!net::grpc::unwrap(body, true, kBodyBytes)) return false;
  KESTREL_CHECK(bytes[0] == 0 ? net::grpc::with_prefix(body) == bytes : body.size() <= kBodyBytes);
  return true;
}

bool parse_grpc_timeout(std::string_view field) {
  constexpr uint64_t kLongestMs = 99'999'999ULL * 3'600'000;
  const std::optional<uint64_t> ms = net::grpc::timeout_ms(field);
  KESTREL_CHECK(ms.value_or(0) <= kLongestMs + 1);
  return ms.has_value();
}

std::vector<std::string> http2_samples() {
  using net::frame;
  using net::header;
  const std::string settings = net::preface(65'535).substr(NGHTTP2_CLIENT_MAGIC_LEN);
  const net::Field token{"authorization", "Bearer query"};
  const net::Field grpc{"content-type", "application/grpc"};
  const auto body = [](uint32_t stream, const std::string& bytes) {
    return frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream, bytes);
  };
  return {settings +
              header(1, "POST", kEcho.path, {token, {"content-type", "application/json"}, {"content-length", "2"}}) +
              body(1, "{}") + net::ping(),
          settings + header(1, "POST", net::kHealthWatchPath, {grpc}) + body(1, net::grpc::with_prefix("")) +
              header(3, "POST", kEcho.path, {token, grpc, {"grpc-encoding", "deflate"}, {"grpc-timeout", "300m"}}) +
              body(3, net::deflated("\n\1a")) + frame(NGHTTP2_RST_STREAM, 0, 1, net::big_endian(NGHTTP2_CANCEL, 4))};
}

}  // namespace

std::vector<Parser> wire_parsers() {
  const std::string empty_chunks =
      "POST /echo HTTP/1.1\r\nAuthorization: Bearer query\r\nContent-Type: application/proto\r\n"
      "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n";
  return {
      {"http_request",
       parse_http<net::Request>,
       {"POST /a?b HTTP/1.1\r\nHost: [::1]:80\r\nKestrel-Snapshot: 7\r\nContent-Length: 2\r\n\r\n{}",
        "POST / HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\nA: b\r\n\r\n",
        empty_chunks}},
      {"http_response",
       parse_http<net::Response>,
       {"HTTP/1.1 429 Busy\r\nRetry-After: 2\r\nContent-Length: 32\r\n\r\n"
        R"({"code":"aborted","message":"a"})"}},
      {"http1_server",
       serve,
       {empty_chunks, "POST /a HTTP/1.1\r\nKestrel-Call: 1\r\nContent-Length: 2\r\n\r\n{}" + empty_chunks}},
      {"http2_server", serve_http2, http2_samples()},
      {"grpc_message", parse_grpc_message, {net::grpc::with_prefix("abc"), net::deflated(std::string(1'000, 'x'))}},
      {"grpc_timeout", parse_grpc_timeout, {"300m", "99999999H"}},
  };
}

}  // namespace kestrel::fuzz
