#include "snapshot/feed.h"

#include <gtest/gtest.h>

#include <future>

#include "net/loop_thread.h"
#include "support/free_ports.h"

namespace kestrel::snapshot {
namespace {

// A node shuts down by canceling the feed and stopping its loop, which drops the work that a caller is waiting for.
TEST(Feed, ACallThatWaitsThroughShutdownIsCanceled) {
  net::LoopThread thread{"feed"};
  Feed feed{thread.loop(), {.source_urls = {fmt::format("http://127.0.0.1:{}", test::free_ports(1))}}};
  // Holds the loop up, so that the call is still in its queue when it stops.
  std::promise<void> canceled;
  thread.loop().post([until = canceled.get_future().share()] {
    until.wait();
    std::this_thread::sleep_for(10ms);
  });
  auto waiting = std::async(std::launch::async, [&] {
    std::this_thread::sleep_for(5ms);
    return feed.find(1);
  });
  std::this_thread::sleep_for(10ms);
  feed.cancel();
  canceled.set_value();
  thread.stop();
  EXPECT_EQ(waiting.get().error().code, Code::kCanceled);
}

}  // namespace
}  // namespace kestrel::snapshot
