// How each part of a track is put into a TrackSummary, and taken up again by the region's next owner.
#include "traffic/match/matcher.h"

namespace kestrel::traffic {
namespace {

constexpr float kErrorSteps = 8;
constexpr float kCreepSteps = 4;
constexpr float kSpeedSteps = 10;
// A smaller loss cannot bring the floor's 90 s much nearer.
constexpr float kSummarizedLossS = 10;

}  // namespace

void HoldMeter::summarize(TrackSummary& out) const {
  if (halted_on_the_spot_) out.device.flags |= DeviceSummary::kHaltedOnTheSpot;
  // The sums of a car that has been parked all along change no verdict.
  if (!spell_.is_on || (!has_driven_ && spell_.is_settled)) return;
  out.device.flags |= DeviceSummary::kIsSlowed;
  using enum SlowingSummary::Flag;
  SlowingSummary& slowing = out.slowing;
  slowing.flags = static_cast<int16_t>(kIsOn | spell_.is_reported * kIsReported | spell_.ran_light * kRanLight |
                                       spell_.is_crawling * kIsCrawling | spell_.is_settled * kIsSettled);
  slowing.lasted_s = summarized(spell_.lasted_s);
  slowing.gained_m = summarized(spell_.gained_m);
  slowing.east_m = summarized(spell_.shift.x);
  slowing.north_m = summarized(spell_.shift.y);
  slowing.unreported_s = summarized(spell_.lasted_s - spell_.reported_s);
  slowing.unreported_m = summarized(spell_.gained_m - spell_.reported_m);
  slowing.unplaced_m = summarized(spell_.gained_m - spell_.placed_m);
  slowing.creep_quarters = summarized(spell_.creep * kCreepSteps);
  slowing.sample_quarters = summarized(spell_.samples * kCreepSteps);
  slowing.slow_s = summarized(spell_.slow_s);
  slowing.slow_m = summarized(spell_.slow_m);
  slowing.rolled_s = spell_.rolled_s;
  slowing.run_s = summarized(run_s_);
  slowing.run_m = summarized(run_m_);
}

void HoldMeter::take_up(const TrackSummary& summary) {
  halted_on_the_spot_ = summary.device.has(DeviceSummary::kHaltedOnTheSpot);
  using enum SlowingSummary::Flag;
  const SlowingSummary& slowing = summary.slowing;
  spell_ = {};
  // A meter that has seen no run takes a slow car to have been slow all along.
  run_s_ = std::max(run_s_, 1.F);
  if (!slowing.has(kIsOn)) return;
  const auto real = [](int whole) { return static_cast<float>(whole); };
  spell_ = {.lasted_s = real(slowing.lasted_s),
            .gained_m = real(slowing.gained_m),
            .shift = {real(slowing.east_m), real(slowing.north_m)},
            .reported_s = real(slowing.lasted_s - slowing.unreported_s),
            .reported_m = real(slowing.gained_m - slowing.unreported_m),
            .placed_m = real(slowing.gained_m - slowing.unplaced_m),
            .creep = real(slowing.creep_quarters) / kCreepSteps,
            .samples = real(slowing.sample_quarters) / kCreepSteps,
            .slow_s = real(slowing.slow_s),
            .slow_m = real(slowing.slow_m),
            .rolled_s = static_cast<uint8_t>(slowing.rolled_s),
            .ran_light = slowing.has(kRanLight),
            .is_reported = slowing.has(kIsReported),
            .is_on = true,
            .is_crawling = slowing.has(kIsCrawling),
            .is_settled = slowing.has(kIsSettled)};
  run_s_ = real(slowing.run_s);
  run_m_ = real(slowing.run_m);
}

void LossMeter::summarize(TrackSummary& out) const {
  if (!has_driven_up_) return;
  out.device.flags |= DeviceSummary::kHasDrivenUp;
  if (!out.device.has(DeviceSummary::kIsSlowed) && lost_s() < kSummarizedLossS) return;
  out.device.flags |= DeviceSummary::kIsSlowed;
  std::ranges::transform(lost_, out.slowing.lost_s.begin(),
                         [](uint16_t steps) { return summarized(static_cast<float>(steps) / kStepsPerS); });
  out.slowing.into_m = summarized(static_cast<float>(into_cm_) / 100);
}

void LossMeter::take_up(const TrackSummary& summary) {
  if (!summary.device.has(DeviceSummary::kHasDrivenUp)) return;
  *this = {};
  has_driven_up_ = true;
  stretches_ = static_cast<uint8_t>(lost_.size());
  std::ranges::transform(summary.slowing.lost_s, lost_.begin(), [](int16_t seconds) {
    return static_cast<uint16_t>(std::clamp<float>(static_cast<float>(seconds) * kStepsPerS, 0, UINT16_MAX));
  });
  into_cm_ = summarized(static_cast<float>(summary.slowing.into_m) * 100);
}

TrackSummary Track::summary() const {
  const match::Trust trust = trace.trust();
  TrackSummary out{
      {summarized(trust.error_scale * kErrorSteps), trust.speed_doubt, trust.heading_doubt, trust.old_for_s}};
  if (is_heard_standing) out.device.flags |= DeviceSummary::kIsHeardStanding;
  const float m_s = trace.motion().reported_m_s();
  holds.summarize(out);
  losses.summarize(out);
  if (out.device.has(DeviceSummary::kIsSlowed)) out.slowing.speed_tenths = summarized(m_s * kSpeedSteps);
  return out;
}

void Track::take_up(const DeviceSummary& device) {
  trace.set_trust({static_cast<float>(device.error_eighths) / kErrorSteps, static_cast<uint8_t>(device.speed_doubt),
                   static_cast<uint8_t>(device.heading_doubt), static_cast<uint8_t>(device.old_for_s)});
  is_heard_standing = device.has(DeviceSummary::kIsHeardStanding);
}

void Track::take_up_meters(const TrackSummary& summary) {
  holds.take_up(summary);
  losses.take_up(summary);
}

// No path is known between two owners' fixes. So the car is taken to have come along its present road, at the mean of
// the speeds that the two give, or else at that of its spell.
void Matcher::report_unseen_leg(Track& track, const SlowingSummary& slowing, float unseen_s, Leg leg) {
  const Piece piece = graph_[leg.path.to.piece];
  const bool is_in_spell = slowing.has(SlowingSummary::kIsOn);
  const float usual_m_s = std::max(leg.to_m_s, piece.free_flow_m_s() / 2);
  leg.from_m_s = is_in_spell ? static_cast<float>(slowing.speed_tenths) / kSpeedSteps : usual_m_s;
  const auto moving = [&](float m_s) { return leg.is_standstill(m_s) ? 0 : m_s; };
  float m_s = (moving(leg.from_m_s) + moving(leg.to_m_s)) / 2;
  if (std::min(leg.from_m_s, leg.to_m_s) < 0) {
    if (!is_in_spell || slowing.run_s != 0) return;
    m_s = static_cast<float>(std::max<int>(slowing.slow_m, 0)) / static_cast<float>(std::max<int>(slowing.slow_s, 1));
  }
  leg.path = {.from = leg.path.to, .to = leg.path.to, .length_m = m_s * unseen_s};
  // The fix may just as well repeat the place before it.
  leg.step = piece.direction() * (leg.to_m_s == 0 ? 0 : leg.path.length_m);
  leg.elapsed_s = unseen_s;
  leg.jitter_m = track.trace.receiver().jitter_m(unseen_s);
  report_slowing(track, leg, output_.observations);
}

}  // namespace kestrel::traffic
