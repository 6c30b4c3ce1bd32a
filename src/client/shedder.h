#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace kestrel::client {

// Tells an overload from a burst, for one queue of calls, and says how long the queue may be in an overload.
//
// A burst or a stall costs no call, however long it makes the queue. The queue is overloaded only once its calls have
// waited long for longer than a stall's backlog lasts. It is then kept short by refusing calls as they arrive, so a
// caller hears at once, and the refusals end when the overload does.
class Shedder {
 public:
  // After a stall of 300 ms at 70% load, calls wait over 50 ms for 530 ms.
  static constexpr Duration kOverloadAfter = 700ms;
  // A queue with a shorter wait has caught up.
  static constexpr Duration kShortWait = 8ms;

  // The most that calls may wait for good. Stock HTTP/1.1 pools have connections for about twice the default.
  Duration long_wait() const { return long_wait_; }
  void set_long_wait(Duration wait) { long_wait_ = wait; }

  // Takes the wait of the oldest call, which is zero if there is none.
  void note_wait(Duration wait, Instant now) {
    behind_since_ = wait > long_wait_ ? std::min(behind_since_, now) : Instant::max();
    is_overloaded_ = wait >= kShortWait && (is_overloaded_ || now - kOverloadAfter >= behind_since_);
  }

  // A call has left the queue to be answered.
  void note_served(Instant now) {
    ++served_;
    if (now - counted_since_ < kCountingPeriod) return;
    served_per_second_ = static_cast<double>(std::exchange(served_, 0)) / to_seconds(now - counted_since_);
    counted_since_ = now;
  }

  bool is_overloaded() const { return is_overloaded_; }
  // It goes by the queue's length. The oldest call's wait would stay long until the whole queue had drained.
  bool has_room_behind(size_t queued) const {
    return !is_overloaded_ || static_cast<double>(queued) <= served_per_second_ * to_seconds(long_wait_);
  }

 private:
  static constexpr Duration kCountingPeriod = 100ms;

  Duration long_wait_ = 50ms;
  Instant behind_since_ = Instant::max();
  bool is_overloaded_ = false;
  Instant counted_since_;
  size_t served_ = 0;
  double served_per_second_ = 0;
};

}  // namespace kestrel::client
