#pragma once

#include "match/follower.h"
#include "traffic/arithmetic.h"
#include "traffic/estimate/observations.h"

namespace kestrel::traffic {

using match::Piece;
using match::PieceGraph;
using match::Spot;

// One driver's move, as the meters see it.
struct Leg : match::Move {
  // Whether the reported speeds tell what happened in between. Over a short leg they beat the positions, unless those
  // prove them wrong.
  bool has_speedometer() const {
    constexpr float kLongestS = 6;
    return from_m_s >= 0 && to_m_s >= 0 && elapsed_s <= kLongestS &&
           std::abs((from_m_s + to_m_s) / 2 * elapsed_s - path.length_m) < 4 * jitter_m + 4 * elapsed_s;
  }
  float speed_doubt_m_s() const { return has_speedometer() ? speed_error_m_s : jitter_m / elapsed_s; }
  // Whether it ends at the very place where it began.
  bool is_repeat() const { return elapsed_s > 0 && step.dot(step) == 0; }

  // Where the leg before it was thought to end. This one may begin at another guess of that place.
  Spot last_end;
  // How long ago it ended.
  float age_s = 0;
  // How old its end was when the cluster got it.
  float late_s = 0;
  // Its speed over the last few legs, if none is reported.
  float lately_m_s = 0;
  DriverTag driver = 0;
  // How far to the left of the road it ends.
  float left_m = 0;
  // Whether it is the first along which its car was seen to drive.
  bool is_first = false;
  // Whether it ends further from the road than GPS error explains.
  bool is_off_road = false;
};

struct DriverLeg {
  uint32_t driver = 0;
  // Whether its car has ever been seen to drive.
  bool has_driven = false;
  Leg leg;
};

}  // namespace kestrel::traffic
