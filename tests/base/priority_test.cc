#include "base/priority.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <ctime>
#include <thread>

namespace kestrel {
namespace {

double seconds_of_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Both threads lose alike to other programs, so only their own times are compared.
TEST(Priority, AThreadThatLetsCallsInIsNotStarvedByThem) {
  cpu_set_t one_core;
  CPU_ZERO(&one_core);
  CPU_SET(sched_getcpu(), &one_core);
  std::atomic<bool> is_over = false;
  double staged_s = 0;
  std::thread staging{[&] {
    sched_setaffinity(0, sizeof one_core, &one_core);
    yield_to_calls();
    while (!is_over) let_calls_in();
    staged_s = seconds_of_thread();
  }};
  std::thread serving{[&] {
    sched_setaffinity(0, sizeof one_core, &one_core);
    const CallsAtWork at_work;
    while (!is_over) is_over = seconds_of_thread() > 4;
  }};
  serving.join();
  staging.join();
  // Its niceness gives it a third of the other's time, after a second in which it may have had almost none.
  EXPECT_GT(staged_s, 0.5);
}

}  // namespace
}  // namespace kestrel
