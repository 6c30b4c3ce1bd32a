#pragma once

#include <algorithm>
#include <utility>

namespace kestrel::traffic {

// The greatest volume that a place has had twice, in steps of a quarter of a minute that are not next to each other.
// A short burst has none. A sender that uploads only now and then has one from its second upload on.
class SteadyVolume {
 public:
  SteadyVolume() = default;
  explicit SteadyVolume(float per_minute) : twice_(per_minute) {}

  void add(float fixes, float elapsed_s) {
    fixes_ += fixes;
    elapsed_s_ += elapsed_s;
    if (elapsed_s_ < kStepS) return;
    const float per_minute = std::exchange(fixes_, 0) * 60 / std::exchange(elapsed_s_, 0);
    twice_ = std::max(twice_, std::min(per_minute, most_before_last_));
    most_before_last_ = std::max(most_before_last_, std::exchange(last_, per_minute));
  }

  float per_minute() const { return twice_; }

 private:
  static constexpr float kStepS = 15;

  float twice_ = 0;
  float most_before_last_ = 0;
  float last_ = 0;
  float fixes_ = 0;
  float elapsed_s_ = 0;
};

}  // namespace kestrel::traffic
