#include "query/priority.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace kestrel::query {

void yield_to_calls() {
  constexpr int kNiceness = 5;
  setpriority(PRIO_PROCESS, gettid(), std::max(kNiceness, getpriority(PRIO_PROCESS, gettid())));
}

}  // namespace kestrel::query
