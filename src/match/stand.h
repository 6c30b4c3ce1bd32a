#pragma once

#include <algorithm>
#include <cmath>

#include "match/arithmetic.h"
#include "match/fix.h"
#include "match/vec.h"

namespace kestrel::match {

// The hypothesis that a car has stood since some fix, and that all its steps since then are GPS error. The size of that
// error is learned from the steps themselves. Error leads back to the middle in time, and a car that creeps does not.
//
// Most receivers have an error that drifts, and some have one that is new in every fix. The likelier of the two counts.
class Stand {
 public:
  // No error is taken to move a fix further.
  static constexpr float kLongestStepM = 150;

  // At a trace's start, no drive has shown how large the error is.
  Stand(Coordinate first, bool is_start) : frame_(first, Frame::metres_per_x_at(first)), is_start_(is_start) {}

  // Takes the next fix, and returns its cost. That is negative if standing explains it better than driving would, which
  // it can because it allows for fewer places. `error_m` is the GPS error that the drive so far has shown.
  float add(Coordinate place, float elapsed_s, float error_m) {
    const Vec here = frame_.to_metres(place);
    if (count_ == 1) fresh_.cost = kFreshCostPerS * std::min(elapsed_s, kErrorMemoryS);
    const float before = std::min(drifting_.cost, fresh_.cost);
    const float kept = kPersistentShare * std::exp(-elapsed_s / kErrorMemoryS);
    seconds_ += elapsed_s;
    // A slow drive can pose as a large error: as one that drifts for minutes, and as a fresh one for a few fixes.
    weigh(drifting_, here, kept, error_m, 1 - ramp(seconds_, kPosingS, 2 * kPosingS));
    weigh(fresh_, here, 0, error_m, is_start_ ? 0 : faded(count_ / kLearningFixes));
    last_ = here;
    middle_ = middle_ + (here - middle_) * (1 / ++count_);
    return std::min(drifting_.cost, fresh_.cost) - before - kGain - kGainPerS * std::min(elapsed_s, kErrorMemoryS);
  }

  Coordinate middle() const { return Plane{frame_.origin()}.to_coordinate({middle_.x, middle_.y}); }

 private:
  static constexpr float kPersistentShare = 0.95F;
  static constexpr float kErrorMemoryS = 30;
  static constexpr float kLeastErrorM = 4;
  static constexpr float kMostErrorM = 30;
  static constexpr float kGain = 1.0F;
  static constexpr float kGainPerS = 0.03F;
  static constexpr float kLearningFixes = 15;
  static constexpr float kPosingS = 90;
  // Fresh error is the rarer kind. With sparse fixes it hardly differs from drift, and a short drive could pose as it.
  static constexpr float kFreshCostPerS = 0.7F;

  struct Error {
    // This is the cost of all fixes so far.
    float cost = 0;
    // On each axis.
    float variance = 0;
  };

  // `kept` is the share of the error that remains from the fix before. An error that is larger than the known
  // one is paid for, at some weight.
  void weigh(Error& error, Vec here, float kept, float known_m, float growth_weight) const {
    const Vec step = here - last_;
    const Vec surprise = (here - middle_) - (last_ - middle_) * kept;
    error.variance += (step.dot(step) / (4 * (1 - kept)) - error.variance) / count_;
    const float variance = std::clamp(error.variance, square(kLeastErrorM), square(kMostErrorM));
    const float known_variance = square(std::max(known_m, kLeastErrorM));
    if (variance > known_variance) error.cost += std::log(variance / known_variance) * growth_weight;
    error.cost += surprise.dot(surprise) / (2 * variance * (1 - kept * kept));
  }

  Frame frame_;
  bool is_start_;
  Vec last_;
  Vec middle_;
  Error drifting_;
  Error fresh_;
  float count_ = 1;
  float seconds_ = 0;
};

}  // namespace kestrel::match
