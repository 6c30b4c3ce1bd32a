#pragma once

#include <array>

#include "traffic/match/leg.h"
#include "traffic/track_summary.h"

namespace kestrel::traffic {

// Measures the time that one car has lost against free flow over the end of its way, whatever the reason. It keeps that
// time for each of the last few stretches of 50 m, and holds no place.
class LossMeter {
 public:
  // Reports the loss every few fixes while it is large and the car is slow, and at each new stretch that it then drives
  // onto.
  void add(const PieceGraph& graph, const Leg& leg, uint32_t driver, bool has_driven, Observations& out);

  // Over at least the last 200 m, and at most the last 250.
  float lost_s() const;

  // Call it after the HoldMeter's.
  void summarize(TrackSummary& out) const;
  // Goes on from another owner's meter.
  void take_up(const TrackSummary& summary);

 private:
  static constexpr float kStretchM = 50;
  static constexpr float kStepsPerS = 16;

  bool is_partial() const { return stretches_ < lost_.size() - 1; }
  // Returns whether the car has reached a new stretch.
  bool move_on(float gained_m);
  // Returns what `lost_s` then would.
  float add_loss(float lost_s);

  // In steps, with the stretch that the car is on first.
  std::array<uint16_t, 5> lost_{};
  // How far into that stretch it is. GPS error can make that negative.
  int16_t into_cm_ = 0;
  // How many stretches it has left behind, up to the number that are kept.
  uint8_t stretches_ = 0;
  uint8_t unreported_s_ = UINT8_MAX;
  bool has_driven_up_ = false;
  // An earlier track of the same driver may have reported a loss.
  bool may_be_listed_ = true;
};

}  // namespace kestrel::traffic
