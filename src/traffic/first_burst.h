#pragma once

#include <algorithm>
#include <utility>

#include "base/square.h"

namespace kestrel::traffic {

// Keeps a burst out of a feed's first minute, which would otherwise teach it as the usual volume. Where several cars
// have been heard for some seconds, it holds back a steep rise. If that goes on, or its cars upload again, it is a
// sender's, and counts after all.
class FirstBurst {
 public:
  struct Round {
    float fixes = 0;
    float new_cars = 0;
    // How late the oldest fix was.
    float oldest_s = 0;
    float elapsed_s = 0;
  };
  struct Verdict {
    // Those that count now.
    float fixes = 0;
    bool has_lasted = false;
  };

  FirstBurst() = default;
  explicit FirstBurst(const SquareFeed::Doubt& doubt)
      : held_(doubt.held), steady_fixes_(doubt.first_s > 0 ? doubt.timely_per_minute : 0), steady_s_(doubt.first_s) {}

  Verdict filter(const Round& round, bool is_first_minute) {
    const float pause_s = std::exchange(held_.ago_s, held_.ago_s + round.elapsed_s);
    if (pause_s > kLongestPauseS) held_ = {};
    if (has_lasted_ || (held_.fixes == 0 && !is_first_minute)) return {round.fixes};
    if (held_.fixes == 0) held_.above_per_minute = steady_s_ < kLeastSteadyS ? 0 : steady_fixes_ * 60 / steady_s_;
    const float steady_per_s = held_.above_per_minute / 60;
    if (held_.above_per_minute < SquareFeed::kSeveralCars ||
        round.fixes <= kSteepRise * steady_per_s * std::max(round.elapsed_s, 2.F)) {
      steady_fixes_ += round.fixes;
      steady_s_ += round.elapsed_s;
      return {round.fixes};
    }
    if (held_.fixes == 0 || !carries_on(round, pause_s)) {
      held_ = {held_.above_per_minute};
      if (!is_first_minute) return {round.fixes};
    } else if (held_.lasted_s + pause_s >= kLongestBurstS) {
      // By the round's start, since the one in which an owner clears a backlog is as long as that took.
      has_lasted_ = true;
      return {round.fixes + std::exchange(held_, {}).fixes, true};
    } else {
      held_.lasted_s += held_.ago_s;
    }
    held_.ago_s = 0;
    held_.fixes += round.fixes - steady_per_s * round.elapsed_s;
    held_.cars += round.new_cars;
    return {steady_per_s * round.elapsed_s};
  }

  SquareFeed::Held held() const { return held_.fixes > 0 ? held_ : SquareFeed::Held{}; }

 private:
  static constexpr float kLeastSteadyS = 9;
  static constexpr float kLongestBurstS = 19;
  static constexpr float kLongestPauseS = 300;
  static constexpr float kSlackS = 10;
  static constexpr float kSteepRise = 5;

  // A sender's next upload reaches back to its last, and has few new cars. Another crowd has as many as the first.
  bool carries_on(const Round& round, float pause_s) const {
    if (pause_s < kSlackS) return true;
    return pause_s < round.oldest_s + kSlackS && round.new_cars / round.fixes < held_.cars / held_.fixes / 2;
  }

  SquareFeed::Held held_;
  float steady_fixes_ = 0;
  float steady_s_ = 0;
  bool has_lasted_ = false;
};

}  // namespace kestrel::traffic
