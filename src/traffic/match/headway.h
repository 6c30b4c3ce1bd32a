#pragma once

#include "traffic/match/leg.h"

namespace kestrel::traffic {

// Whether a car gets anywhere. GPS errors add up in the distance that a parked one seems to drive, but not in the
// straight line from where it stopped.
class Headway {
 public:
  void add(const Leg& leg) {
    // Every further fix is another chance for a large error.
    const float far_m = shift_.dot(shift_) == 0 ? kErrorsInOneLeg * leg.error_m : kLeastM + kErrors * leg.error_m;
    shift_ = shift_ + leg.step;
    stayed_s_ += leg.elapsed_s;
    if (shift_.dot(shift_) > square(far_m)) note_progress();
  }
  void note_progress() {
    shift_ = {};
    stayed_s_ = 0;
  }
  // So it is in a queue that moves at 2 km/h.
  bool is_made() const { return stayed_s_ < kLongestStayS; }
  void forget_way() { shift_ = {}; }

 private:
  static constexpr float kLeastM = 10;
  static constexpr float kErrors = 5;
  static constexpr float kErrorsInOneLeg = 4;
  static constexpr float kLongestStayS = 120;

  // Both since it last got somewhere.
  match::Vec shift_;
  float stayed_s_ = kLongestStayS;
};

}  // namespace kestrel::traffic
