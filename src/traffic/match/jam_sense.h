#pragma once

#include <vector>

#include "traffic/match/leg.h"

namespace kestrel::traffic {

// Notices when one driver is held up, and how sure that is.
//
// A car at a red light, a kerb or a rank stands, and a car in a jam creeps. Both look slow and GPS error blurs them, so
// this weighs each fix for creeping against standing, as a running likelihood ratio. Standing is held against a road
// only once it has outlasted any red light.
class JamSense {
 public:
  // `piece` is where the leg ends.
  void add(const Piece& piece, const Leg& leg, std::vector<Complaint>& out);

  // False for a car that has been parked ever since it was first heard.
  bool has_driven() const { return has_driven_; }

 private:
  // A run of slow legs.
  struct Spell {
    float lasted_s = 0;
    float standing_s = 0;
    // Sums that fade, and whose ratio is the recent speed.
    float recent_s = 0;
    float recent_m = 0;
    // By the positions alone.
    float moved_m = 0;
    // The log of how much likelier creeping is than standing.
    float odds = 0;
    float complained_at_s = 0;
  };

  void weigh(const Leg& leg);

  Spell spell_;
  bool has_driven_ = false;
};

}  // namespace kestrel::traffic
