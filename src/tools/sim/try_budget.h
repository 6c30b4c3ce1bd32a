// The limits that deploy/haproxy/haproxy.cfg and the shipped gRPC policy set on tries, so that an overload does not
// feed itself.
#pragma once

#include <algorithm>
#include <mutex>

#include "base/clock.h"

namespace kestrel::sim {

// For one client's refused calls. After a hundred refusals, it retries only while it has ten answers for each.
class RetryThrottle {
 public:
  void note_answer() { tokens_ = std::min(kMostTokens, tokens_ + 0.1); }
  // Counts a refusal.
  bool may_retry() {
    tokens_ = std::max(0.0, tokens_ - 1);
    return tokens_ > kMostTokens / 2;
  }

 private:
  static constexpr double kMostTokens = 200;

  double tokens_ = kMostTokens;
};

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
