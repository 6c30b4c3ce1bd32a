#pragma once

#include <cstdint>

#include "base/clock.h"

namespace kestrel::client {

// Limits the calls that one thread has in flight to overloaded replicas. The rest wait with the caller, since a
// refusal costs a node a good part of what an answer does, and calls that queue in the network cannot be refused at
// all.
//
// It is a window, as in TCP, and not a rate: it then sends less as answers slow down, without waiting for bad news.
class Throttle {
 public:
  // The limit is lifted once it has neither been cut nor held a call back for this long.
  static constexpr Duration kCalmAfter = 1s;
  // Or this long after its last cut. Calls that come in bursts meet it every time, and widen it by only one a burst.
  static constexpr Duration kLongestLimit = 10s;

  // A prompt answer shows that the nodes have no queue to speak of.
  enum class Outcome { kPrompt, kInTime, kLate, kRefused };

  // Whether another call may be sent. If so, end() must follow.
  bool admit(Instant now);
  void end(Outcome outcome, Instant admitted, Instant now);

  bool is_holding_back(Instant now) const { return now < last_held_back_ + kCalmAfter; }

 private:
  bool has_limit(Instant now) const { return now < last_cut_ + (is_holding_back(now) ? kLongestLimit : kCalmAfter); }
  void cut(double least, Instant now);

  uint32_t in_flight_ = 0;
  double limit_ = 1;
  // Of the last few dozen calls, those that were late or refused.
  double bad_share_ = 0;
  Instant last_cut_ = Instant::min();
  Instant last_held_back_ = Instant::min();
};

}  // namespace kestrel::client
