#include "ingest/workers.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <latch>

#include "traffic/threads.h"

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

TEST(Workers, AFollowerAndAllItsHelpersYieldToABacklog) {
  const std::unique_ptr<Workers> workers = make_worker_threads(4);
  std::promise<std::array<int, 4>> niceness;
  const auto job = [&] {
    std::array<int, 4> of_parts{};
    std::latch all_at_work{4};
    traffic::Threads{4}.share(4, 1'000'000'000, [&](size_t part, size_t) {
      of_parts[part] = getpriority(PRIO_PROCESS, gettid());
      all_at_work.arrive_and_wait();
    });
    niceness.set_value(of_parts);
  };
  workers->start(job, Workers::Pace::kFollowing);
  for (const int part : niceness.get_future().get()) EXPECT_EQ(part, std::max(getpriority(PRIO_PROCESS, gettid()), 10));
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
