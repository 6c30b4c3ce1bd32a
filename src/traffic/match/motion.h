#pragma once

#include "traffic/fix.h"
#include "traffic/match/beam_search.h"
#include "traffic/match/leg.h"
#include "traffic/match/receiver.h"

namespace kestrel::traffic {

// How a car was moving at its latest matched fix, and what that lets one expect of the next. It knows no roads, so all
// of a driver's hypotheses share it.
class Motion {
 public:
  int64_t unix_ms() const { return unix_ms_; }
  Coordinate place() const { return place_; }
  float reported_m_s() const { return reported_m_s_; }

  // From the latest matched fix, or nothing before the first.
  Vec step_to(const Sighting& sighting) const { return unix_ms_ == 0 ? Vec{} : -sighting.frame.to_metres(place_); }

  Sighting sight(const Fix& fix, const Receiver& receiver) const;

  // What normally happens between two fixes.
  Forecast usual_forecast(const Fix& fix, const Sighting& sighting, const Receiver& receiver) const;
  // For when the GPS error has grown at a stroke, or the reported speed is wrong.
  Forecast loose_forecast(const Sighting& sighting) const;

  // Moves on to a fix that was matched by `path` to a piece that runs in `direction`.
  void follow(const Fix& fix, const Sighting& sighting, const Path& path, Vec direction);

 private:
  struct Travel;

  Travel blind_travel(float elapsed_s) const;
  Travel travel(const Fix& fix, const Receiver& receiver, float elapsed_s) const;
  float jump_chance(const Fix& fix, const Sighting& sighting, const Forecast& steady) const;

  int64_t unix_ms_ = 0;
  Coordinate place_;
  float metres_per_x_ = 0;
  // As reported, if at all, and as best known.
  float reported_m_s_ = Fix::kUnknown;
  float speed_m_s_ = 0;
  // Zero without a usable heading.
  Vec velocity_;
};

}  // namespace kestrel::traffic
