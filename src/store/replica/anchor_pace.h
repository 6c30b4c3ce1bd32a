#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace kestrel::store {

// When to sync the anchor. A power cut can leave it behind by all that was written since, so that a volume's snapshot
// from that time is not noticed. But each sync costs the disk a page, which is more than a small town's probes do. So
// it is prompt after rare writes and after large ones, and slow only under a steady trickle.
class AnchorPace {
 public:
  static constexpr Duration kLookEvery = 200ms;
  static constexpr Duration kTricklePeriod = 5s;
  static constexpr uint64_t kBytesPerSync = 64 << 10;

  // Whether to sync now, given all the bytes that the store has written.
  bool take_turn(uint64_t written, Instant now) {
    if (written - synced_ < kBytesPerSync) {
      if (written == synced_ || now < due_) return false;
      due_ = std::max(due_, now - kSavedTurns * kTricklePeriod) + kTricklePeriod;
    }
    synced_ = written;
    return true;
  }

 private:
  // Turns that go unused are saved, up to so many.
  static constexpr int kSavedTurns = 24;

  uint64_t synced_ = 0;
  Instant due_ = Instant::min();
};

}  // namespace kestrel::store
