// What a driver's phone makes of where the car is.
#pragma once

#include <cstdint>
#include <optional>

#include "base/random.h"
#include "map/geometry.h"

namespace kestrel::sim {

// The standard deviation of the GPS error, to the east and to the north alike.
constexpr double kOpenSkyErrorM = 4;
constexpr double kDowntownErrorM = 35;

struct Reading {
  // By the phone's own clock.
  int64_t unix_ms = 0;
  Coordinate place;
  std::optional<float> heading;
  std::optional<float> speed_mps;
  std::optional<float> accuracy_m;
};

// What the phone is trying to measure.
struct Motion {
  int64_t unix_ms = 0;
  map::Pose pose;
  // How far to the right of the road's centre line the car is.
  float aside_m = 0;
  float speed_mps = 0;
  bool downtown = false;
};

// Its error drifts, so that it does not average out over a few fixes, and downtown it jumps as well. Some phones give
// no heading, speed or accuracy, and some have wrong clocks.
class Phone {
 public:
  Phone() = default;
  explicit Phone(Random& random);

  Reading read(const Motion& motion, double seconds_since_last, Random& random);

 private:
  // In standard deviations.
  float error_east_ = 0;
  float error_north_ = 0;
  int32_t clock_error_ms_ = 0;
  bool bare_ = false;
};

}  // namespace kestrel::sim
