#pragma once

#include <algorithm>
#include <cmath>

#include "match/fix.h"
#include "match/vec.h"

namespace kestrel::match {

// The hypothesis that a car has stood since some fix, and that all its steps since then are GPS error. The size of that
// error is learned from the steps themselves. Error leads back to the middle in time, and a car that creeps does not.
class Stand {
 public:
  // No error is taken to move a fix further.
  static constexpr float kLongestStepM = 150;

  explicit Stand(Coordinate first) : frame_(first, Frame::metres_per_x_at(first)) {}

  // Takes the next fix, and returns its cost. That is negative if standing explains it better than driving would, which
  // it can because it allows for fewer places. `error_m` is the GPS error that the drive so far has shown.
  float add(Coordinate place, float elapsed_s, float error_m) {
    const float kept = kPersistentShare * std::exp(-elapsed_s / kErrorMemoryS);
    const Vec here = frame_.to_metres(place);
    const Vec step = here - last_;
    const Vec surprise = (here - middle_) - (last_ - middle_) * kept;
    variance_ += (step.dot(step) / (4 * (1 - kept)) - variance_) / count_;
    const float variance = std::clamp(variance_, square(kLeastErrorM), square(kMostErrorM));
    last_ = here;
    middle_ = middle_ + (here - middle_) * (1 / ++count_);
    return std::max(0.F, std::log(variance / square(error_m))) +
           surprise.dot(surprise) / (2 * variance * (1 - kept * kept)) - kGain -
           kGainPerS * std::min(elapsed_s, kErrorMemoryS);
  }

  Coordinate middle() const { return Plane{frame_.origin()}.to_coordinate({middle_.x, middle_.y}); }

 private:
  static constexpr float kPersistentShare = 0.95F;
  static constexpr float kErrorMemoryS = 30;
  static constexpr float kLeastErrorM = 4;
  static constexpr float kMostErrorM = 30;
  static constexpr float kGain = 1.0F;
  static constexpr float kGainPerS = 0.03F;

  Frame frame_;
  Vec last_;
  Vec middle_;
  // Of the error, on each axis.
  float variance_ = 0;
  float count_ = 1;
};

}  // namespace kestrel::match
