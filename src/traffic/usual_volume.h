#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace kestrel::traffic {

// With less than this share of its usual volume, a place is starved.
constexpr float kLeastShare = 0.1F;

// How many fixes a place usually gets: the median of its last half hour of minutes in which it was not starved.
// So it follows the evening down, and neither a burst nor a collapse becomes usual. One starved minute in each hour
// does count, so a lasting fall is accepted after about as many hours as half the minutes that it had learned from.
class UsualVolume {
 public:
  UsualVolume() = default;
  UsualVolume(float per_minute, size_t minutes) : past_(std::min(minutes, kMinutes), per_minute), usual_(per_minute) {}

  void add(float fixes, float elapsed_s) {
    fixes_ += fixes;
    elapsed_s_ += elapsed_s;
    if (past_.empty()) usual_ = std::max(usual_, fixes_);
    if (elapsed_s_ < 60) return;
    const float per_minute = fixes_ * 60 / elapsed_s_;
    fixes_ = elapsed_s_ = 0;
    if (per_minute >= kLeastShare * usual_ || past_.empty() || ++starved_minutes_ == 60) learn(per_minute);
  }

  float per_minute() const { return usual_; }
  size_t minutes() const { return past_.size(); }

 private:
  static constexpr size_t kMinutes = 30;

  void learn(float per_minute) {
    starved_minutes_ = 0;
    if (past_.size() == kMinutes) past_.erase(past_.begin());
    past_.push_back(per_minute);
    std::vector<float> sorted = past_;
    std::ranges::sort(sorted);
    usual_ = std::sqrt(sorted[(sorted.size() - 1) / 2] * sorted[sorted.size() / 2]);
  }

  std::vector<float> past_;
  float usual_ = 0;
  float fixes_ = 0;
  float elapsed_s_ = 0;
  int starved_minutes_ = 0;
};

}  // namespace kestrel::traffic
