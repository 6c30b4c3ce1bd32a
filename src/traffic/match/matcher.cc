#include "traffic/match/matcher.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

// After a longer gap the path is anyone's guess.
constexpr int64_t kLongestLegMs = 75'000;
// A clock this far ahead is wrong, and may be put right at any time.
constexpr int64_t kClockAheadMs = 5'000;

constexpr float kDefaultErrorM = 8;
constexpr float kLeastErrorM = 3;
constexpr float kAccuracyToError = 0.9F;
// The share of GPS variance that is new in every fix, and how long the rest takes to change.
constexpr float kNoiseShare = 0.08F;
constexpr float kBiasMemoryS = 30;
constexpr float kHeadingWeight = 12;
constexpr float kSurprise = 7;
constexpr float kLooseCost = 5;
constexpr float kRestartCost = 9;
constexpr float kJumpCost = 8;
constexpr float kFarBias = 2.5F;
constexpr float kLearnRate = 0.1F;
constexpr float kUsualCost = 1.0F;
constexpr float kTravelA = 0.3F;
constexpr float kTravelB = 0.12F;
constexpr float kTravelC = 0.25F;
constexpr float kBlindA = 0.7F;
constexpr float kBlindMax = 5;
constexpr float kAgreeWithin = 7;

Vec heading_vector(float degrees) {
  static const auto table = [] {
    std::array<Vec, 360> vectors;
    for (size_t i = 0; i < vectors.size(); ++i) {
      const double radians = static_cast<double>(i) * kRadiansPerDegree;
      vectors[i] = {static_cast<float>(std::sin(radians)), static_cast<float>(std::cos(radians))};
    }
    return vectors;
  }();
  return table[static_cast<size_t>(std::min(degrees, 360.F) + 0.5F) % table.size()];
}

Sighting sight(const Track& track, const Fix& fix) {
  const float claimed_m = fix.accuracy_m >= 0 ? fix.accuracy_m * kAccuracyToError : kDefaultErrorM;
  Sighting sighting{.frame = {fix.place, track.metres_per_x},
                    .speed_m_s = fix.speed_m_s,
                    .error_m = std::clamp(claimed_m * track.error_scale, kLeastErrorM, 100.F),
                    .elapsed_s = static_cast<float>(fix.unix_ms - track.moments[0].unix_ms) * 1e-3F};
  if (fix.heading >= 0) {
    // A receiver takes its heading from its motion, so a slow car's means little.
    const float speed_m_s = fix.speed_m_s >= 0 ? fix.speed_m_s : track.speed_m_s;
    sighting.heading = heading_vector(fix.heading);
    sighting.heading_weight = kHeadingWeight * std::clamp((speed_m_s - 0.5F) * 0.25F, 0.F, 1.F);
  }
  return sighting;
}

float bias_kept_after(float elapsed_s) {
  return 1 / (1 + elapsed_s / kBiasMemoryS * (1 + elapsed_s / (2 * kBiasMemoryS)));
}

Forecast forecast_gps(float error_m, float previous_error_m, float bias_kept) {
  const float variance = square(error_m) * (1 - kNoiseShare);
  const float remaining = square(bias_kept * std::min(error_m, previous_error_m)) * (1 - kNoiseShare);
  return {
      .bias_kept = bias_kept, .bias_variance = variance - remaining, .noise_variance = square(error_m) * kNoiseShare};
}

// From the recent speed alone.
void forecast_blind_travel(const Track& track, float elapsed_s, Forecast& forecast) {
  forecast.travel_m = track.speed_m_s * elapsed_s;
  forecast.travel_variance =
      square(elapsed_s * (std::min(1.5F + kBlindA * elapsed_s, kBlindMax) + 0.15F * track.speed_m_s));
}

Forecast usual_forecast(const Track& track, const Sighting& sighting) {
  const float elapsed_s = sighting.elapsed_s;
  Forecast forecast = forecast_gps(sighting.error_m, track.error_m, bias_kept_after(elapsed_s));
  const float before_m_s = track.moments[0].speed_m_s;
  if (before_m_s < 0 || sighting.speed_m_s < 0) {
    forecast_blind_travel(track, elapsed_s, forecast);
    return forecast;
  }
  const float mean_m_s = (before_m_s + sighting.speed_m_s) / 2;
  const float doubt_m_s = kTravelA + kTravelB * elapsed_s + kTravelC * std::abs(before_m_s - sighting.speed_m_s);
  forecast.travel_m = mean_m_s * elapsed_s;
  forecast.travel_variance = square(doubt_m_s * elapsed_s);
  return forecast;
}

// For when the GPS error has changed at a stroke, or the reported speed is wrong.
Forecast loose_forecast(const Track& track, const Sighting& sighting) {
  Forecast forecast = forecast_gps(std::max(2 * sighting.error_m, 15.F), 0, 0);
  forecast_blind_travel(track, sighting.elapsed_s, forecast);
  return forecast;
}

}  // namespace

