// Calls from a real loop to a real server.
#include <latch>

#include "net/echo_server.h"
#include "net/scope.h"

namespace kestrel::net {
namespace {

struct CallTest : testing::Test {
  std::future<Result<Text>> start_call(const std::string& url, Method<Text, Text> method,
                                       Duration timeout = kPatience) {
    auto promise = std::make_shared<std::promise<Result<Text>>>();
    client.run(
        [&] { call(client.loop(), url, method, text("later"), timeout, [=](auto got) { promise->set_value(got); }); });
    return promise->get_future();
  }

  EchoServer echo{{.threads = 2}};
  LoopThread client{"client"};
};

TEST_F(CallTest, CarriesSmallAndLargeMessages) {
  const std::string url = echo.start();
  for (const size_t size : {0, 1, 4'096, 300'000, 9'000'000}) {
    const std::string words(size, 'x');
    EXPECT_TRUE(client.call(url, kEcho, text(words), kPatience).value().receipt() == words) << size;
  }
}

TEST_F(CallTest, FindsAServerByName) {
  const uint16_t port = Address::parse(echo.start())->port;
  EXPECT_TRUE(client.call(fmt::format("localhost:{}", port), kEcho, text("hi"), kPatience));
}

TEST_F(CallTest, MatchesManyConcurrentCallsToTheirAnswers) {
  constexpr int kCalls = 20'000;
  const std::string url = echo.start();
  std::latch answered{kCalls};
  int right = 0;
  client.run([&] {
    for (int i = 0; i < kCalls; ++i) {
      call(client.loop(), url, kEcho, text(std::to_string(i)), kPatience, [&, i](const Result<Text>& got) {
        right += got && got->receipt() == std::to_string(i);
        answered.count_down();
      });
    }
  });
  answered.wait();
  client.stop();
  EXPECT_EQ(right, kCalls);
}

TEST_F(CallTest, ACallThatWaitsHoldsUpNoOther) {
  const std::string url = echo.start();
  auto slow = start_call(url, kHold);
  const TextCall held = echo.held.get_future().get();
  EXPECT_TRUE(client.call(url, kEcho, text("quick"), kPatience));
  held.reply(text("from another thread"));
  EXPECT_EQ(slow.get().value().receipt(), "from another thread");
}

TEST_F(CallTest, AThreadThatIsHeldUpGetsOnlyAFewCallsOfTheSizeOfMatchingCalls) {
  constexpr Method<Text, Text> kBlock{"/test/Block", Access::kQuery};
  std::latch go_on{1};
  echo.router.handle(kBlock, [&](const TextCall&) { go_on.wait(); });
  const std::string url = echo.start();
  const Text points = text(std::string(1'500, 'x'));
  client.run([&] {
    for (int i = 0; i < 3; ++i) call(client.loop(), url, kBlock, points, kPatience, [](const auto&) {});
  });
  EXPECT_TRUE(client.call(url, kEcho, points, kPatience));
  go_on.count_down();
  echo.server.stop();
}

TEST_F(CallTest, WorkPostedByManyThreadsAndByTheLoopAllRunsInEachOnesOrder) {
  constexpr int kPosts = 20'000;
  std::array<int, 4> next{};
  std::latch done{kPosts * std::ssize(next)};
  std::vector<std::jthread> posters;
  posters.reserve(next.size());
  for (int& own : next) {
    posters.emplace_back([&] {
      for (int i = 0; i < kPosts; ++i) {
        client.loop().post([&, i] {
          EXPECT_EQ(own++, i);
          client.loop().post([&] { done.count_down(); });
        });
      }
    });
  }
  done.wait();
  client.stop();
}

TEST_F(CallTest, AnOverdueCallOfAPacedMethodHoldsUpItsConnectionAlone) {
  constexpr Method<Text, Text> kPaced{"/test/Paced", Access::kIngest};
  std::atomic<int> taken = 0;
  echo.router.handle(
      kPaced, [&](const TextCall& call) { ++taken == 1 ? echo.held.set_value(call) : call.reply(call.request()); });
  echo.router.pace(kPaced.path);
  const std::string url = echo.start();
  auto first = start_call(url, kPaced);
  const TextCall held = echo.held.get_future().get();
  std::this_thread::sleep_for(500ms);
  auto second = start_call(url, kPaced);
  EXPECT_EQ(second.wait_for(300ms), std::future_status::timeout);
  EXPECT_TRUE(LoopThread{"other"}.call(url, kPaced, text("on its own connection"), kPatience));
  EXPECT_EQ(taken, 2);
  held.reply(text("at last"));
  EXPECT_TRUE(first.get());
  EXPECT_TRUE(second.get());
}

TEST_F(CallTest, AnAnswerAfterTheDeadlineGoesToNoOtherCall) {
  const std::string url = echo.start();
  ASSERT_TRUE(client.call(url, kEcho, text("connect"), kPatience));
  auto slow = start_call(url, kHold, 200ms);
  const TextCall held = echo.held.get_future().get();
  EXPECT_EQ(held.deadline() - held.exchange().arrived(), 200ms);
  EXPECT_THAT(slow.get(), FailsWith(Code::kDeadlineExceeded, url));
  held.reply(text("late"));
  EXPECT_EQ(client.call(url, kEcho, text("next"), kPatience).value().receipt(), "next");
}

TEST_F(CallTest, ADroppedCallIsAnswered) {
  constexpr Method<Text, Text> kDrop{"/test/Drop"};
  echo.router.handle(kDrop, [](const TextCall&) {});
  EXPECT_THAT(client.call(echo.start(), kDrop, text(""), kPatience), FailsWith(Code::kUnavailable, "gave the call up"));
}

TEST_F(CallTest, ErrorsKeepTheirCodeTextAndAdvice) {
  constexpr Method<Text, Text> kBusy{"/test/Busy"};
  constexpr Method<Text, Text> kThrow{"/test/Throw"};
  echo.router.handle(kBusy,
                     [](const TextCall& call) { call.exchange().fail({Code::kResourceExhausted, "\"é\"\n", 250ms}); });
  echo.router.handle(kThrow, [](const TextCall&) { fail(Code::kNotFound, "no such thing"); });
  const std::string url = echo.start();
  const Result<Text> busy = client.call(url, kBusy, text(""), kPatience);
  ASSERT_THAT(busy, FailsWith(Code::kResourceExhausted, "\"é\"\n"));
  EXPECT_EQ(busy.error().retry_after, 250ms);
  EXPECT_THAT(client.call(url, kThrow, text(""), kPatience), FailsWith(Code::kNotFound, "no such thing"));
}

TEST_F(CallTest, AnOversizedCallFailsAlone) {
  const std::string url = echo.start();
  EXPECT_THAT(client.call(url, kEcho, text(std::string(17 << 20, 'x')), kPatience),
              FailsWith(Code::kInvalidArgument, "split the request"));
  EXPECT_TRUE(client.call(url, kEcho, text(std::string(1 << 20, 'x')), kPatience));
}

TEST_F(CallTest, ACallWithALongHeaderFailsAlone) {
  const std::string url = echo.start();
  auto slow = start_call(url, kHold);
  const TextCall held = echo.held.get_future().get();
  const std::string path = fmt::format("{}?{}", kEcho.path, std::string(70'000, 'a'));
  EXPECT_THAT(client.call(url, Method<Text, Text>{path}, text(""), 10s),
              FailsWith(Code::kInvalidArgument, "longer than"));
  held.reply(text("its own"));
  EXPECT_TRUE(slow.get());
}

TEST_F(CallTest, StoppingAServerFailsItsCallsAndFreesItsPort) {
  const std::string url = echo.start();
  auto slow = start_call(url, kHold);
  const TextCall held = echo.held.get_future().get();
  EXPECT_THAT([&] { Server{{.listen = url}}; }, testing::ThrowsMessage<Failure>(testing::HasSubstr("already in use")));
  echo.server.stop();
  held.reply(text("to no effect"));
  EXPECT_THAT(slow.get(), FailsWith(Code::kUnavailable, url));

  EchoServer again{{.listen = url}};
  EXPECT_TRUE(client.call(again.start(), kEcho, text("hi"), kPatience));
}

TEST_F(CallTest, CallsToAFrozenServerAreBounded) {
  const std::string url = echo.server.url();  // Never started: it takes connections and reads nothing.
  std::promise<Error> first;
  const Text large = text(std::string(100'000, 'x'));
  client.run([&] {
    for (int i = 0; i < 500; ++i) call(client.loop(), url, kEcho, large, kPatience, [](const auto&) {});
    call(client.loop(), url, kEcho, large, kPatience, [&](const Result<Text>& got) { first.set_value(got.error()); });
  });
  EXPECT_THAT(first.get_future().get().message, testing::HasSubstr("not keeping up"));
}

Task<std::string> echo_twice(Scope& scope, std::string url) {
  const auto one = scope.call(url, kEcho, text("one"), kPatience);
  const auto two = scope.call(url, kEcho, text("two"), kPatience);
  co_await scope.sleep(1ms);
  const Result<Text> first = co_await one;
  const Result<Text> second = co_await two;
  co_return first.value().receipt() + second.value().receipt();
}

Task<> report(Task<std::string> task, std::promise<std::string>& result) { result.set_value(co_await task); }

TEST_F(CallTest, CoroutinesAwaitCalls) {
  Scope scope{client.loop()};
  std::promise<std::string> result;
  scope.spawn(report(echo_twice(scope, echo.start()), result));
  EXPECT_EQ(result.get_future().get(), "onetwo");
  client.stop();
}

TEST_F(CallTest, NothingOfAScopeRunsAfterIt) {
  auto scope = std::make_unique<Scope>(client.loop());
  constexpr Method<Text, Text> kScoped{"/test/Scoped"};
  scope->serve(echo.router, kScoped, [](const TextCall& call) { call.reply(call.request()); });
  const std::string url = echo.start();
  EXPECT_TRUE(client.call(url, kScoped, text(""), kPatience));

  int runs = 0;
  client.run([&] {
    scope->after(0ms, [&] { ++runs; });
    scope->every(1ms, [&] { ++runs; });
    scope->call(url, kEcho, text(""), kPatience, [&](const auto&) { ++runs; });
    scope.reset();
  });
  EXPECT_THAT(client.call(url, kScoped, text(""), kPatience), FailsWith(Code::kUnavailable, ""));
  client.stop();
  EXPECT_EQ(runs, 0);
}

}  // namespace
}  // namespace kestrel::net
