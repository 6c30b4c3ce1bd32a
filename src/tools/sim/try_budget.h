// The limits that deploy/haproxy/haproxy.cfg sets on short tries, so that an overload does not feed itself.
#pragma once

#include <mutex>

#include "base/clock.h"

namespace kestrel::sim {

// For the small calls of one balancer. Safe to share between threads.
class TryBudget {
 public:
  // Counts a call, and returns whether it gets short tries. If so, end_short_call() must follow.
  bool begin_call(Instant now);
  void end_short_call();
  void count_try(Instant now);

 private:
  // Events in the last 10 s, as HAProxy counts them: those of the period before count less as this one goes on.
  struct Rate {
    double at(Instant now);

    Instant began;
    double current = 0;
    double previous = 0;
  };

  std::mutex mutex_;
  Rate calls_;
  Rate tries_;
  size_t short_calls_ = 0;
};

}  // namespace kestrel::sim
