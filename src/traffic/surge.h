#pragma once

#include <algorithm>
#include <utility>

#include "base/square.h"

namespace kestrel::traffic {

// Watches for a steep rise in a place's prompt fixes that lasts longer than a burst. If it ends before it is usual,
// nobody can tell whether a crowd has left or a new sender has failed. So its volume is expected for as long as the
// jams of its cars stand, which is too short to degrade an answer.
class Surge {
 public:
  Surge() = default;
  explicit Surge(const SquareFeed::Rise& rise) : rise_(rise) {}

  void add(float prompt_fixes, float elapsed_s, float usual_per_minute) {
    fixes_ += prompt_fixes;
    elapsed_s_ += elapsed_s;
    if (elapsed_s_ < kLeastStepS) return;
    const float step_s = std::exchange(elapsed_s_, 0);
    const float fixes = std::exchange(fixes_, 0);
    rise_.ago_s += step_s;
    if (rise_.ago_s > step_s + (has_lasted() ? kExpectedS : kLongestPauseS)) rise_ = {.ago_s = step_s};
    if (rise_.lasted_s == 0) rise_.ago_s = step_s;
    if (fixes * 60 / step_s <= kSteepRise * std::max(usual_per_minute, SquareFeed::kSeveralCars / kSteepRise)) return;
    // A later burst does not prolong it.
    if (rise_.ago_s > step_s + kLongestPauseS) return;
    const float before_s = std::min(rise_.lasted_s, kLongestBurstS);
    rise_.per_minute = (rise_.per_minute * before_s + fixes * 60) / (before_s + rise_.ago_s);
    rise_.lasted_s += std::exchange(rise_.ago_s, 0);
  }

  // 0 if there is none.
  float per_minute() const { return has_lasted() ? rise_.per_minute : 0; }
  SquareFeed::Rise rise() const { return rise_.lasted_s > 0 ? rise_ : SquareFeed::Rise{}; }

 private:
  static constexpr float kLeastStepS = 2;
  // Two minutes, and the round in which it began.
  static constexpr float kLongestBurstS = 125;
  // Some senders upload only this often.
  static constexpr float kLongestPauseS = 30;
  static constexpr float kExpectedS = 300;
  static constexpr float kSteepRise = 3;

  bool has_lasted() const { return rise_.lasted_s > kLongestBurstS; }

  SquareFeed::Rise rise_;
  float fixes_ = 0;
  float elapsed_s_ = 0;
};

}  // namespace kestrel::traffic
