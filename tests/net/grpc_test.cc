// gRPC between our own channel and server. Stock clients are in end_to_end/grpc_test.py.
#include "net/grpc.h"

#include <array>
#include <set>

#include "net/deflated.h"
#include "net/echo_server.h"
#include "net/grpc_channel.h"
#include "support/certificate.h"
#include "support/temp_dir.h"

namespace kestrel::net {
namespace {

constexpr std::string_view kToken = "a token of the usual length";

class Caller {
 public:
  explicit Caller(const std::string& url, const Credentials& credentials = {})
      : channel_(thread_.asio(), url, credentials) {}
  ~Caller() { thread_.stop(); }

  std::future<Result<Text>> start(std::string_view path, const std::string& words, Duration timeout = kPatience) {
    std::promise<Result<Text>> promise;
    auto answer = promise.get_future();
    thread_.run([&] {
      channel_.send(encode_request(path, text(words)), timeout,
                    [promise = std::move(promise)](const Result<Response>& response) mutable {
                      promise.set_value(decode_response<Text>(response));
                    });
    });
    return answer;
  }
  Result<Text> echo(const std::string& words) { return start(kEcho.path, words).get(); }

 private:
  LoopThread thread_{"client"};
  GrpcChannel channel_;
};

TEST(Grpc, AnswersCallsInAnyOrder) {
  EchoServer echo;
  Caller caller{echo.start()};
  auto held = caller.start(kHold.path, "slow");
  for (const size_t size : {0, 1, 20'000, 9'000'000}) {
    EXPECT_EQ(caller.echo(std::string(size, 'x')).value().receipt().size(), size);
  }
  echo.held.get_future().get().reply(text("at last"));
  EXPECT_EQ(held.get().value().receipt(), "at last");
}

TEST(Grpc, CarriesErrorsWhole) {
  EchoServer echo;
  Caller caller{echo.start()};
  auto held = caller.start(kHold.path, "");
  echo.held.get_future().get().exchange().fail({Code::kAborted, "100% São\r\nPaulo", 70ms, {{"a.B", "\1\xff"}}});
  const Error got = held.get().error();
  EXPECT_EQ(std::tie(got.code, got.message, got.retry_after), std::tuple(Code::kAborted, "100% São\r\nPaulo", 70ms));
  ASSERT_EQ(got.details.size(), 1);
  EXPECT_EQ(got.details[0].type + got.details[0].value, "a.B\1\xff");
  EXPECT_THAT(caller.start("/test/Other", "").get(), FailsWith(Code::kUnimplemented, "/test/Other"));
}

TEST(Grpc, ARefusalLeavesTimeToTryAnotherNode) {
  EchoServer echo;
  Caller caller{echo.start()};
  auto held = caller.start(kHold.path, "", 20s);
  echo.held.get_future().get().exchange().fail({Code::kResourceExhausted, "full", 30s});
  EXPECT_EQ(held.get().error().retry_after, 2s);
}

TEST(Grpc, TellsTheHandlerTheDeadlineAndSurvivesACancelledCall) {
  EchoServer echo;
  Caller caller{echo.start()};
  auto held = caller.start(kHold.path, "", 5s);
  const TextCall call = echo.held.get_future().get();
  EXPECT_EQ(call.deadline() - call.exchange().arrived(), 5s);
  EXPECT_THAT(held.get(), FailsWith(Code::kDeadlineExceeded, ""));
  call.reply(text("too late"));
  EXPECT_EQ(caller.echo("next").value().receipt(), "next");
}

TEST(Grpc, ChecksTokensUnderTls) {
  const test::TempDir folder;
  const auto own = test::write_certificate(folder / "own");
  EchoServer echo{{.security = {.secret = "the secret of this cluster",
                                .query_token = std::string{kToken},
                                .certificate_file = own.certificate,
                                .key_file = own.key}}};
  const std::string url = echo.start();
  EXPECT_THAT(Caller(url, {"", own.certificate}).echo("one"), FailsWith(Code::kUnauthenticated, "query token"));
  EXPECT_EQ(Caller(url, {std::string{kToken}, own.certificate}).echo("two").value().receipt(), "two");
}

TEST(Grpc, CallsThatGatherWhileAConnectionRestsAreReadTogetherEvenUnderTls) {
  constexpr Duration kRest = 1s;
  const test::TempDir folder;
  const auto own = test::write_certificate(folder / "own");
  std::set<Instant> reads;
  std::map<Instant, Instant> read_by_arrival;
  EchoServer echo{{.security = {.certificate_file = own.certificate, .key_file = own.key}}};
  echo.router.handle(Method<Text, Text>{"/test/Trip", Access::kQuery}, [&](const TextCall& call) {
    // The calls of one read have one time of arrival.
    const Instant read = read_by_arrival.try_emplace(call.exchange().arrived(), call.loop().now()).first->second;
    reads.insert(read);
    call.exchange().session().restraints.rests_until = read + kRest;
    call.reply(call.request());
  });
  Caller caller{echo.start(), {"", own.certificate}};
  ASSERT_TRUE(caller.start("/test/Trip", "").get());
  std::array<std::future<Result<Text>>, 10> trips;
  for (auto& trip : trips) trip = caller.start("/test/Trip", "");
  for (auto& trip : trips) EXPECT_TRUE(trip.get());
  echo.server.stop();
  EXPECT_GE(*reads.rbegin() - *reads.begin(), kRest);
  EXPECT_LE(reads.size(), 3);
}

// Admission can only rank and refuse the calls that have been read.
TEST(Grpc, ABacklogOfLargeCallsIsReadInFewTurnsEvenUnderTls) {
  const test::TempDir folder;
  const auto own = test::write_certificate(folder / "own");
  int in_turn = 0, most_in_a_turn = 0;
  EchoServer echo{{.security = {.certificate_file = own.certificate, .key_file = own.key}}};
  echo.router.handle(Method<Text, Text>{"/test/Slow", Access::kQuery}, [&](const TextCall& call) {
    if (in_turn == 0) call.loop().post([&] { in_turn = 0; });
    most_in_a_turn = std::max(most_in_a_turn, ++in_turn);
    std::this_thread::sleep_for(3ms);
    call.reply(text(""));
  });
  Caller caller{echo.start(), {"", own.certificate}};
  std::array<std::future<Result<Text>>, 100> calls;
  for (auto& call : calls) call = caller.start("/test/Slow", std::string(8'000, 'a'));
  for (auto& call : calls) EXPECT_TRUE(call.get());
  echo.server.stop();
  EXPECT_GT(most_in_a_turn, 6);
}

TEST(Grpc, AShutChannelKeepsItsCallsUntilItIsOpenedAgain) {
  constexpr Duration kShut = 1s;
  EchoServer echo;
  echo.router.handle(Method<Text, Text>{"/test/Shut", Access::kQuery}, [&](const TextCall& call) {
    call.loop().after(kShut, call.exchange().session().restraints.shut());
    call.reply(call.request());
  });
  Caller caller{echo.start()};
  const Instant start = BootClock::now();
  ASSERT_TRUE(caller.start("/test/Shut", "").get());
  EXPECT_EQ(caller.echo("later").value().receipt(), "later");
  EXPECT_GE(BootClock::now() - start, kShut);
}

TEST(Grpc, ObeysTheLimitsOnMessages) {
  EchoServer small{{.max_body_bytes = 1000}};
  Caller caller{small.start()};
  EXPECT_THAT(caller.echo(std::string(6'000'000, 'x')), FailsWith(Code::kInvalidArgument, "over the limit of 1000"));
  EXPECT_TRUE(caller.echo(std::string(997, 'x')));

  const std::string large(500'000, 'x');
  EchoServer no_input{{.max_receiving_bytes = 200'000}};
  EXPECT_THAT(Caller{no_input.start()}.echo(large), FailsWith(Code::kResourceExhausted, "receiving"));
  EchoServer no_output{{.max_unsent_bytes = 200'000}};
  EXPECT_THAT(Caller{no_output.start()}.echo(large), FailsWith(Code::kResourceExhausted, "waiting to be read"));
}

TEST(Grpc, ObeysTheLimitOnConnections) {
  EchoServer echo{{.max_connections = 1}};
  Caller first{echo.start()};
  ASSERT_TRUE(first.echo("one"));
  EXPECT_THAT(Caller{echo.server.url()}.echo("two"), FailsWith(Code::kUnavailable, "limit of 1 connections"));
  EXPECT_TRUE(first.echo("three"));
}

TEST(Grpc, FinishesItsCallsWhenTheServerLeaves) {
  EchoServer echo;
  Caller caller{echo.start()};
  auto held = caller.start(kHold.path, "");
  const TextCall call = echo.held.get_future().get();
  auto left = std::async([&] { echo.server.finish_plain_calls(kPatience); });
  Result<Text> later;
  while (later) later = caller.echo("more");
  EXPECT_THAT(later, FailsWith(Code::kUnavailable, ""));
  EXPECT_EQ(left.wait_for(0s), std::future_status::timeout);
  call.reply(text("done"));
  EXPECT_EQ(left.wait_for(kPatience / 2), std::future_status::ready);
  echo.server.stop();
  EXPECT_EQ(held.get().value().receipt(), "done");
}

TEST(Grpc, InflatesOnlyUpToTheLimit) {
  const std::string message(100'000, 'x');
  std::string body = deflated(message);
  EXPECT_THAT(grpc::unwrap(body, false, message.size()), FailsWith(Code::kInvalidArgument, "grpc-encoding"));
  EXPECT_THAT(grpc::unwrap(body, true, message.size() - 1), FailsWith(Code::kInvalidArgument, "over the limit"));
  ASSERT_TRUE(grpc::unwrap(body, true, message.size()));
  EXPECT_EQ(body, message);
}

TEST(Grpc, RefusesBodiesThatAreNotOneMessage) {
  const std::string one = grpc::with_prefix("abc");
  std::string garbled = one;
  garbled[0] = 1;
  for (std::string body : {std::string{}, one.substr(0, 4), one.substr(0, 7), one + one, garbled}) {
    EXPECT_THAT(grpc::unwrap(body, true, 100), FailsWith(Code::kInvalidArgument, ""));
  }
}

TEST(Grpc, ReadsTimeoutsInEveryUnit) {
  const std::map<std::string, uint64_t> expected{{"1n", 1},    {"299500u", 300}, {"300m", 300},
                                                 {"2S", 2000}, {"3M", 180'000},  {"1H", 3'600'000}};
  for (const auto& [field, ms] : expected) EXPECT_EQ(grpc::timeout_ms(field), ms) << field;
  for (const char* field : {"", "m", "5", "-5m", "5x", "123456789m"}) EXPECT_FALSE(grpc::timeout_ms(field)) << field;
}

}  // namespace
}  // namespace kestrel::net
