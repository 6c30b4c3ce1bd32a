#pragma once

#include <algorithm>
#include <cstdint>

namespace kestrel::traffic {

// Notices when the clock that stamps one driver's fixes is put forward. A fix then follows the last after too long a
// time by its stamp, but arrives when it was due, and so is less late than any before it. Each fix of a backlog is less
// late too, so the one before must have been no less late than usual.
class SenderClock {
 public:
  SenderClock() = default;
  // Its fixes have kept coming so late.
  explicit SenderClock(float late_s) : least_late_s_(late_s), is_steady_(true) {}

  // Call it for each fix in order, with the time since the last, or 0 for the first. `late_s` is the cluster's time
  // of receipt less the fix's own time.
  bool has_jumped(float elapsed_s, float late_s) {
    const float gained_s = least_late_s_ - late_s;
    const float extra_s = elapsed_s - static_cast<float>(every_s_);
    const bool jumped = is_steady_ && std::min(gained_s, extra_s) >= kLeastJumpS && gained_s > extra_s / 2;
    is_steady_ = elapsed_s > 0 && gained_s < elapsed_s / 2;
    least_late_s_ = elapsed_s > 0 ? std::min(least_late_s_, late_s) : late_s;
    every_s_ = static_cast<uint8_t>(std::min<float>(elapsed_s, UINT8_MAX));
    return jumped;
  }
  // Whether a fix that is so late could be taken for a jump.
  bool is_early(float late_s) const { return least_late_s_ - late_s >= kLeastJumpS; }
  // How far the cluster's time is ahead when a prompt fix arrives.
  float least_late_s() const { return least_late_s_; }

 private:
  // A shorter one makes no jam.
  static constexpr float kLeastJumpS = 8;

  float least_late_s_ = 0;
  uint8_t every_s_ = 0;
  bool is_steady_ = false;
};

}  // namespace kestrel::traffic
