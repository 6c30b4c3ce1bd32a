#include "traffic/match/jam_sense.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

// What four seconds of reported speed can add to the odds and take from them, and how far the odds may go. A car that
// has stood for a while needs more than one shuffle forward to count as creeping.
constexpr float kCreep = 0.55F;
constexpr float kCreepPerError = 0.8F;
constexpr float kMostGain = 2.5F;
constexpr float kMostLoss = 1.6F;
constexpr float kFullWeightS = 4;
constexpr float kLeastOdds = -6;
constexpr float kMostOdds = 7;
// Conviction rises from 0 to 1 between these odds.
constexpr float kDoubtfulOdds = 1;
constexpr float kSureOdds = 3.5F;
// Or between these many GPS errors of progress, beyond what a queue at a rank makes.
constexpr float kDoubtfulErrors = 2.5F;
constexpr float kSureErrors = 4;
constexpr float kQueueSpeed = 0.4F;
constexpr float kLeastLegs = 3;
constexpr float kLeastConviction = 0.4F;
constexpr float kFastErrors = 1;
// Longer than a red light, and shorter than a rest.
constexpr float kStandstillS = 120;
constexpr float kParkedS = 900;
constexpr float kStandingWeight = 0.6F;
constexpr float kOvertakenWithinS = 30;
constexpr float kCountWaitEveryS = 15;
constexpr float kComplainEveryS = 3;
constexpr float kSpeedMemoryS = 30;
constexpr float kSlowestPace = 30;

}  // namespace

void JamSense::add(const Piece& piece, const Leg& leg, Observations& out) {
  if (!leg.path.is_known()) return;
  const auto complain = [&](float weight, float pace, float lasted_s) {
    out.complaints.push_back({piece.segment, weight, std::min(pace, kSlowestPace), leg.age_s, lasted_s, leg.driver});
    spell_.complained_at_s = weight > 0 ? spell_.lasted_s : 0;
  };
  const bool by_speedometer = leg.has_speedometer();
  const float leg_m_s = leg.path.length_m / leg.elapsed_s;
  const float speed_m_s = by_speedometer ? leg.to_m_s : std::max(leg_m_s, leg.to_m_s);
  const float doubt_m_s = by_speedometer ? leg.speed_error_m_s : leg.jitter_m / leg.elapsed_s;
  const float crawl_m_s = piece.free_flow_m_s() * (1 / kCrawlPace);
  if (speed_m_s > crawl_m_s + kFastErrors * doubt_m_s) {
    if (spell_.complained_at_s > 0) complain(0, 0, 0);
    has_driven_ |= speed_m_s > 4 * doubt_m_s || leg.path.length_m > 6 * leg.error_m;
    spell_ = {};
    return;
  }

  weigh(leg);
  if (spell_.lasted_s - spell_.complained_at_s < kComplainEveryS) return;
  const float pace = piece.free_flow_m_s() * spell_.recent_s / std::max(spell_.recent_m, 0.01F);
  const bool is_main_road = piece.road_class <= map::RoadClass::kSecondary;
  const float conviction = spell_.conviction(leg.error_m);
  if (conviction > kLeastConviction) spell_.standing_s = 0;
  if (conviction > kLeastConviction && pace > kCrawlPace) {
    complain(conviction, pace, std::min(spell_.lasted_s, kOvertakenWithinS));
  } else if (has_driven_ && is_main_road && spell_.standing_s > kStandstillS && spell_.standing_s < kParkedS) {
    complain(kStandingWeight, kSlowestPace, spell_.standing_s);
  } else if (spell_.complained_at_s > 0) {
    complain(0, 0, 0);
  } else if (spell_.odds < 0 && spell_.lasted_s - spell_.counted_s >= kCountWaitEveryS) {
    out.waits.push_back({piece.segment, std::min(spell_.lasted_s - spell_.counted_s, 2 * kCountWaitEveryS)});
    spell_.counted_s = spell_.lasted_s;
  }
}

void JamSense::weigh(const Leg& leg) {
  spell_.lasted_s += leg.elapsed_s;
  spell_.standing_s += leg.elapsed_s;
  spell_.legs += spell_.legs < UINT8_MAX ? 1 : 0;
  // A first leg holds the slowing down, so only its end tells.
  const bool is_first = spell_.legs == 1;
  if (is_first && leg.to_m_s < 0) return;

  const float kept = kSpeedMemoryS / (kSpeedMemoryS + leg.elapsed_s);
  const float driven_m = leg.has_speedometer() || is_first ? leg.to_m_s * leg.elapsed_s : leg.path.length_m;
  spell_.recent_s = spell_.recent_s * kept + leg.elapsed_s;
  spell_.recent_m = spell_.recent_m * kept + driven_m;
  spell_.recent_moved_m = spell_.recent_moved_m * kept + (is_first ? 0 : leg.path.length_m);
  if (leg.to_m_s < 0) return;

  const float creep_m_s = kCreep + kCreepPerError * leg.speed_error_m_s;
  const float gain =
      std::clamp(creep_m_s * (leg.to_m_s - creep_m_s / 2) / square(leg.speed_error_m_s), -kMostLoss, kMostGain);
  spell_.odds =
      std::clamp(spell_.odds + gain * std::min(leg.elapsed_s * (1 / kFullWeightS), 1.F), kLeastOdds, kMostOdds);
}

float JamSense::Spell::conviction(float error_m) const {
  const float by_speeds = (odds - kDoubtfulOdds) / (kSureOdds - kDoubtfulOdds);
  const float errors = legs < kLeastLegs ? 0 : (std::min(recent_moved_m, recent_m) - kQueueSpeed * recent_s) / error_m;
  const float by_progress = (errors - kDoubtfulErrors) / (kSureErrors - kDoubtfulErrors);
  return std::clamp(std::max(by_speeds, by_progress), 0.F, 1.F);
}

}  // namespace kestrel::traffic
