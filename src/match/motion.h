#pragma once

#include "match/beam_search.h"
#include "match/fix.h"
#include "match/receiver.h"

namespace kestrel::match {

// How a car was moving at its latest matched fix, and what that lets one expect of the next. It knows no roads, so all
// of a driver's hypotheses share it.
class Motion {
 public:
  int64_t unix_ms() const { return unix_ms_; }
  Coordinate place() const { return place_; }
  float reported_m_s() const { return reported_m_s_; }
  float speed_m_s() const { return speed_m_s_; }

  Frame frame_at(Coordinate place) const {
    // The scale changes only as the car goes north or south. These squares are 730 m high.
    const bool keeps_scale = metres_per_x_ > 0 && (place.y ^ place_.y) >> 16 == 0;
    return {place, keeps_scale ? metres_per_x_ : Frame::metres_per_x_at(place)};
  }
  // From the latest matched fix, or nothing before the first.
  Vec step_to(const Frame& frame) const { return unix_ms_ == 0 ? Vec{} : -frame.to_metres(place_); }
  float seconds_to(const Fix& fix) const {
    return unix_ms_ == 0 ? 0 : static_cast<float>(fix.unix_ms - unix_ms_) * 1e-3F;
  }

  // Gives a sighting its speed, its heading and whether the car has halted.
  void add_movement(const Fix& fix, const Receiver& receiver, Sighting& sighting) const;
  // The reported speed has proved wrong, and the positions show this one.
  void correct_speed(float m_s) {
    reported_m_s_ = Fix::kUnknown;
    speed_m_s_ = m_s;
  }

  // What normally happens between two fixes.
  Forecast usual_forecast(const Fix& fix, const Sighting& sighting, const Receiver& receiver) const;
  // For when the GPS error has grown at a stroke, or the reported speed is wrong.
  Forecast loose_forecast(const Sighting& sighting) const;

  // Moves on to a fix that was matched by `path` to a piece that runs in `direction`.
  void follow(const Fix& fix, const Sighting& sighting, const Path& path, Vec direction);

 private:
  friend class TrailMemory;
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
  // In degrees. Negative unless it is usable.
  int16_t heading_ = -1;
};

}  // namespace kestrel::match
