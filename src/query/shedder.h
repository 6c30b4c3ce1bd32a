#pragma once

#include "base/clock.h"
#include "base/error.h"
#include "client/methods.h"

namespace kestrel::query {

using client::Urgency;

// Decides which calls one thread refuses when it has more than it can do.
//
// A burst or a stall costs no call, however long it makes the queue. The thread is overloaded only once it has not
// caught up for a while. It then refuses large calls, and others that have waited long. Matching calls skip the queue,
// so they wait long only if they alone are too many.
class Shedder {
 public:
  static constexpr Duration kOverloadAfter = 150ms;
  static constexpr Duration kLongestWait = 50ms;
  // After a turn this long, calls have piled up in the sockets, where they cannot be seen.
  static constexpr Duration kLongTurn = 8ms;

  // The loop spent this time on all that was ready.
  void note_turn(Instant start, Instant end) {
    if (end - start >= kLongTurn) behind_until_ = end + kLongTurn;
  }
  // A turn starts with no call in the queue.
  void note_caught_up(Instant now) {
    if (now >= behind_until_) caught_up_ = now;
  }

  // `wait` is how long calls of this kind are waiting. Fails with `resource_exhausted` and a time to retry.
  Result<> admit(Urgency urgency, Duration wait, Instant now) const {
    if (now - caught_up_ < kOverloadAfter || wait <= (urgency == Urgency::kBulk ? kLongTurn : kLongestWait)) return {};
    return tl::unexpected{Error{Code::kResourceExhausted, "this node is overloaded; slow down or add query nodes", 1s}};
  }

 private:
  Instant caught_up_;
  Instant behind_until_;
};

}  // namespace kestrel::query
