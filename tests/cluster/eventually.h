#pragma once

#include <thread>

#include "base/clock.h"

namespace kestrel::cluster {

// For tests of real processes. The limit is only there so that a failure ends.
template <typename Condition>
bool eventually(Condition holds) {
  for (const Instant deadline = BootClock::now() + 120s; BootClock::now() < deadline;
       std::this_thread::sleep_for(50ms)) {
    if (holds()) return true;
  }
  return false;
}

}  // namespace kestrel::cluster
