#include "base/priority.h"

#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <ctime>

namespace kestrel {
namespace {

constexpr int64_t kLongestHoldNs = 200'000;
constexpr int64_t kNever = INT64_MAX;

constinit thread_local int64_t next_look_ns = kNever;

// <chrono> cannot be included beside the kernel's header.
int64_t read_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

int niceness() { return getpriority(PRIO_PROCESS, gettid()); }
void be_nice(int least) {
  setpriority(PRIO_PROCESS, gettid(), std::max(least, niceness()));
  next_look_ns = 0;
}

}  // namespace

void yield_to_calls() { be_nice(5); }
void yield_to_all() { be_nice(10); }

// Reading the thread's clock settles its account. sched_yield() would also forfeit the rest of its slice.
void let_calls_in() {
  if (next_look_ns == kNever || read_ns(CLOCK_MONOTONIC) < next_look_ns) return;
  read_ns(CLOCK_THREAD_CPUTIME_ID);
  next_look_ns = read_ns(CLOCK_MONOTONIC) + kLongestHoldNs;
}

void ask_for_slice(Slice slice) {
  sched_attr wish{.size = sizeof wish, .sched_nice = niceness(), .sched_runtime = static_cast<__u64>(slice) * 1000};
  syscall(SYS_sched_setattr, 0, &wish, 0);
}

}  // namespace kestrel
