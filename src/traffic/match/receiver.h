#pragma once

#include "traffic/fix.h"
#include "traffic/match/filter.h"

namespace kestrel::traffic {

// How far one device's GPS can be trusted just now: what it claims, corrected by how its fixes have fitted the roads.
class Receiver {
 public:
  // Call for each fix, before the rest.
  void hear(const Fix& fix);
  // Learns from the cost of the best explanation of the fix's place.
  void learn(float miss_cost);

  // Standard deviations, of the place on each axis and of the reported speed.
  float error_m() const { return error_m_; }
  float speed_error_m_s() const;
  // How far the error alone may seem to move a car in so long.
  float jitter_m(float elapsed_s) const;

  // The GPS part of a forecast: when the error drifts as usual, unless a jump has replaced it, and when it is wholly
  // new.
  Forecast drift(float elapsed_s, float replaced_chance = 0) const;
  static Forecast fresh(float error_m);

 private:
  float claimed_m_ = 0;
  float scale_ = 1;
  float error_m_ = 0;
  float previous_error_m_ = 0;
};

}  // namespace kestrel::traffic
