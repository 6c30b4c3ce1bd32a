#pragma once

#include "base/clock.h"

namespace kestrel::client {

// How quickly one thread's calls are being answered, by all nodes together.
struct Pace {
  // With no reply at all for this long, every node is stalled.
  static constexpr Duration kStalledAfter = 100ms;

  Duration usual_latency = 1ms;
  Duration least_latency = Duration::max();
  // When any node last replied, and when one last did so after all had stalled.
  Instant last_reply = Instant::min();
  Instant stall_end = Instant::min();
};

}  // namespace kestrel::client
