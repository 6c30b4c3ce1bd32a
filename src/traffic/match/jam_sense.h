#pragma once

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
  void add(const Piece& piece, const Leg& leg, Observations& out);

  bool is_held_up() const { return spell_.complained_at_s > 0; }
  // False for a car that has been parked ever since it was first heard.
  bool has_driven() const { return has_driven_; }

 private:
  // A run of slow legs.
  struct Spell {
    void add(const Leg& leg);
    // From 0 to 1: how sure it is that the car is creeping.
    float conviction(float error_m) const;

    float lasted_s = 0;
    float standing_s = 0;
    float complained_at_s = 0;
    float counted_s = 0;
    // Sums that fade: of time, of distance by the best means at hand, and of distance by the positions alone.
    float recent_s = 0;
    float recent_m = 0;
    float recent_moved_m = 0;
    // The log of how much likelier the reported speeds are under creeping than under standing.
    float odds = 0;
    int legs = 0;
  };

  void speak(const Piece& piece, const Leg& leg, Observations& out);
  void count_wait(const Piece& piece, Observations& out);

  Spell spell_;
  bool has_driven_ = false;
};

}  // namespace kestrel::traffic
