#include "tools/sim/jam.h"

#include <algorithm>
#include <cmath>

namespace kestrel::sim {
namespace {

constexpr double kRollS = 7;
constexpr double kWaveMps = 5;
constexpr double kTypicalUsualMps = 8;

}  // namespace

double Jam::extent_m(int64_t unix_ms) const {
  if (!is_on(unix_ms)) return 0;
  if (unix_ms - from_ms >= grows_for_ms) return stretch.length_m;
  return stretch.length_m * (1 + static_cast<double>(unix_ms - from_ms) / grows_for_ms) / 2;
}

double Jam::share_at(double to_head_m, int64_t unix_ms) const {
  // A metre of slack, as lengths are rounded.
  if (!is_on(unix_ms) || to_head_m > extent_m(unix_ms) + 1) return 1;
  if (speed_share == 0) return 0;
  const double rolling_share = std::min(1.0, speed_share * (stand_s + kRollS) / kRollS);
  const double standing_s = kRollS * (rolling_share / speed_share - 1);
  // A rolling car meets the next wave early, so the gap between waves is longer than its roll.
  const double period_s = standing_s + kRollS * (1 + rolling_share * kTypicalUsualMps / kWaveMps);
  const double phase_s = (unix_ms - from_ms) / 1000.0 + (stretch.length_m + 1 - to_head_m) / kWaveMps;
  return std::fmod(phase_s, period_s) < standing_s ? 0 : rolling_share;
}

}  // namespace kestrel::sim
