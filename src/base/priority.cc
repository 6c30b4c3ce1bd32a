#include "base/priority.h"

#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <ctime>
#include <utility>

namespace kestrel {
namespace {

constexpr int64_t kLongestHoldNs = 200'000;
constexpr int64_t kNever = INT64_MAX;

// A thread that has had no time at all stops giving way after a second at nice 5.
constexpr int64_t kMostOwedNs = 250'000'000;

// What a thread that gives way knew at its last look.
struct Look {
  int64_t next_ns = kNever;
  // This is the share of a core that its niceness gives it beside one serving thread.
  double share = 1;
  int64_t wall_ns = 0;
  int64_t used_ns = 0;
  int64_t sleeps = -1;
  // It has had this much less than that share, while it had work.
  int64_t owed_ns = 0;
};
constinit thread_local Look look;

// <atomic> and <sched.h> cannot be included beside the kernel's header.
extern "C" int sched_getcpu() noexcept;

struct alignas(64) Core {
  int calls_at_work = 0;
};
constinit std::array<Core, 256> cores;

unsigned this_core() { return static_cast<unsigned>(sched_getcpu()) % cores.size(); }

// <chrono> cannot be included beside the kernel's header.
int64_t read_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

int niceness() { return getpriority(PRIO_PROCESS, gettid()); }
void be_nice(int least) {
  constexpr double kWeightOfAStep = 1.25;
  setpriority(PRIO_PROCESS, gettid(), std::max(least, niceness()));
  look.next_ns = 0;
  look.share = std::min(look.share, 1 / (1 + std::pow(kWeightOfAStep, least)));
}

void count_what_is_owed(int64_t now_ns) {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const auto ns = [](timeval time) { return time.tv_sec * 1'000'000'000 + time.tv_usec * 1'000; };
  const int64_t used_ns = ns(usage.ru_utime) + ns(usage.ru_stime);
  const bool has_slept = std::exchange(look.sleeps, usage.ru_nvcsw) != usage.ru_nvcsw;
  const double passed_ns = static_cast<double>(now_ns - std::exchange(look.wall_ns, now_ns));
  const int64_t due_ns = has_slept ? 0 : static_cast<int64_t>(look.share * passed_ns);
  look.owed_ns = std::clamp<int64_t>(look.owed_ns + due_ns - (used_ns - look.used_ns), 0, 2 * kMostOwedNs);
  look.used_ns = used_ns;
}

}  // namespace

CallsAtWork::CallsAtWork() : core_(this_core()) {
  __atomic_fetch_add(&cores[core_].calls_at_work, 1, __ATOMIC_RELAXED);
}
CallsAtWork::~CallsAtWork() { __atomic_fetch_sub(&cores[core_].calls_at_work, 1, __ATOMIC_RELAXED); }

void yield_to_calls() { be_nice(5); }
void yield_to_all() { be_nice(10); }

// A yield forfeits the rest of the thread's slice. Reading its clock only settles its account.
void let_calls_in() {
  if (look.next_ns == kNever) return;
  const int64_t now_ns = read_ns(CLOCK_MONOTONIC);
  if (now_ns < look.next_ns) return;
  count_what_is_owed(now_ns);
  if (look.owed_ns < kMostOwedNs && __atomic_load_n(&cores[this_core()].calls_at_work, __ATOMIC_RELAXED) > 0) {
    syscall(SYS_sched_yield);
  } else {
    read_ns(CLOCK_THREAD_CPUTIME_ID);
  }
  look.next_ns = read_ns(CLOCK_MONOTONIC) + kLongestHoldNs;
}

void ask_for_slice(Slice slice) {
  sched_attr wish{.size = sizeof wish, .sched_nice = niceness(), .sched_runtime = static_cast<__u64>(slice) * 1000};
  syscall(SYS_sched_setattr, 0, &wish, 0);
}

}  // namespace kestrel
