#include "traffic/match/jam_sense.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

// The creep, in m/s, that a reported speed is tested for. A poor receiver can only show a faster one.
constexpr float kCreep = 0.55F;
constexpr float kCreepPerError = 0.8F;
// What kFullWeightS of reported speed can add to the odds and take from them, and how far the odds may go. A car that
// has stood for a while needs more than one shuffle forward to count as creeping.
constexpr float kMostGain = 2.5F;
constexpr float kMostLoss = 1.6F;
constexpr float kFullWeightS = 4;
constexpr float kLeastOdds = -6;
constexpr float kMostOdds = 7;

// Conviction rises from 0 to 1 between these odds.
constexpr float kDoubtfulOdds = 1;
constexpr float kSureOdds = 3.5F;
// Or between these many GPS errors of progress, beyond what a queue at a rank makes. Fewer legs may be one red light.
constexpr float kDoubtfulErrors = 2.5F;
constexpr float kSureErrors = 4;
constexpr float kQueueSpeed = 0.4F;
constexpr int kLeastLegs = 3;
constexpr float kLeastConviction = 0.4F;

// Longer than a red light, and shorter than a rest.
constexpr float kStandstillS = 120;
constexpr float kParkedS = 900;
constexpr float kStandingWeight = 0.52F;

// A creeping car moves on, so those who passed long ago passed it elsewhere.
constexpr float kOvertakenWithinS = 30;
constexpr float kComplainEveryS = 3;
constexpr float kCountWaitEveryS = 15;
constexpr float kLongestWaitS = 2 * kCountWaitEveryS;
constexpr float kSpeedMemoryS = 30;
// Between a crawl and this, a driver keeps quiet: in a crowded centre that is everyday traffic.
constexpr float kJamPace = 3.7F;
constexpr float kSlowestPace = 30;

}  // namespace

void JamSense::add(const Piece& piece, const Leg& leg, Observations& out) {
  if (!leg.path.is_known()) return;
  const float speed_m_s = leg.has_speedometer() ? leg.to_m_s : std::max(leg.path.length_m / leg.elapsed_s, leg.to_m_s);
  const float doubt_m_s = leg.speed_doubt_m_s();
  if (speed_m_s <= piece.free_flow_m_s() * (1 / kCrawlPace) + doubt_m_s) {
    spell_.add(leg);
    if (spell_.lasted_s - spell_.complained_at_s >= kComplainEveryS) speak(piece, leg, out);
    return;
  }
  if (spell_.complained_at_s > 0)
    out.complaints.push_back({.segment = piece.segment, .age_s = leg.age_s, .driver = leg.driver});
  has_driven_ |= speed_m_s > 4 * doubt_m_s || leg.path.length_m > 6 * leg.error_m;
  spell_ = {};
}

void JamSense::speak(const Piece& piece, const Leg& leg, Observations& out) {
  const auto complain = [&](float weight, float pace, float lasted_s) {
    out.complaints.push_back({piece.segment, weight, std::min(pace, kSlowestPace), leg.age_s, lasted_s, leg.driver});
    spell_.complained_at_s = weight > 0 ? spell_.lasted_s : 0;
  };
  const float pace = piece.free_flow_m_s() * spell_.recent_s / std::max(spell_.recent_m, 0.01F);
  const float conviction = spell_.conviction(leg.error_m);
  if (conviction > kLeastConviction) spell_.standing_s = 0;
  const bool is_stuck = has_driven_ && piece.road_class <= map::RoadClass::kSecondary &&
                        spell_.standing_s > kStandstillS && spell_.standing_s < kParkedS;

  if (conviction > kLeastConviction && pace > kJamPace) {
    complain(conviction, pace, std::min(spell_.lasted_s, kOvertakenWithinS));
  } else if (is_stuck) {
    complain(kStandingWeight, kSlowestPace, spell_.standing_s);
  } else if (spell_.complained_at_s > 0) {
    complain(0, 0, 0);
  } else if (spell_.odds < 0 && leg.is_current) {
    count_wait(piece, out);
  }
}

// A car that is first heard standing may have stood for long. So a new owner knows a rank before it seems to creep.
void JamSense::count_wait(const Piece& piece, Observations& out) {
  const bool is_new = !has_driven_ && spell_.counted_s == 0;
  const float waited_s = is_new ? kLongestWaitS : std::min(spell_.lasted_s - spell_.counted_s, kLongestWaitS);
  if (waited_s < kCountWaitEveryS) return;
  out.waits.push_back({piece.segment, waited_s});
  spell_.counted_s = spell_.lasted_s;
}

void JamSense::Spell::add(const Leg& leg) {
  // A first leg holds the slowing down, so only its end tells.
  const bool is_first = legs == 0;
  legs = std::min(legs + 1, kLeastLegs);
  lasted_s += leg.elapsed_s;
  standing_s += leg.elapsed_s;
  if (is_first && leg.to_m_s < 0) return;

  const float kept = kSpeedMemoryS / (kSpeedMemoryS + leg.elapsed_s);
  recent_s = recent_s * kept + leg.elapsed_s;
  recent_m = recent_m * kept + (leg.has_speedometer() || is_first ? leg.to_m_s * leg.elapsed_s : leg.path.length_m);
  recent_moved_m = recent_moved_m * kept + (is_first ? 0 : leg.path.length_m);
  if (leg.to_m_s < 0) return;

  const float creep_m_s = kCreep + kCreepPerError * leg.speed_error_m_s;
  // A long leg's reported speed is one moment's, and counts only as far as the distance bears it out.
  const float speed_m_s = is_first || leg.has_speedometer()
                              ? leg.to_m_s
                              : std::min(leg.to_m_s, (leg.path.length_m + leg.jitter_m) / leg.elapsed_s);
  const float gain = creep_m_s * (speed_m_s - creep_m_s / 2) / square(leg.speed_error_m_s);
  odds += std::clamp(gain, -kMostLoss, kMostGain) * ramp(leg.elapsed_s, 0, kFullWeightS);
  odds = std::clamp(odds, kLeastOdds, kMostOdds);
}

float JamSense::Spell::conviction(float error_m) const {
  const float errors = legs < kLeastLegs ? 0 : (std::min(recent_moved_m, recent_m) - kQueueSpeed * recent_s) / error_m;
  return std::max(ramp(odds, kDoubtfulOdds, kSureOdds), ramp(errors, kDoubtfulErrors, kSureErrors));
}

}  // namespace kestrel::traffic
