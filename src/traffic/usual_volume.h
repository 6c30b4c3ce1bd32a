#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "traffic/first_burst.h"
#include "traffic/steady_volume.h"

namespace kestrel::traffic {

// With less than this share of its usual volume, a place is starved.
constexpr float kLeastShare = 0.1F;

// How many fixes a place usually gets: the median of its last half hour of minutes in which it was not starved.
// So it follows the evening down, and a burst does not become usual. A sudden fall to a feed that goes on, as at the
// end of a shift, becomes usual before answers are degraded. A collapse to under a fortieth does after four hours,
// or one if the feed was young. Until then, and of silence, only one minute in each hour counts.
class UsualVolume {
 public:
  UsualVolume() = default;
  // With no minutes, the volume is only the most that the first minute may teach.
  UsualVolume(float per_minute, size_t minutes)
      : past_(std::min(minutes, kMinutes), per_minute),
        usual_(per_minute),
        most_at_first_(per_minute > 0 ? per_minute : INFINITY),
        timely_(per_minute),
        most_timely_(per_minute) {}

  // Late fixes can keep the volume up, but raise it only so far that 60 prompt fixes a minute are still enough.
  void add(float timely_fixes, float late_fixes, float elapsed_s, bool has_prompt_feed) {
    if (past_.empty()) timely_fixes = first_burst_.filter(timely_fixes, elapsed_s);
    timely_.add(timely_fixes, elapsed_s);
    timely_fixes_ += timely_fixes;
    most_timely_ = std::max(most_timely_, timely_fixes_);
    late_fixes_ += late_fixes;
    const float fixes = std::clamp(std::max(usual_, kMostIfLate), timely_fixes_, timely_fixes_ + late_fixes_);
    elapsed_s_ += elapsed_s;
    if (past_.empty()) usual_ = std::max(usual_, std::min(fixes, most_at_first_));
    if (elapsed_s_ < 60 || first_burst_.is_undecided()) return;
    const float per_minute = fixes * 60 / elapsed_s_;
    // Late extras made the volume, and have ended.
    if (has_prompt_feed && late_fixes_ == 0 && is_late()) past_.clear();
    timely_fixes_ = late_fixes_ = elapsed_s_ = 0;
    last_minute_ = per_minute;
    const bool is_starved = per_minute < kLeastShare * usual_;
    // The feed goes on as it was, so its first minute had a burst, or late extras that have soon ended.
    if (is_starved && past_.size() < kFallMinutes && per_minute > kLeastShare * timely_.per_minute()) past_.clear();
    if (past_.empty()) return learn(std::min(per_minute, most_at_first_));
    if (is_starved) return starve(per_minute);
    starved_.clear();
    learn(per_minute);
  }

  float per_minute() const { return usual_; }
  // The usual volume, or that of the last whole minute if it was less.
  float lately_per_minute() const { return std::min(usual_, last_minute_); }
  // Whether its timely fixes alone have never been enough.
  bool is_late() const { return most_timely_ < kLeastShare * usual_; }
  size_t minutes() const { return past_.size(); }
  // For the next owner, part of a first minute counts as one. Otherwise a feed that stopped then would become usual.
  size_t minutes_begun() const { return past_.empty() && std::isinf(most_at_first_) && usual_ > 0 ? 1 : past_.size(); }

 private:
  static constexpr size_t kMinutes = 30;
  static constexpr size_t kFallMinutes = 5;
  static constexpr size_t kCollapseMinutes = 240;
  static constexpr float kSteepRise = 3;
  static constexpr float kMostIfLate = 600;
  static constexpr float kLeastShareAfterFall = 1.F / 40;

  static float median_of(std::vector<float> volumes) {
    std::ranges::sort(volumes);
    return std::sqrt(volumes[(volumes.size() - 1) / 2] * volumes[volumes.size() / 2]);
  }

  void starve(float per_minute) {
    starved_.push_back(per_minute);
    if (starved_.size() < kFallMinutes) return;
    const std::vector<float> latest{starved_.end() - kFallMinutes, starved_.end()};
    const bool is_long = starved_.size() >= (past_.size() < kFallMinutes ? 60 : kCollapseMinutes);
    const bool is_usual =
        std::ranges::min(latest) >= kLeastShareAfterFall * usual_ || (is_long && median_of(latest) > 0);
    if (is_usual) past_ = latest;
    if (is_usual || starved_.size() % 60 == 0) learn(per_minute);
    if (is_usual || is_long) starved_.clear();
  }

  void learn(float per_minute) {
    if (past_.size() == kMinutes) past_.erase(past_.begin());
    past_.push_back(per_minute);
    // However short the past, a steep rise must last for as long as a fall.
    std::vector<float> padded = past_;
    padded.resize(std::max(past_.size(), 2 * kFallMinutes - 1), past_.front());
    usual_ = std::min(median_of(past_), kSteepRise * median_of(padded));
  }

  std::vector<float> past_;
  float usual_ = 0;
  float most_at_first_ = INFINITY;
  float last_minute_ = INFINITY;
  FirstBurst first_burst_;
  SteadyVolume timely_;
  // In any one minute.
  float most_timely_ = 0;
  // In this one.
  float timely_fixes_ = 0;
  float late_fixes_ = 0;
  float elapsed_s_ = 0;
  // The latest minutes, if it was starved in all of them.
  std::vector<float> starved_;
};

}  // namespace kestrel::traffic
