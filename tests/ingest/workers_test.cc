#include "ingest/workers.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <latch>

namespace kestrel::ingest {
namespace {

TEST(Workers, ANewOwnerDoesNotYieldToOtherPrograms) {
  const std::unique_ptr<Workers> workers = make_worker_threads(1);
  workers->start([] {}, Workers::Pace::kCatchingUp);
  std::promise<int> niceness;
  workers->start([&] { niceness.set_value(getpriority(PRIO_PROCESS, gettid())); }, Workers::Pace::kStarting);
  EXPECT_EQ(niceness.get_future().get(), getpriority(PRIO_PROCESS, gettid()));
}

TEST(Workers, ABacklogYieldsToOtherProgramsOnlyUntilItIsOverdue) {
  const std::unique_ptr<Workers> workers = make_worker_threads(1);
  const auto niceness_at = [&](Duration lag) {
    const auto niceness = std::make_shared<std::promise<int>>();
    workers->start([niceness] { niceness->set_value(getpriority(PRIO_PROCESS, gettid())); }, Workers::pace_at(lag));
    return niceness->get_future().get();
  };
  const int own = getpriority(PRIO_PROCESS, gettid());
  EXPECT_EQ(niceness_at(10s), std::max(own, 5));
  EXPECT_EQ(niceness_at(20s), own);
}

TEST(Workers, RunAnUrgentJobWhileEveryLiveThreadIsBusy) {
  std::latch released{1};
  std::promise<void> ran;
  const std::unique_ptr<Workers> workers = make_worker_threads(1);
  workers->start([&] { released.wait(); }, Workers::Pace::kLive);
  workers->start([&] { ran.set_value(); }, Workers::Pace::kUrgent);
  EXPECT_EQ(ran.get_future().wait_for(1min), std::future_status::ready);
  released.count_down();
}

TEST(Workers, RunLiveJobsWhileEveryThreadIsCatchingUp) {
  std::latch released{1};
  std::promise<void> ran;
  const std::unique_ptr<Workers> workers = make_worker_threads(2);
  for (int job = 0; job < 4; ++job) workers->start([&] { released.wait(); }, Workers::Pace::kCatchingUp);
  workers->start([&] { ran.set_value(); }, Workers::Pace::kLive);
  EXPECT_EQ(ran.get_future().wait_for(1min), std::future_status::ready);
  released.count_down();
}

}  // namespace
}  // namespace kestrel::ingest
