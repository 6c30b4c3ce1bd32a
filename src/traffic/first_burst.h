#pragma once

#include <algorithm>
#include <optional>
#include <utility>

namespace kestrel::traffic {

// Keeps a burst out of a feed's first minute, which would otherwise teach it as the usual volume. Where enough cars
// to show the traffic have been heard for some seconds, it holds back a steep rise. If that goes on or comes again, it
// is a sender's, and counts after all.
class FirstBurst {
 public:
  // Takes a round's fixes, and returns how many count now.
  float filter(float fixes, float elapsed_s) {
    if (has_lasted_) return fixes;
    const float round_began_s = std::exchange(clock_s_, clock_s_ + elapsed_s);
    const float steady_per_s = steady_s_ < kLeastSteadyS ? 0 : steady_fixes_ / steady_s_;
    is_rising_ = steady_per_s >= kLeastSteadyPerS && fixes > kSteepRise * steady_per_s * std::max(elapsed_s, 2.F);
    if (!is_rising_) {
      steady_fixes_ += fixes;
      steady_s_ += elapsed_s;
      return fixes;
    }
    if (!first_held_s_) first_held_s_ = clock_s_;
    // By its start, since the round in which an owner clears a backlog is as long as that took.
    has_lasted_ = round_began_s > *first_held_s_ + kLongestBurstS;
    if (has_lasted_) return fixes + held_;
    held_ += fixes - steady_per_s * elapsed_s;
    return steady_per_s * elapsed_s;
  }

  // Whether the last round's rise may still turn out to be either.
  bool is_undecided() const { return is_rising_ && !has_lasted_; }

 private:
  static constexpr float kLeastSteadyS = 10;
  // That of about 400 cars.
  static constexpr float kLeastSteadyPerS = 100;
  static constexpr float kLongestBurstS = 10;
  static constexpr float kSteepRise = 5;

  float clock_s_ = 0;
  float steady_fixes_ = 0;
  float steady_s_ = 0;
  float held_ = 0;
  std::optional<float> first_held_s_;
  bool is_rising_ = false;
  bool has_lasted_ = false;
};

}  // namespace kestrel::traffic
