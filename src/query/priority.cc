#include "query/priority.h"

#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace kestrel::query {
namespace {

int niceness() { return getpriority(PRIO_PROCESS, gettid()); }

}  // namespace

void yield_to_calls() {
  constexpr int kNiceness = 5;
  setpriority(PRIO_PROCESS, gettid(), std::max(kNiceness, niceness()));
}

void wake_promptly() {
  constexpr unsigned kShortestSliceNs = 100'000;
  sched_attr wish{.size = sizeof wish, .sched_nice = niceness(), .sched_runtime = kShortestSliceNs};
  syscall(SYS_sched_setattr, 0, &wish, 0);
}

}  // namespace kestrel::query
