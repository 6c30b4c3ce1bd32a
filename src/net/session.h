#pragma once

#include <atomic>

#include "net/overload/restraints.h"

namespace kestrel::net {

// What the requests of one connection share.
struct Session {
  bool carries_one_call_at_a_time() const { return !is_http2 && !multiplexed.load(std::memory_order_relaxed); }

  // True if the caller is Kestrel's own transport, whose connections carry many clients' calls.
  std::atomic<bool> multiplexed{false};

  // The rest is only for the connection's own thread.
  bool is_http2 = false;
  Restraints restraints;
};

}  // namespace kestrel::net
