#pragma once

#include <atomic>

#include "net/overload/restraints.h"

namespace kestrel::net {

// What is known of the caller of an unanswered call. An HTTP/1.1 caller that has ended its side of the connection is
// unknown: most have given up, but a shell script may still be waiting to read.
enum class Presence { kUnknown, kWaiting, kGone };

// What the requests of one connection share.
struct Session {
  bool carries_one_call_at_a_time() const { return !is_http2 && !multiplexed.load(std::memory_order_relaxed); }
  // Looks for the caller of the call with this number, which may take a system call. If it `prods` an unknown caller, a
  // look after the next round trip will know.
  Presence presence_of(uint64_t call, bool prods = false) const {
    return look_for_caller ? look_for_caller(call, prods) : Presence::kWaiting;
  }

  // True if the caller is Kestrel's own transport, whose connections carry many clients' calls.
  std::atomic<bool> multiplexed{false};

  // The rest is only for the connection's own thread.
  bool is_http2 = false;
  Restraints restraints;
  Callback<Presence(uint64_t call, bool prods)> look_for_caller;
};

}  // namespace kestrel::net
