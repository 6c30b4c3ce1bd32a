#include "traffic/match/receiver.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

// Devices report the radius that holds 68% of their fixes, which is 1.5 standard deviations.
constexpr float kAccuracyToError = 0.67F;
constexpr float kDefaultErrorM = 8;
constexpr float kLeastErrorM = 4;
constexpr float kMostLearnedErrorM = 35;
// Claims are rough, so they are averaged, unless one differs so much that the surroundings must have changed.
constexpr float kClaimRate = 0.2F;
constexpr float kChangeRatio = 2.5F;
// The error is scaled until fixes cost this much on average.
constexpr float kUsualMissCost = 0.35F;
constexpr float kLearnRate = 0.05F;
constexpr float kLearnCap = 3.5F;
constexpr float kLeastScale = 0.7F;
// The share of the variance that is new in every fix, and how long the rest takes to change.
constexpr float kNoiseShare = 0.1F;
constexpr float kBiasMemoryS = 20;
constexpr float kSpeedError = 0.3F;
constexpr float kSpeedErrorPerM = 0.02F;

float bias_kept_after(float elapsed_s) { return faded(elapsed_s * (1 / kBiasMemoryS)); }

}  // namespace

void Receiver::hear(const Fix& fix) {
  const float claimed_m = fix.accuracy_m >= 0 ? std::max(fix.accuracy_m * kAccuracyToError, 1.F) : kDefaultErrorM;
  const bool has_changed = claimed_m > kChangeRatio * claimed_m_ || claimed_m_ > kChangeRatio * claimed_m;
  claimed_m_ = has_changed ? claimed_m : claimed_m_ + kClaimRate * (claimed_m - claimed_m_);
  previous_error_m_ = error_m_;
  error_m_ = std::clamp(claimed_m_ * scale_, kLeastErrorM, std::max(kMostLearnedErrorM, claimed_m_));
}

void Receiver::learn(float miss_cost) {
  const float surprise = std::min(miss_cost * (1 / kUsualMissCost), kLearnCap);
  scale_ = std::clamp(scale_ * (1 + kLearnRate * (surprise - 1)), kLeastScale, 6.F);
}

float Receiver::speed_error_m_s() const { return kSpeedError + kSpeedErrorPerM * error_m_; }

float Receiver::jitter_m(float elapsed_s) const {
  return error_m_ * std::sqrt(2 * (1 - (1 - kNoiseShare) * bias_kept_after(elapsed_s)));
}

Forecast Receiver::drift(float elapsed_s, float replaced_chance) const {
  Forecast forecast = fresh(error_m_);
  // An error that has shrunk takes its bias with it.
  forecast.bias_kept =
      (1 - replaced_chance) * bias_kept_after(elapsed_s) * std::min(1.F, error_m_ / std::max(previous_error_m_, 1.F));
  forecast.bias_variance -= square(forecast.bias_kept * previous_error_m_) * (1 - kNoiseShare);
  return forecast;
}

Forecast Receiver::fresh(float error_m) {
  return {.bias_variance = square(error_m) * (1 - kNoiseShare), .noise_variance = square(error_m) * kNoiseShare};
}

}  // namespace kestrel::traffic
