#include "web/spare_thread.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

namespace kestrel::web {
namespace {

TEST(SpareThread, RunsAtTheLowestPriority) {
  std::promise<int> niceness;
  SpareThread thread{1, 1h, [] {}};
  ASSERT_TRUE(thread.try_add([&](const std::stop_token&) { niceness.set_value(getpriority(PRIO_PROCESS, gettid())); }));
  EXPECT_EQ(niceness.get_future().get(), 19);
}

TEST(SpareThread, RefusesJobsBeyondItsQueueAndDropsThoseWaitingAtItsEnd) {
  std::promise<void> started;
  int later_jobs_run = 0;
  {
    SpareThread thread{2, 1h, [] {}};
    ASSERT_TRUE(thread.try_add([&](const std::stop_token& stop) {
      started.set_value();
      while (!stop.stop_requested()) std::this_thread::sleep_for(1ms);
    }));
    started.get_future().wait();
    const auto later = [&](const std::stop_token&) { ++later_jobs_run; };
    EXPECT_TRUE(thread.try_add(later));
    EXPECT_TRUE(thread.try_add(later));
    EXPECT_FALSE(thread.try_add(later));
  }
  EXPECT_EQ(later_jobs_run, 0);
}

}  // namespace
}  // namespace kestrel::web
