#pragma once

#include "traffic/estimate/observations.h"
#include "traffic/match/hypothesis.h"

namespace kestrel::traffic {

// The drive between two successive decided fixes.
struct Leg {
  Spot from;
  Step to;
  float elapsed_s = 0;
  // As reported at either end. Negative if unknown.
  float from_speed_m_s = -1;
  float to_speed_m_s = -1;
  // How far GPS error alone may seem to move a car between two fixes.
  float jitter_m = 0;
  float age_s = 0;
  DriverTag driver = 0;
};

// Turns one driver's legs into observations: it splits time into moving and standing, shares it out among segments,
// and notices when the driver is held up for longer than a red light or a corner explains.
class TripMeter {
 public:
  void add(const PieceGraph& graph, const Leg& leg, Observations& out);

 private:
  // A run of slow legs.
  struct Spell {
    float lasted_s = 0;
    float crawled_s = 0;
    float standing_s = 0;
    // Fading sums, whose ratio is the recent pace.
    float recent_s = 0;
    float recent_free_flow_s = 0;
    float driven_m = 0;
    float complained_at_s = 0;
    uint16_t crawled_legs = 0;
  };
  struct Extent;

  void share_out(const PieceGraph& graph, const Leg& leg, const Extent& extent, Observations& out);
  void flush(const Leg& leg, Observations& out);
  void watch_for_jam(const Piece& piece, const Leg& leg, const Extent& extent, Observations& out);

  Passage passage_;
  Spell spell_;
  // A car that has never been seen driving is parked, however long it stands.
  bool has_driven_ = false;
};

}  // namespace kestrel::traffic
