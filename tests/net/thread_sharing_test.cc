#include "net/thread_sharing.h"

#include <atomic>
#include <set>

#include "base/random.h"
#include "net/echo_server.h"

namespace kestrel::net {
namespace {

constexpr Instant kStart{1h};

TEST(ThreadSharing, ALoopGoesToTheFirstThreadThatHasRoom) {
  ThreadSharing sharing{5};
  EXPECT_EQ(sharing.review(0, 0.2, kStart), std::nullopt);
  EXPECT_EQ(sharing.review(1, 0.3, kStart), 0);
  EXPECT_EQ(sharing.review(2, 0.3, kStart), std::nullopt);  // The first is full, and the second is a guest.
  EXPECT_EQ(sharing.review(3, 0.2, kStart), 2);
  EXPECT_EQ(sharing.review(4, 0.01, kStart), 0);
}

TEST(ThreadSharing, AHostThatHasFallenBehindTakesNoGuestForAWindow) {
  ThreadSharing sharing{2};
  sharing.note_rush(0, false, kStart);
  EXPECT_EQ(sharing.review(1, 0.1, kStart + ThreadSharing::kWindow / 2), std::nullopt);
  EXPECT_EQ(sharing.review(1, 0.1, kStart + ThreadSharing::kWindow), 0);
}

TEST(ThreadSharing, NoThreadIsAHostWhileTheCoresAreCrowded) {
  ThreadSharing sharing{3};
  sharing.note_rush(0, true, kStart);
  EXPECT_EQ(sharing.review(2, 0.1, kStart + ThreadSharing::kCrowdingLasts / 2), std::nullopt);
  EXPECT_EQ(sharing.review(2, 0.1, kStart + ThreadSharing::kCrowdingLasts), 0);
}

TEST(ThreadSharing, ABusyThreadThatHasFallenSilentHasRoom) {
  ThreadSharing sharing{2};
  sharing.review(0, 0.9, kStart);
  EXPECT_EQ(sharing.review(1, 0.1, kStart + ThreadSharing::kWindow), std::nullopt);
  EXPECT_EQ(sharing.review(1, 0.1, kStart + 1s), 0);
}

void work_for(Duration time) {
  for (const Instant end = BootClock::now() + time; BootClock::now() < end;) continue;
}

class SharedThreads : public testing::Test {
 protected:
  static constexpr size_t kLoops = 4;

  SharedThreads() { echo.start(); }

  std::thread::id thread_of(size_t loop) {
    std::promise<std::thread::id> id;
    auto found = id.get_future();
    echo.server.loop(loop).post([id = std::move(id)]() mutable { id.set_value(std::this_thread::get_id()); });
    return found.get();
  }

  bool come_to_use(size_t threads) {
    for (const Instant end = BootClock::now() + kPatience; BootClock::now() < end; std::this_thread::sleep_for(5ms)) {
      std::set<std::thread::id> ids;
      for (size_t loop = 0; loop < kLoops; ++loop) ids.insert(thread_of(loop));
      if (ids.size() == threads) return true;
    }
    return false;
  }

  void keep_busy(Loop& loop) {
    loop.post([this, &loop] {
      work_for(100us);
      if (is_busy) keep_busy(loop);
    });
  }

  std::atomic<bool> is_busy{false};
  EchoServer echo{{.threads = kLoops, .shares_threads = true}};
};

TEST_F(SharedThreads, QuietLoopsGatherOnOneThreadAndBusyOnesSpread) {
  ASSERT_TRUE(come_to_use(1));
  is_busy = true;
  for (size_t loop = 0; loop < kLoops; ++loop) keep_busy(echo.server.loop(loop));
  EXPECT_TRUE(come_to_use(kLoops));
  is_busy = false;
  EXPECT_TRUE(come_to_use(1));
}

TEST_F(SharedThreads, AGuestCanLookUpANameAndCallAnotherLoop) {
  ASSERT_TRUE(come_to_use(1));
  const std::string& url = echo.server.url();
  Loop& guest = echo.server.loop(kLoops - 1);
  std::promise<Result<Text>> answer;
  guest.post([&] {
    guest.send("http://localhost" + url.substr(url.rfind(':')), encode_request(kEcho.path, text("hello")), 10s,
               Lane::kQuick, [&](const Result<Response>& reply) { answer.set_value(decode_response<Text>(reply)); });
  });
  EXPECT_EQ(value_or_fail(answer.get_future().get()).receipt(), "hello");
}

// Tokens go from loop to loop by posts and timers, while bursts of work send the loops back and forth.
TEST_F(SharedThreads, ALoopThatMovesLosesNoCallbackAndRunsOneAtATime) {
  constexpr int kTokens = 3, kSteps = 1500, kLeastMoves = 3 * kLoops;
  std::array<std::atomic<bool>, kLoops> is_running{};
  std::array<std::thread::id, kLoops> last_thread;
  std::atomic<int> moves = 0;
  std::array<std::promise<void>, kTokens> ends;
  std::function<void(int, int, Random)> step = [&](int token, int left, Random random) {
    const size_t number = random.below(kLoops);
    Loop& loop = echo.server.loop(number);
    loop.post([&, token, left, random, number]() mutable {
      EXPECT_FALSE(is_running[number].exchange(true));
      moves += std::exchange(last_thread[number], std::this_thread::get_id()) != std::this_thread::get_id() ? 1 : 0;
      if (random.below(300) == 0) work_for(2 * ThreadSharing::kLongestRush);
      is_running[number] = false;
      if (left <= 0 && moves >= kLeastMoves) return ends[token].set_value();
      const Duration pause = random.below(2) * 1ms;
      loop.after(pause, [&step, token, left, random] { step(token, left - 1, random); });
    });
  };
  for (int token = 0; token < kTokens; ++token) step(token, kSteps, Random(token));
  for (auto& end : ends) EXPECT_EQ(end.get_future().wait_for(kPatience), std::future_status::ready);
  echo.server.stop();
}

}  // namespace
}  // namespace kestrel::net
