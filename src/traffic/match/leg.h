#pragma once

#include "traffic/estimate/observations.h"
#include "traffic/match/hypothesis.h"

namespace kestrel::traffic {

// The drive between two successive matched fixes.
struct Leg {
  static constexpr float kStandingErrors = 2.5F;

  // Whether the reported speeds tell what happened in between. Over a short leg they beat the positions, unless those
  // prove them wrong.
  bool has_speedometer() const {
    constexpr float kLongestS = 6;
    return from_m_s >= 0 && to_m_s >= 0 && elapsed_s <= kLongestS &&
           std::abs((from_m_s + to_m_s) / 2 * elapsed_s - path.length_m) < 4 * jitter_m + 4 * elapsed_s;
  }
  float speed_doubt_m_s() const { return has_speedometer() ? speed_error_m_s : jitter_m / elapsed_s; }
  // Whether a reported speed may be nothing but error.
  bool is_standstill(float reported_m_s) const {
    return reported_m_s >= 0 && reported_m_s < kStandingErrors * speed_error_m_s;
  }

  Path path;
  // The straight line between the fixes.
  Vec step;
  float elapsed_s = 0;
  // As reported at either end. Negative if unknown.
  float from_m_s = -1;
  float to_m_s = -1;
  float speed_error_m_s = 0;
  // The GPS error, and how far it alone may seem to move a car over this leg.
  float error_m = 0;
  float jitter_m = 0;
  // How long ago it ended.
  float age_s = 0;
  // How old its end was when the cluster got it.
  float late_s = 0;
  DriverTag driver = 0;
  // How far to the left of the road it ends.
  float left_m = 0;
  // Whether it ends further from the road than GPS error explains.
  bool is_off_road = false;
  // Whether a slow car on a motorway may instead be on a ramp beside it.
  bool may_be_on_ramp = false;
};

}  // namespace kestrel::traffic
