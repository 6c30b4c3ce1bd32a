// What callers can make a server hold, with a token and without.
#include <poll.h>
#include <sys/resource.h>

#include <deque>
#include <fstream>
#include <thread>

#include "base/scope_exit.h"
#include "net/asio/http2.h"
#include "net/deflated.h"
#include "net/echo_server.h"
#include "net/frames.h"
#include "net/grpc.pb.h"

namespace kestrel::net {
namespace {

using testing::HasSubstr;

constexpr Method<Text, Text> kWait{"/test/Wait", Access::kQuery};
constexpr Method<Text, Text> kBetweenNodes{"/test/Node"};
constexpr Field kToken{"authorization", "Bearer query"};

template <typename F>
bool comes_true(F condition) {
  for (const Instant end = BootClock::now() + kPatience; BootClock::now() < end; std::this_thread::sleep_for(10ms)) {
    if (condition()) return true;
  }
  return false;
}

// Keeps every kWait call.
class Guarded {
 public:
  explicit Guarded(ServerOptions options = {}) : echo_(with_tokens(std::move(options))) {
    echo_.router.handle(kWait, [this](const TextCall& call) { waiting_.push_back(call); });
    echo_.router.handle(kBetweenNodes, [](const TextCall& call) { call.reply(text("stored")); });
    echo_.router.handle("GET", "/live", Access::kOpen,
                        [](const ExchangePtr& exchange) { exchange->respond({.body = "live"}); });
    echo_.router.handle("GET", "/page", Access::kOpen, [](const ExchangePtr& exchange) {
      exchange->respond({.body = std::string(600'000, 'x') + "the end"});
    });
    serve_health(echo_.router, "service", [] { return true; });
    url = echo_.start();
  }

  RawClient& connect() { return clients.emplace_back(url); }
  Result<Text> call(const std::string& token, const Method<Text, Text>& method, size_t bytes = 1) const {
    return LoopThread{"client", {token}}.call(url, method, text(std::string(bytes, 'x')), kPatience);
  }
  bool is_live() const { return RawClient{url}.send("GET /live HTTP/1.1\r\n\r\n").read("live").ends_with("live"); }
  size_t waiting() {
    return on_loop([&] { return waiting_.size(); });
  }
  void let_go() {
    on_loop([&] { waiting_.clear(); });
  }
  // Of `clients`, without reading from them.
  size_t closed() const {
    return std::ranges::count_if(clients, [](const RawClient& client) {
      pollfd state{client.descriptor(), POLLRDHUP};
      return poll(&state, 1, 0) > 0;
    });
  }

  std::string url;
  std::deque<RawClient> clients;

 private:
  static ServerOptions with_tokens(ServerOptions options) {
    options.security = {.secret = "secret", .query_token = "query"};
    return options;
  }
  template <typename F>
  std::invoke_result_t<F> on_loop(F work) {
    std::packaged_task<std::invoke_result_t<F>()> task{work};
    auto result = task.get_future();
    echo_.server.loop(0).post(std::move(task));
    return result.get();
  }

  std::vector<TextCall> waiting_;
  EchoServer echo_;
};

// For a connection that the server may close.
void offer(const RawClient& client, std::string_view bytes) {
  send(client.descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

std::string post(std::string_view path, size_t bytes) {
  return fmt::format(
      "POST {} HTTP/1.1\r\nAuthorization: Bearer query\r\nContent-Type: application/json\r\nContent-Length: "
      "{}\r\n\r\n{:{}}",
      path, bytes, "{}", bytes);
}

// A GET of /live with this much more of a header block.
std::string get_with(uint32_t stream, const std::string& block) {
  constexpr size_t kFrameHeaderBytes = 9;
  return frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM, stream,
               header(stream, "GET", "/live").substr(kFrameHeaderBytes) + block);
}

// A field of 4,000 bytes that goes into the header table, and the byte that then repeats it.
const std::string kLongField = "\x40\x01x\x7f\xa1\x1e" + std::string(4'000, 'v');
constexpr char kLongFieldAgain = '\xbe';
const std::string kFieldInUpperCase{"\0\1X\1y", 5};

// Of the one call that a connection has carried.
std::string grpc_status_in(const std::string& bytes) {
  struct Reader final : http2::Events {
    void on_field(int32_t /*stream*/, std::string_view name, std::string_view value) override {
      if (name == "grpc-status") status = value;
    }
    void on_data(int32_t /*stream*/, std::string_view /*bytes*/) override {}
    void on_frame(const nghttp2_frame& /*frame*/) override {}
    void on_stream_closed(int32_t /*stream*/, uint32_t /*error_code*/) override {}
    ssize_t fill_body(int32_t /*stream*/, std::span<uint8_t> /*room*/, uint32_t& /*flags*/) override { return 0; }

    std::string status;
  } reader;
  http2::Session session{http2::Session::Side::kClient, reader, 0, 65'536};
  http2::Fields fields;
  fields.add(":method", "POST");
  nghttp2_submit_request(session.get(), nullptr, fields.data(), fields.size(), nullptr, nullptr);
  std::string unsent;
  session.send(unsent);
  EXPECT_TRUE(session.receive(bytes));
  return reader.status;
}

TEST(Strangers, AHealthCheckMayNotInflateFar) {
  Guarded server;
  const auto check = [&](size_t name_bytes) {
    pb::HealthCheckRequest request;
    request.set_service(std::string(name_bytes, 'x'));
    RawClient client{server.url};
    client.send(
        preface(65'535) +
        header(1, "POST", kHealthCheckPath, {{"content-type", "application/grpc"}, {"grpc-encoding", "deflate"}}) +
        frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, deflated(request.SerializeAsString())));
    return grpc_status_in(client.finish().read("up to the end"));
  };
  EXPECT_EQ(check(0), "0");
  EXPECT_EQ(check(1'000), "5");
  EXPECT_EQ(check(1'000'000), "3");
}

TEST(Strangers, MaySendOnlyASmallBodyAndGetOnlyASmallRefusal) {
  Guarded server;
  const std::string header =
      fmt::format("POST {} HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 100000\r\n\r\n", kHealthCheckPath);
  EXPECT_THAT(server.connect().send(header).read("\r\n"), HasSubstr("400"));
  EXPECT_LT(server.connect().send(fmt::format("GET /{:x<60000} HTTP/1.1\r\n\r\n", "")).finish().read().size(), 1'000);
}

TEST(Strangers, UnreadRefusalsAreBoundedWhateverThePath) {
  for (const std::string_view path : {kEcho.path, kHoldChange.path, kBetweenNodes.path}) {
    Guarded server{{.max_strangers_bytes = 1'000'000}};
    std::string calls = preface(0);
    for (uint32_t stream = 1; stream < 600; stream += 2) calls += header(stream, "POST", path);
    for (int i = 0; i < 10; ++i) offer(server.connect(), calls);
    ASSERT_TRUE(comes_true([&] { return server.closed() >= 7; })) << path;
    EXPECT_TRUE(server.call("query", kEcho));
  }
}

TEST(Strangers, HalfRequestsMakeWayForACallerWithALongHeader) {
  Guarded server{{.max_strangers_bytes = 1'000'000}};
  const std::string line = fmt::format("GET /live?{:x<60000}", "");
  for (int i = 0; i < 100; ++i) offer(server.connect(), line);
  ASSERT_TRUE(comes_true([&] { return server.closed() >= 84; }));
  EXPECT_THAT(server.connect().send(line + " HTTP/1.1\r\nAuthorization: Bearer query\r\n\r\n").read("\r\n"),
              HasSubstr("200"));
}

TEST(Strangers, HalfAFieldCountsAndSoDoesWhatCancelledCallsLeave) {
  const std::string start_of_field = "\x40\x01x\x7f\x80\xe0\x03";  // Of 61,567 bytes.
  std::string half_field = frame(NGHTTP2_HEADERS, 0, 1, start_of_field);
  for (int i = 0; i < 3; ++i) half_field += frame(NGHTTP2_CONTINUATION, 0, 1, std::string(16'000, 'v'));
  std::string opened = preface(0);
  std::string cancelled;
  for (uint32_t stream = 1; stream < 1'400; stream += 2) {
    opened += header(stream, "POST", kHealthCheckPath);
    cancelled += frame(NGHTTP2_RST_STREAM, 0, stream, big_endian(NGHTTP2_CANCEL, 4));
  }
  Guarded halves{{.max_strangers_bytes = 1'000'000}};
  Guarded leavings{{.max_strangers_bytes = 1'000'000}};
  for (int i = 0; i < 40; ++i) {
    offer(halves.connect(), preface(0) + half_field);
    ASSERT_TRUE(answers_ping(leavings.connect().send(opened).send(cancelled)));
  }
  EXPECT_TRUE(comes_true([&] { return halves.closed() >= 20 && leavings.closed() >= 20; }));
}

TEST(Strangers, TheKernelHoldsLittleOfWhatTheyLeaveUnread) {
  Guarded server{{.max_strangers_bytes = 1'000'000}};
  const auto gets_page = [&] {
    return server.connect().send("GET /page HTTP/1.1\r\n\r\n").read("\r\n").ends_with("200 OK\r\n");
  };
  ASSERT_TRUE(gets_page());
  // There is room for one, so the next is refused until the first has had its time.
  ASSERT_TRUE(comes_true(gets_page));
  EXPECT_FALSE(server.clients.front().read("the end").ends_with("the end"));
  EXPECT_TRUE(server.clients.back().read("the end").ends_with("the end"));
}

TEST(Strangers, HeadersOutOfProportionEndTheConnection) {
  Guarded server;
  std::string calls = preface(65'535) + get_with(1, kLongField);
  for (uint32_t stream = 3; stream < 100; stream += 2) calls += get_with(stream, std::string(15, kLongFieldAgain));
  offer(server.connect(), calls);
  EXPECT_FALSE(answers_ping(server.clients.back()));
}

TEST(Strangers, AtTheLimitOneGivesItsPlaceToACallerWithAToken) {
  Guarded server{{.max_connections = 5}};
  for (int i = 0; i < 5; ++i) server.connect().send("GET /live HTTP/1.1\r\n\r\n").read("live");
  EXPECT_TRUE(comes_true([&] { return server.call("query", kEcho).has_value(); }));
  EXPECT_TRUE(comes_true([&] { return server.closed() == 1; }));
}

// AddressSanitizer does, in order to see its use.
#ifdef __has_feature
constexpr bool kKeepsFreedMemory = __has_feature(address_sanitizer);
constexpr bool kAbortsWithoutMemory = kKeepsFreedMemory || __has_feature(thread_sanitizer);
#else
constexpr bool kKeepsFreedMemory = false;
constexpr bool kAbortsWithoutMemory = false;
#endif

size_t peak_resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<size_t>(usage.ru_maxrss) << 10;
}

TEST(Clients, MalformedStreamsKeepNoHeaders) {
  Guarded server;
  RawClient& client = server.connect();
  // A read buffer grows with a large body, so that thousands of streams then come in one read.
  client.send(preface(65'535) + header(1, "POST", kEcho.path, {kToken}));
  for (int i = 0; i < 100; ++i) client.send(frame(NGHTTP2_DATA, 0, 1, std::string(16'000, ' ')));
  client.send(get_with(3, kLongField));
  ASSERT_TRUE(answers_ping(client));
  const size_t before = peak_resident_bytes();
  std::string calls;
  for (uint32_t stream = 5; stream < 6'000; stream += 2) {
    calls += get_with(stream, std::string(15, kLongFieldAgain) + kFieldInUpperCase);
  }
  ASSERT_TRUE(answers_ping(client.send(calls)));
  const size_t growth = peak_resident_bytes() - before;
  EXPECT_TRUE(kKeepsFreedMemory || growth < size_t{20} << 20) << growth;
}

TEST(Clients, UnreadRefusalsOfAnotherClassCountAsAClients) {
  Guarded server{{.max_unsent_bytes = 1'000'000}};
  std::string calls = preface(0);
  for (uint32_t stream = 1; stream < 2'000; stream += 2) calls += header(stream, "POST", kBetweenNodes.path, {kToken});
  offer(server.connect(), calls);
  EXPECT_TRUE(comes_true([&] { return server.closed() == 1; }));
}

TEST(Clients, AWaitingCallsBodyIsChargedEvenAfterItsCallerHasHungUp) {
  Guarded server{{.max_receiving_bytes = 1'000'000}};
  RawClient{server.url}.send(post(kWait.path, 500'000));
  ASSERT_TRUE(comes_true([&] { return server.waiting() == 1; }));
  EXPECT_THAT(server.call("query", kEcho, 500'000), FailsWith(Code::kResourceExhausted, "large requests"));
  EXPECT_TRUE(server.call("query", kEcho));
  EXPECT_TRUE(server.call("secret", kBetweenNodes, 500'000));
  server.let_go();
  EXPECT_TRUE(server.call("query", kEcho, 500'000));
}

TEST(Clients, SmallCallsThatWaitAreBoundedToo) {
  Guarded server{{.max_small_calls_bytes = 100'000}};
  for (int i = 0; i < 3; ++i) RawClient{server.url}.send(post(kWait.path, 30'000));
  ASSERT_TRUE(comes_true([&] { return server.waiting() == 3; }));
  EXPECT_THAT(server.call("query", kEcho, 30'000), FailsWith(Code::kResourceExhausted, "too many calls"));
  EXPECT_TRUE(server.call("secret", kBetweenNodes, 30'000));
  EXPECT_TRUE(server.is_live());
  server.let_go();
  EXPECT_TRUE(server.call("query", kEcho, 30'000));
}

// The process's size, as RLIMIT_DATA counts it.
size_t data_bytes() {
  std::ifstream status{"/proc/self/status"};
  size_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmData:") status >> kib;
  }
  return kib << 10;
}

TEST(FailedAllocation, EndsOnlyTheConnectionOfItsRequestOrResponse) {
  if (kAbortsWithoutMemory) GTEST_SKIP() << "a sanitizer ends the process itself";
  constexpr size_t kLarge = 250 << 20;
  EchoServer echo;
  Response large{.body = std::string(kLarge, ' ')};
  echo.router.handle_call("/large", Access::kNode, [&](const ExchangePtr& call) { call->respond(std::move(large)); });
  const std::string& url = echo.start();
  const auto post = [&](std::string_view path, size_t announced) {
    const std::string head =
        fmt::format("POST {} HTTP/1.1\r\nContent-Type: {}\r\nContent-Length: {}\r\n\r\n", path, kProtoType, announced);
    return RawClient{url}.send(head).read("\r\n");
  };
  rlimit usual{};
  getrlimit(RLIMIT_DATA, &usual);
  const rlimit tight{data_bytes() + kLarge / 2, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &tight), 0);
  const ScopeExit lift{[&] { setrlimit(RLIMIT_DATA, &usual); }};
  EXPECT_EQ(post("/large", kLarge), "");
  EXPECT_EQ(post("/large", 0), "");
  EXPECT_EQ(post(kEcho.path, 0), "HTTP/1.1 200 OK\r\n");
}

}  // namespace
}  // namespace kestrel::net
