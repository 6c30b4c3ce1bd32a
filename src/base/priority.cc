#include "base/priority.h"

#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace kestrel {
namespace {

int niceness() { return getpriority(PRIO_PROCESS, gettid()); }
void be_nice(int least) { setpriority(PRIO_PROCESS, gettid(), std::max(least, niceness())); }

}  // namespace

void yield_to_calls() { be_nice(5); }
void yield_to_all() { be_nice(10); }

void ask_for_slice(Slice slice) {
  sched_attr wish{.size = sizeof wish, .sched_nice = niceness(), .sched_runtime = static_cast<__u64>(slice) * 1000};
  syscall(SYS_sched_setattr, 0, &wish, 0);
}

}  // namespace kestrel
