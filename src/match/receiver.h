#pragma once

#include <algorithm>

#include "match/filter.h"
#include "match/fix.h"

namespace kestrel::match {

// How far one device's GPS can be trusted just now: what it claims, corrected by how its fixes have fitted the roads.
class Receiver {
 public:
  // A car that stands may report up to so many speed errors.
  static constexpr float kStandingErrors = 2.5F;

  // Call for each fix, before the rest.
  void hear(const Fix& fix);
  // Learns from the cost of the best explanation of the fix's place.
  void learn(float miss_cost);

  // Starts as if it had learned that fixes err so many times as much as they claim.
  void expect_scale(float scale) { scale_ = scale; }
  float scale() const { return scale_; }
  // The standard deviation that a fix claims, on each axis.
  static float claim_of(const Fix& fix) {
    return fix.accuracy_m >= 0 ? std::max(fix.accuracy_m * kAccuracyToError, 1.F) : kDefaultErrorM;
  }

  // Standard deviations, of the place on each axis and of the reported speed.
  float error_m() const { return error_m_; }
  float speed_error_m_s() const;
  // The first of these by the device's own word.
  float claimed_m() const { return claimed_m_; }
  // How far the error alone may seem to move a car in so long.
  float jitter_m(float elapsed_s) const;

  // The GPS part of a forecast: when the error drifts as usual, unless a jump has replaced it, and when it is wholly
  // new.
  Forecast drift(float previous_error_m, float elapsed_s, float replaced_chance = 0) const;
  static Forecast fresh(float error_m);

 private:
  friend class TrailMemory;

  // Devices report the radius that holds 68% of their fixes, which is 1.5 standard deviations.
  static constexpr float kAccuracyToError = 0.67F;
  static constexpr float kDefaultErrorM = 8;
  static constexpr float kLeastErrorM = 4;
  static constexpr float kMostLearnedErrorM = 35;
  // Claims are rough, so they are averaged, unless one differs so much that the surroundings must have changed.
  static constexpr float kClaimRate = 0.2F;
  static constexpr float kChangeRatio = 2.5F;
  // The error is scaled until fixes cost this much on average.
  static constexpr float kUsualMissCost = 0.35F;
  static constexpr float kLearnRate = 0.05F;
  static constexpr float kLearnCap = 3.5F;
  static constexpr float kLeastScale = 0.7F;
  // The share of the variance that is new in every fix, and how long the rest takes to change.
  static constexpr float kNoiseShare = 0.1F;
  static constexpr float kBiasMemoryS = 20;
  static constexpr float kSpeedError = 0.3F;
  static constexpr float kSpeedErrorPerM = 0.02F;

  static float bias_kept_after(float elapsed_s) { return faded(elapsed_s * (1 / kBiasMemoryS)); }

  float claimed_m_ = 0;
  float scale_ = 1;
  float error_m_ = 0;
};

inline void Receiver::hear(const Fix& fix) {
  const float claimed_m = claim_of(fix);
  const bool has_changed = claimed_m > kChangeRatio * claimed_m_ || claimed_m_ > kChangeRatio * claimed_m;
  claimed_m_ = has_changed ? claimed_m : claimed_m_ + kClaimRate * (claimed_m - claimed_m_);
  error_m_ = std::clamp(claimed_m_ * scale_, kLeastErrorM, std::max(kMostLearnedErrorM, claimed_m_));
}

inline void Receiver::learn(float miss_cost) {
  const float surprise = std::min(miss_cost * (1 / kUsualMissCost), kLearnCap);
  scale_ = std::clamp(scale_ * (1 + kLearnRate * (surprise - 1)), kLeastScale, 6.F);
}

inline float Receiver::speed_error_m_s() const { return kSpeedError + kSpeedErrorPerM * error_m_; }

inline float Receiver::jitter_m(float elapsed_s) const {
  return error_m_ * std::sqrt(2 * (1 - (1 - kNoiseShare) * bias_kept_after(elapsed_s)));
}

inline Forecast Receiver::drift(float previous_error_m, float elapsed_s, float replaced_chance) const {
  Forecast forecast = fresh(error_m_);
  // An error that has shrunk takes its bias with it.
  forecast.bias_kept =
      (1 - replaced_chance) * bias_kept_after(elapsed_s) * std::min(1.F, error_m_ / std::max(previous_error_m, 1.F));
  forecast.bias_variance -= square(forecast.bias_kept * previous_error_m) * (1 - kNoiseShare);
  return forecast;
}

inline Forecast Receiver::fresh(float error_m) {
  return {.bias_variance = square(error_m) * (1 - kNoiseShare), .noise_variance = square(error_m) * kNoiseShare};
}

}  // namespace kestrel::match
