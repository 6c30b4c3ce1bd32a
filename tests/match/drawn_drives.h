#pragma once

#include <gmock/gmock.h>

#include "support/drives.h"
#include "support/town.h"

namespace kestrel::test {

// A car at 10 m/s on a drawn map, with a fix every 4 s that has only a time and a place.
struct Drive {
  // Along a segment, between two shares of it.
  Drive& along(std::string_view name, double from = 0, double to = 1) {
    const double length_m = town.map().segment(town.segment(name)).length_cm / 100.0;
    const int steps = static_cast<int>(std::lround((to - from) * length_m / 40));
    for (int step = fixes.empty() ? 0 : 1; step <= steps; ++step)
      add(map::pose_at(town.map(), town.position(name, std::lerp(from, to, 1.0 * step / steps))));
    return *this;
  }
  Drive& stand(int seconds) {
    for (; seconds > 0; seconds -= 4) add(pose);
    return *this;
  }
  void add(map::Pose at) { fixes.push_back(gps.read(pose = at, 10, unix_ms += 4000)); }

  const Town& town;
  double error_m = 3;
  Random random{1};
  Gps gps{error_m, Gps::Gives::kPlace, random};
  int64_t unix_ms = 1'400'000'000'000;
  map::Pose pose;
  std::vector<match::Fix> fixes;
};

inline void shift(match::Fix& fix, Metres by) { fix.place = Plane{fix.place}.to_coordinate(by); }

}  // namespace kestrel::test
