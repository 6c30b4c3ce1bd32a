#include "traffic/match/matcher.h"

#include <algorithm>
#include <utility>

namespace kestrel::traffic {
namespace {

// After a longer gap the path is anyone's guess.
constexpr int64_t kLongestLegMs = 75'000;
// A clock this far ahead is wrong, and may be put right at any time.
constexpr int64_t kClockAheadMs = 5'000;

constexpr float kHeadingWeight = 30;
constexpr float kHeadingErrorM = 18;
constexpr float kHeadingFromErrors = 2.2F;
constexpr float kHeadingRamp = 0.6F;
constexpr float kHeadingFrom = 1.5F;

// The doubt in a mean speed between two fixes: for each second between them, and as a share of the change in speed.
constexpr float kDoubtPerS = 0.15F;
constexpr float kDoubtPerChange = 0.25F;
constexpr float kStandingErrors = 2.5F;
constexpr float kStandingDoubt = 0.4F;
// Likewise with no reported speeds.
constexpr float kBlindDoubt = 1.5F;
constexpr float kBlindDoubtPerS = 0.7F;
constexpr float kMostBlindDoubt = 5;
constexpr float kSpeedMemoryS = 2;
constexpr float kSpeedMemoryPerM = 0.2F;

// Other explanations than the usual are tried only when that one costs more than they do.
constexpr float kJumpFrom = 1.5F;
constexpr float kJumpRange = 3;
constexpr float kMostJump = 0.8F;
constexpr float kJumpTravel = 0.5F;
constexpr float kBiasMattersS = 100;
constexpr float kLooseCost = 6;
constexpr float kLooseErrorM = 25;
constexpr float kRestartCost = 10;
constexpr float kWildCost = 12;
constexpr float kSuspectBias = 2.5F;

Vec heading_vector(float degrees) {
  static const auto table = [] {
    std::array<Vec, 361> vectors;
    for (size_t i = 0; i < vectors.size(); ++i) {
      const double radians = static_cast<double>(i) * kRadiansPerDegree;
      vectors[i] = {static_cast<float>(std::sin(radians)), static_cast<float>(std::cos(radians))};
    }
    return vectors;
  }();
  return table[static_cast<size_t>(std::min(degrees, 360.F))];
}

Sighting sight(const Track& track, const Fix& fix) {
  const float standing_m_s = kStandingErrors * track.receiver.speed_error_m_s();
  Sighting sighting{
      .frame = {fix.place, track.metres_per_x},
      .speed_m_s = fix.speed_m_s >= 0 ? fix.speed_m_s : track.speed_m_s / 2,
      .has_halted = fix.speed_m_s >= 0 && fix.speed_m_s < standing_m_s && track.reported_m_s > 1.5F * standing_m_s,
      .error_m = track.receiver.error_m(),
      .elapsed_s = static_cast<float>(fix.unix_ms - track.matched_unix_ms) * 1e-3F};
  if (fix.heading >= 0) {
    // A receiver takes its heading from its motion, so a slow car's means little.
    const float motion = std::clamp(
        (sighting.speed_m_s - kHeadingFromErrors * track.receiver.speed_error_m_s()) * kHeadingRamp, 0.F, 1.F);
    sighting.heading = heading_vector(fix.heading);
    sighting.heading_weight = kHeadingWeight * motion / (1 + sighting.error_m * (1 / kHeadingErrorM));
  }
  return sighting;
}

Forecast travelling(Forecast forecast, float speed_m_s, float doubt_m_s, float elapsed_s) {
  forecast.travel_m = speed_m_s * elapsed_s;
  forecast.travel_variance = square(doubt_m_s * elapsed_s);
  return forecast;
}

// Adds the travel that the recent speed alone suggests.
Forecast with_blind_travel(const Forecast& gps, const Track& track, float elapsed_s) {
  const float doubt_m_s =
      std::min(kBlindDoubt + kBlindDoubtPerS * elapsed_s, kMostBlindDoubt) + 0.15F * track.speed_m_s;
  return travelling(gps, track.speed_m_s, doubt_m_s, elapsed_s);
}

Forecast with_travel(const Forecast& gps, const Track& track, const Fix& fix, float elapsed_s) {
  if (track.reported_m_s < 0 || fix.speed_m_s < 0) return with_blind_travel(gps, track, elapsed_s);
  const float error_m_s = track.receiver.speed_error_m_s();
  const float mean_m_s = (track.reported_m_s + fix.speed_m_s) / 2;
  const float doubt_m_s =
      error_m_s + kDoubtPerS * elapsed_s + kDoubtPerChange * std::abs(track.reported_m_s - fix.speed_m_s);
  // A reported speed is never negative, so its error alone would walk a standing car forward.
  const bool may_stand = mean_m_s < error_m_s && elapsed_s < 10;
  return travelling(gps, may_stand ? mean_m_s / 3 : mean_m_s, may_stand ? kStandingDoubt * doubt_m_s : doubt_m_s,
                    elapsed_s);
}

Vec velocity_of(const Fix& fix, const Sighting& sighting) {
  return sighting.heading * (sighting.heading_weight > 0 ? std::max(fix.speed_m_s, 0.F) : 0);
}

// The chance that a new reflection has replaced the GPS error, judged by how ill the step between the fixes suits the
// car's own motion. That needs no road, so all hypotheses share one forecast.
float jump_chance(const Track& track, const Fix& fix, const Sighting& sighting, const Forecast& steady) {
  const Vec step = sighting.frame.to_metres(track.place) * -1;
  const bool has_velocity = fix.heading >= 0 && fix.speed_m_s >= 0 && track.reported_m_s >= 0;
  const Vec driven = (track.velocity + velocity_of(fix, sighting)) * (sighting.elapsed_s / 2);
  const float miss_m = has_velocity ? (step - driven).length() : std::max(0.F, step.length() - steady.travel_m);
  const float variance = steady.bias_variance + 2 * steady.noise_variance + kJumpTravel * steady.travel_variance;
  return std::clamp((square(miss_m) / (2 * variance) - kJumpFrom) * (1 / kJumpRange), 0.F, kMostJump);
}

bool clock_was_put_back(const Track& track, const Fix& fix, int64_t now_unix_ms) {
  return track.seen_unix_ms > now_unix_ms + kClockAheadMs && fix.unix_ms < track.seen_unix_ms - kLongestLegMs;
}

// `stride` is the fixes' own movement along the road. Unlike the matched one, it does not echo the speed expected.
void note_speed(Track& track, const Fix& fix, const Leg& leg, float stride_m) {
  track.reported_m_s = fix.speed_m_s;
  if (fix.speed_m_s >= 0) {
    track.speed_m_s = fix.speed_m_s;
  } else if (leg.path.is_known()) {
    const float driven_m = leg.path.from.piece == leg.path.to.piece ? stride_m : leg.path.length_m;
    const float memory_s = kSpeedMemoryS + kSpeedMemoryPerM * track.receiver.error_m();
    track.speed_m_s = std::max(0.F, (track.speed_m_s * memory_s + driven_m) / (memory_s + leg.elapsed_s));
  }
}

}  // namespace

void Matcher::follow(Track& track, const Fix& fix, Use use, int64_t now_unix_ms) {
  ++output_.counts.fixes;
  // A fix that a later one has overtaken adds nothing, as the path past it is known.
  if (fix.unix_ms <= track.seen_unix_ms && !clock_was_put_back(track, fix, now_unix_ms)) {
    ++output_.counts.stale;
    return;
  }
  track.seen_unix_ms = fix.unix_ms;
  if (std::abs(fix.unix_ms - track.matched_unix_ms) > kLongestLegMs || fix.unix_ms <= track.matched_unix_ms) {
    track = {.driver = track.driver, .seen_unix_ms = fix.unix_ms, .matched_unix_ms = fix.unix_ms};
  }
  // The scale drifts only as the car drives north or south, so once a minute will do.
  if (track.hypotheses.empty() || (fix.unix_ms ^ track.matched_unix_ms) >> 16 != 0) {
    track.metres_per_x = Frame::metres_per_x_at(fix.place);
  }

  track.receiver.hear(fix);
  const Sighting sighting = sight(track, fix);
  if (!search(track, fix, sighting)) return list(fix, std::nullopt);
  search_.finish(track.hypotheses);

  const Leg leg{.path = search_.best_path(),
                .elapsed_s = sighting.elapsed_s,
                .from_m_s = track.reported_m_s,
                .to_m_s = fix.speed_m_s,
                .speed_error_m_s = track.receiver.speed_error_m_s(),
                .error_m = sighting.error_m,
                .jitter_m = track.receiver.jitter_m(sighting.elapsed_s),
                .age_s = static_cast<float>(std::max<int64_t>(0, now_unix_ms - fix.unix_ms)) * 1e-3F,
                .driver = static_cast<DriverTag>(track.driver)};
  report(track, leg, use);
  note_speed(track, fix, leg, -sighting.frame.to_metres(track.place).dot(graph_[leg.path.to.piece].direction()));
  track.place = fix.place;
  track.velocity = velocity_of(fix, sighting);
  track.matched_unix_ms = fix.unix_ms;
  list(fix, leg.path.to);
}

bool Matcher::search(Track& track, const Fix& fix, const Sighting& sighting) {
  const Forecast fresh = Receiver::fresh(sighting.error_m);
  const float elapsed_s = sighting.elapsed_s;
  search_.start(sighting);
  if (track.hypotheses.empty()) {
    search_.look_around(fresh.noise_variance, 0);
    return search_.has_found();
  }

  const Forecast steady = with_travel(track.receiver.drift(elapsed_s), track, fix, elapsed_s);
  const float jump = jump_chance(track, fix, sighting, steady);
  search_.follow_roads(track.hypotheses, with_travel(track.receiver.drift(elapsed_s, jump), track, fix, elapsed_s), 0);
  track.receiver.learn(search_.has_found() ? search_.best_miss_cost() : search_.best_cost());
  const bool bias_matters = elapsed_s < kBiasMattersS;
  // The error has grown, or the reported speed is wrong.
  if (bias_matters && search_.best_cost() > kLooseCost) {
    const Forecast loose = Receiver::fresh(std::max(sighting.error_m, kLooseErrorM));
    search_.follow_roads(track.hypotheses, with_blind_travel(loose, track, elapsed_s), kLooseCost);
  }
  // One wild fix is a stray. When the next is wild too, the car is not where we thought, or has turned in the road.
  const bool is_wild = search_.best_cost() > kWildCost;
  if (!std::exchange(track.was_wild, is_wild) && is_wild) return false;
  const Vec bias = track.hypotheses[0].belief.bias;
  const bool is_far_off = bias.dot(bias) > square(kSuspectBias * sighting.error_m) && sighting.speed_m_s > kHeadingFrom;
  if (search_.best_cost() > kLooseCost || is_far_off) search_.look_around(fresh.noise_variance, kRestartCost);
  return search_.has_found();
}

// Complaints count even in a replay, as a driver's word counts once however often it is given.
void Matcher::report(Track& track, const Leg& leg, Use use) {
  std::vector<Passage>& passages = output_.observations.passages;
  const size_t before = passages.size();
  track.jam_sense.add(graph_[leg.path.to.piece], leg, output_.observations);
  track.meter.add(graph_, leg, track.jam_sense.has_driven(), passages);
  if (use == Use::kTracksOnly) passages.resize(before);
}

void Matcher::list(const Fix& fix, std::optional<Spot> spot) {
  ++(spot ? output_.counts.matched : output_.counts.unmatched);
  if (!lists_matches_) return;
  output_.matches.push_back({fix.driver, fix.unix_ms, spot ? std::optional{graph_.position_of(*spot)} : std::nullopt});
}

}  // namespace kestrel::traffic
