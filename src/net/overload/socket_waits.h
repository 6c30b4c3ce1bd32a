#pragma once

#include <algorithm>
#include <concepts>
#include <utility>

#include "base/clock.h"

namespace kestrel::net {

// Finds how long the bytes of one loop's reads had lain in their sockets. Only the kernel knows that, and asking it
// costs a system call. So a busy loop that keeps up asks about only a sample of its reads. It asks about all of them
// after a gap in its reading, which may have been a stall, and for as long as it finds bytes that have waited.
class SocketWaits {
 public:
  // The kernel counts in ticks of about this length, so it may be wrong by as much.
  static constexpr Duration kTick = 4ms;

  // `ask` gives the time since the socket's last bytes came. Returns no more than the true wait, give or take a tick.
  Duration wait_of_read(Instant now, std::invocable auto ask) {
    constexpr Duration kDoubtLasts = 25ms;
    if (now - std::exchange(last_read_, now) >= 2 * kTick) doubts_until_ = now + kDoubtLasts;
    if (now >= doubts_until_ && now < next_sample_) return 0s;
    next_sample_ = now + kTick;
    const Duration silence = ask();
    if (silence <= 2 * kTick) return 0s;
    doubts_until_ = now + kDoubtLasts;
    return silence - kTick;
  }

 private:
  Instant last_read_;
  Instant next_sample_;
  Instant doubts_until_;
};

}  // namespace kestrel::net
