#pragma once

#include <algorithm>

#include "map/speed.h"

namespace kestrel::map {

// The speed of a segment whose parts have speeds of their own: their times add up, with free flow for the rest.
// Shares are of its length. If they come to more than 1, as where two roads have become one, they are scaled down.
class MixedSpeed {
 public:
  // `speed` must not be closed.
  void add(float share, Speed speed) {
    share_ += share;
    hours_per_km_ += share / static_cast<float>(speed.kmh());
  }

  // What to divide by, for the mean over the whole segment of anything that is weighed by the same shares.
  double whole() const { return std::max(share_, 1.F); }
  double hours_per_km(Speed free_flow) const {
    return (hours_per_km_ + (whole() - share_) / free_flow.kmh()) / whole();
  }
  Speed speed(Speed free_flow) const { return Speed::from_kmh(1 / hours_per_km(free_flow)); }

 private:
  float share_ = 0;
  float hours_per_km_ = 0;
};

}  // namespace kestrel::map
