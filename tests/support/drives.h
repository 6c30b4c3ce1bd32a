// A car that drives a given path, and what a phone makes of it.
#pragma once

#include <span>
#include <vector>

#include "base/random.h"
#include "map/geometry.h"
#include "map/path.h"
#include "match/fix.h"

namespace kestrel::test {

struct Moment {
  map::Position position;
  double speed_m_s = 0;
  double driven_m = 0;
};

// One for each second. The car brakes for corners, waits at some lights and junctions, and halts between two paths.
std::vector<Moment> drive(const map::Map& map, std::span<const map::Path> paths, Random& random);

// Its error drifts with a memory of 30 s. Headings are 10 degrees off, speeds 0.5 m/s, and accuracies up to a half.
class Gps {
 public:
  // A wild heading is random while the car stands.
  enum class Gives : uint8_t { kPlace, kAccuracy, kSpeed, kHeading, kWildHeading };

  // `error_m` is the standard deviation on each axis. It gives `most`, and all that comes before that.
  Gps(double error_m, Gives most, Random& random);

  match::Fix read(const map::Pose& pose, double speed_m_s, int64_t unix_ms);

 private:
  double error_m_;
  Gives most_;
  Random random_;
  Metres off_;
  int64_t unix_ms_ = 0;
};

}  // namespace kestrel::test
