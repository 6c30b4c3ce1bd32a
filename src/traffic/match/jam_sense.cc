#include "traffic/match/jam_sense.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

// What one fix can add to the odds and take from them, and the odds at which a driver is a full witness.
constexpr float kMostGain = 2.5F;
constexpr float kMostLoss = 1;
constexpr float kSureOdds = 4;
constexpr float kMostOdds = 7;
constexpr float kLeastOdds = 2.6F;
constexpr float kSlowestCrawl = 0.45F;
constexpr float kOddsFloor = 1;
constexpr float kFullWeightS = 4;
constexpr float kMovedErrors = 3;
constexpr float kBlindScale = 1;
constexpr float kFastErrors = 1;
// Longer than a red light, and shorter than a rest.
constexpr float kStandstillS = 120;
constexpr float kParkedS = 900;
constexpr float kStandingWeight = 0.6F;
constexpr float kComplainEveryS = 3;
constexpr float kSpeedMemoryS = 30;
constexpr float kSlowestPace = 30;

}  // namespace

void JamSense::add(const Piece& piece, const Leg& leg, std::vector<Complaint>& out) {
  if (!leg.path.is_known()) return;
  const auto complain = [&](float weight, float pace, float lasted_s) {
    out.push_back({piece.segment, weight, std::min(pace, kSlowestPace), leg.age_s, lasted_s, leg.driver});
    spell_.complained_at_s = weight > 0 ? spell_.lasted_s : 0;
  };
  const bool by_speedometer = leg.has_speedometer();
  const float leg_m_s = leg.path.length_m / leg.elapsed_s;
  const float speed_m_s = by_speedometer ? leg.to_m_s : std::max(leg_m_s, leg.to_m_s);
  const float doubt_m_s = by_speedometer ? leg.speed_error_m_s : leg.jitter_m / leg.elapsed_s;
  const float crawl_m_s = piece.free_flow_m_s() * (1 / kCrawlPace);
  if (speed_m_s > crawl_m_s + kFastErrors * doubt_m_s) {
    if (spell_.complained_at_s > 0) complain(0, 0, 0);
    has_driven_ |= speed_m_s > 4 * doubt_m_s || spell_.moved_m + leg.path.length_m > 2 * kMovedErrors * leg.error_m;
    spell_ = {};
    return;
  }

  weigh(leg);
  if (spell_.lasted_s - spell_.complained_at_s < kComplainEveryS) return;
  const float pace = piece.free_flow_m_s() * spell_.recent_s / std::max(spell_.recent_m, 0.01F);
  const bool is_main_road = piece.road_class <= map::RoadClass::kSecondary;
  if (spell_.odds > kLeastOdds && pace > kCrawlPace && spell_.recent_m > kSlowestCrawl * spell_.recent_s) {
    complain(std::min((spell_.odds - kOddsFloor) / (kSureOdds - kOddsFloor), 1.F), pace, spell_.lasted_s);
  } else if (has_driven_ && is_main_road && spell_.standing_s > kStandstillS && spell_.standing_s < kParkedS) {
    complain(kStandingWeight, kSlowestPace, spell_.standing_s);
  } else if (spell_.complained_at_s > 0) {
    complain(0, 0, 0);
  }
}

void JamSense::weigh(const Leg& leg) {
  const bool has_speed = leg.to_m_s >= 0;
  const float driven_m = leg.has_speedometer() ? leg.to_m_s * leg.elapsed_s : leg.path.length_m;
  const float kept = kSpeedMemoryS / (kSpeedMemoryS + leg.elapsed_s);
  // A first leg holds the slowing down.
  const bool is_first = spell_.lasted_s == 0;
  spell_.lasted_s += leg.elapsed_s;
  spell_.moved_m += leg.path.length_m;
  if (has_speed || !is_first) {
    spell_.recent_s = spell_.recent_s * kept + leg.elapsed_s;
    spell_.recent_m = spell_.recent_m * kept + driven_m;
  }

  // How many standard errors from a standstill.
  const float motion =
      has_speed ? leg.to_m_s / leg.speed_error_m_s : kBlindScale * std::max(0.F, driven_m) / leg.jitter_m;
  const float gain = std::min(square(motion) / 2 - kMostLoss, has_speed ? kMostGain : kMostGain / 2);
  if (has_speed || !is_first) {
    spell_.odds = std::clamp(spell_.odds + gain * std::min(leg.elapsed_s * (1 / kFullWeightS), 1.F), 0.F, kMostOdds);
  }
  spell_.standing_s = spell_.odds > kSureOdds / 2 ? 0 : spell_.standing_s + leg.elapsed_s;
}

}  // namespace kestrel::traffic
