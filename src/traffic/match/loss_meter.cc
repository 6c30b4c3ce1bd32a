#include "traffic/match/loss_meter.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

// With more error, a car may be in the next street.
constexpr float kMostLossErrorM = 16;
// With sparser fixes, nothing tells for a long time that a car has left. The promise has 15 s.
constexpr float kLongestLossLegS = 19;
// A car that loses less on a stretch is still driving up to whatever will hold it.
constexpr float kDrivingUpS = 8;
constexpr uint8_t kReportLossEveryS = 16;
constexpr float kDecidingS = 76;
constexpr float kDecidedS = 100;

}  // namespace

KESTREL_HOT_PATH void LossMeter::add(const PieceGraph& graph, const Leg& leg, uint32_t driver, bool has_driven,
                                     Observations& out) {
  const float gained_m = leg.path.is_known() ? leg.path.length_m : leg.step.length();
  const float free_s = gained_m / graph[leg.path.to.piece].free_flow_m_s();
  const bool has_moved_on = move_on(gained_m);
  const float counted_s = add_loss(leg.elapsed_s - free_s);
  const bool is_listed = counted_s >= Loss::kListedS;
  // A short track cannot take back what an earlier one has reported.
  if (!is_listed && (!may_be_listed_ || is_partial())) return;
  unreported_s_ = static_cast<uint8_t>(std::min<float>(unreported_s_ + std::ceil(leg.elapsed_s), kReportLossEveryS));
  // A gateway that has lost its phones may go on sending their last places, so only a new place bears out a wait.
  const bool is_slow = leg.path.is_known() && !leg.is_repeat() && leg.elapsed_s > Loss::kSlowPace * free_s;
  const bool is_placed =
      has_driven && !leg.is_off_road && leg.error_m < kMostLossErrorM && leg.elapsed_s < kLongestLossLegS;
  // Each fix counts while the loss nears the floor's, so that the time of reaching it depends on no owner's rhythm.
  const bool is_deciding = counted_s < kDecidedS && (counted_s > kDecidingS || is_partial());
  const bool is_due = is_slow ? is_placed && (unreported_s_ == kReportLossEveryS || is_deciding || !may_be_listed_)
                              : has_moved_on && may_be_listed_;
  if (!is_due) return;
  unreported_s_ = 0;
  may_be_listed_ = is_listed;
  out.losses.push_back({is_slow ? graph.position_of(leg.path.to) : map::Position{}, driver, counted_s, leg.age_s,
                        is_slow, is_partial(), !has_driven_up_, leg.left_m});
}

float LossMeter::lost_s() const {
  return static_cast<float>(std::accumulate(lost_.begin(), lost_.end(), 0)) / kStepsPerS;
}

bool LossMeter::move_on(float gained_m) {
  float into_m = std::max(static_cast<float>(into_cm_) / 100 + gained_m, -kStretchM);
  const auto passed = static_cast<size_t>(std::max(into_m, 0.F) / kStretchM);
  if (passed != 0) {
    stretches_ = static_cast<uint8_t>(std::min(stretches_ + passed, lost_.size()));
    has_driven_up_ |= !is_partial() || static_cast<float>(lost_[0]) < kDrivingUpS * kStepsPerS;
    // The first four are shifted as one word, so that nothing is read just after it was written in parts.
    uint64_t word = 0;
    std::memcpy(&word, lost_.data(), sizeof word);
    lost_[4] = passed <= 4 ? static_cast<uint16_t>(word >> 16 * (4 - passed)) : 0;
    word = passed < 4 ? word << 16 * passed : 0;
    std::memcpy(lost_.data(), &word, sizeof word);
    into_m -= static_cast<float>(passed) * kStretchM;
  }
  into_cm_ = static_cast<int16_t>(into_m * 100);
  return passed != 0;
}

float LossMeter::add_loss(float lost_s) {
  const int earlier = lost_[1] + lost_[2] + lost_[3] + lost_[4];
  const float steps = static_cast<float>(lost_[0]) + lost_s * kStepsPerS + 0.5F;
  const auto latest = static_cast<uint16_t>(std::clamp<float>(steps, 0, UINT16_MAX));
  lost_[0] = latest;
  return static_cast<float>(earlier + latest) / kStepsPerS;
}

}  // namespace kestrel::traffic
