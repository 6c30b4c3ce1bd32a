#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace kestrel::cluster {

// Busy threads, averaged over the last few seconds. One report is mostly noise. The first is taken as it is.
class UsualLoad {
 public:
  void add(double threads, Instant now) {
    const std::optional<Instant> last = std::exchange(added_at_, now);
    threads_ += (threads - threads_) * (last ? -std::expm1(-to_seconds(now - *last) / to_seconds(kMemory)) : 1);
  }
  double threads() const { return threads_; }

 private:
  static constexpr Duration kMemory = 3s;

  double threads_ = 0;
  std::optional<Instant> added_at_;
};

}  // namespace kestrel::cluster