void Matcher::follow(Track& track, const Fix& fix, Use use) {
  ++output_.counts.fixes;
  if (!is_next(track, fix)) {
    ++output_.counts.stale;
    return;
  }
  track.seen_unix_ms = fix.unix_ms;
  if (fix.unix_ms - track.moments[0].unix_ms > kLongestLegMs) forget_place(track);
  // The scale drifts only as the car drives north or south.
  if (track.hypotheses.empty() || round_ % 16 == 0) track.metres_per_x = Frame::metres_per_x_at(fix.place);

  const Sighting sighting = sight(track, fix);
  if (!search(track, sighting)) return leave_unmatched(fix);
  const std::span<const Hypothesis> survivors = search_.finish();
  track.hypotheses.assign(survivors.begin(), survivors.end());
  track.error_m = sighting.error_m;
  if (fix.speed_m_s >= 0) {
    track.speed_m_s = fix.speed_m_s;
  } else if (search_.best_travel_m() >= 0) {
    track.speed_m_s += (search_.best_travel_m() - track.speed_m_s * sighting.elapsed_s) / (sighting.elapsed_s + 2);
  }
  std::shift_right(track.moments.begin(), track.moments.end(), 1);
  track.moments[0] = {fix.unix_ms, fix.speed_m_s, round_, use};
  ++track.undecided;
  while (track.undecided == kMaxUndecided || (track.undecided > 0 && all_agree(track))) decide_oldest(track);
}

// Whether the fix continues the track. One that a later fix has overtaken adds nothing: the path past it is known.
bool Matcher::is_next(Track& track, const Fix& fix) {
  if (fix.unix_ms > track.seen_unix_ms) return true;
  const bool clock_was_put_back =
      track.seen_unix_ms > now_unix_ms_ + kClockAheadMs && fix.unix_ms < track.seen_unix_ms - kLongestLegMs;
  if (clock_was_put_back) forget_place(track);
  return clock_was_put_back;
}

void Matcher::forget_place(Track& track) {
  while (track.undecided > 0) decide_oldest(track);
  track.hypotheses.clear();
  track.meter = {};
}

bool Matcher::search(Track& track, const Sighting& sighting) {
  search_.start(sighting, track.hypotheses);
  if (track.hypotheses.empty()) {
    search_.look_around(forecast_gps(sighting.error_m, 0, 0), 0);
    return std::isfinite(search_.best_cost());
  }

  const Forecast usual = usual_forecast(track, sighting);
  search_.follow_roads(usual, 0);
  const float cost = search_.best_cost();
  const float bias_m = track.hypotheses[0].belief.bias.length();
  if (cost > kSurprise) search_.follow_roads(loose_forecast(track, sighting), kLooseCost);
  if (cost > kSurprise || bias_m > kFarBias * sighting.error_m) search_.look_around(usual, kRestartCost);

  const float surprise = std::min(cost, 4 * kUsualCost) / kUsualCost;
  track.error_scale = std::clamp(track.error_scale * (1 + kLearnRate * (surprise - 1) / 2), 0.5F, 6.F);

  // One wild fix is a jump. When the next is wild too, it was the track that was wrong.
  const bool is_wild = search_.best_travel_m() < 0 && cost > kSurprise + kJumpCost;
  track.jumps = is_wild && track.jumps < 100 ? track.jumps + 1 : 0;
  return std::isfinite(search_.best_cost()) && track.jumps != 1;
}

bool Matcher::all_agree(const Track& track) const {
  const size_t oldest = track.undecided - 1;
  const PieceId piece = track.hypotheses[0].steps[oldest].spot.piece;
  return std::ranges::all_of(track.hypotheses, [&](const Hypothesis& rival) {
    return rival.cost > kAgreeWithin || rival.steps[oldest].spot.piece == piece;
  });
}

void Matcher::decide_oldest(Track& track) {
  const size_t index = --track.undecided;
  const auto& steps = track.hypotheses[0].steps;
  const Track::Moment& moment = track.moments[index];
  const Track::Moment& before = track.moments[index + 1];
  ++output_.counts.matched;
  if (lists_matches_) output_.matches.push_back({track.driver, moment.unix_ms, graph_.position_of(steps[index].spot)});

  const float elapsed_s = static_cast<float>(moment.unix_ms - before.unix_ms) * 1e-3F;
  const float changed = 2 * (1 - (1 - kNoiseShare) * bias_kept_after(std::abs(elapsed_s)));
  const Leg leg{.from = steps[index + 1].spot,
                .to = steps[index],
                .elapsed_s = elapsed_s,
                .from_speed_m_s = before.speed_m_s,
                .to_speed_m_s = moment.speed_m_s,
                .jitter_m = track.error_m * std::sqrt(changed),
                .age_s = static_cast<float>(std::max<int64_t>(0, now_unix_ms_ - moment.unix_ms)) * 1e-3F,
                .driver = static_cast<DriverTag>(track.driver)};
  // Complaints count even in a replay: no estimate holds them, and a driver's word counts once however often given.
  const size_t passages = output_.observations.passages.size();
  track.meter.add(graph_, leg, output_.observations);
  if (moment.use == Use::kTracksOnly) output_.observations.passages.resize(passages);
}

void Matcher::leave_unmatched(const Fix& fix) {
  ++output_.counts.unmatched;
  if (lists_matches_) output_.matches.push_back({fix.driver, fix.unix_ms, std::nullopt});
}

}  // namespace kestrel::traffic
