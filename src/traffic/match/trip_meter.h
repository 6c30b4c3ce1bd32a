#pragma once

#include <array>
#include <vector>

#include "traffic/match/hold_meter.h"

namespace kestrel::traffic {

// Turns one driver's legs into passages: it splits their time into moving and standing, and shares it among segments.
class TripMeter {
 public:
  // Reports nothing of a car that has driven nowhere yet: it is parked, and only its GPS error moves.
  void add(const PieceGraph& graph, const Leg& leg, const HoldMeter& sense, std::vector<Passage>& out);
  // Those whose passages it has yet to report. Either may be invalid.
  std::array<SegmentId, 2> segments() const { return {previous_.segment, current_.segment}; }
  // Leaves only the passage that it is in.
  void forget_way() { previous_ = {}; }

 private:
  Leg resume(const PieceGraph& graph, const Leg& leg);
  bool is_clear_of_junction(const Leg& leg) const;
  void share_out(const PieceGraph& graph, const Leg& leg, std::vector<Passage>& out);
  static void flush(Passage& passage, const Leg& leg, std::vector<Passage>& out);

  Passage current_;
  // Held back until the car is clear of the junction, as it may in truth still be waiting before it.
  Passage previous_;
  // The latest speed that was reported while moving.
  float cruise_m_s_ = 0;
  float crawled_m_ = 0;
};

}  // namespace kestrel::traffic
