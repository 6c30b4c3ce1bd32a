// How each part of a track is put into a TrackSummary, and taken up again by the region's next owner.
#include "base/hot_path.h"
#include "map/placing/snap.h"
#include "traffic/match/matcher.h"

namespace kestrel::traffic {
namespace {

constexpr float kErrorSteps = 8;
constexpr float kCreepSteps = 4;
constexpr float kSpeedSteps = 10;
// A smaller loss cannot bring the floor's 90 s much nearer.
constexpr float kSummarizedLossS = 10;
// Over a longer time between two owners' fixes, the way that a car faced does not tell which road it came along.
constexpr float kLongestUnseenPassS = 10;
// No car has driven a whole segment so many times faster than it leaves it.
constexpr float kFastestPassRatio = 2;

// The segment that leads onto this one for a car that was facing that way. It is not valid unless there is just one.
SegmentId segment_before(const map::Map& map, SegmentId segment, match::Vec faced) {
  constexpr float kAlongCosine = 0.7F;
  const JunctionId junction = map.segment(segment).tail;
  std::array<map::NearRoad, 8> nearest;
  SegmentId found;
  for (const map::NearRoad& road : map::roads_near(map, map.junction(junction), 1, nearest)) {
    const float cosine = faced.dot({road.east, road.north});
    const SegmentId id = cosine > 0 ? road.forward : road.backward;
    if (std::abs(cosine) < kAlongCosine || !id.valid() || map.segment(id).head != junction) continue;
    if (std::exchange(found, id).valid()) return {};
  }
  return found;
}

}  // namespace

void HoldMeter::summarize(TrackSummary& out) const {
  if (halted_on_the_spot_) out.device.flags |= DeviceSummary::kHaltedOnTheSpot;
  if (entered_.valid()) {
    out.device.flags |= DeviceSummary::kIsPassing | saw_entry_ * DeviceSummary::kSawEntry;
    out.device.entered_s = summarized(entered_s_);
  }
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

void HoldMeter::take_up_pass(SegmentId segment, float entered_s, bool saw_entry) {
  entered_ = segment;
  entered_s_ = entered_s;
  saw_entry_ = saw_entry;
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

KESTREL_HOT_PATH void Track::summarize(TrackSummary& out) const {
  const match::Trust trust = trace.trust();
  out.device = {summarized(trust.error_scale * kErrorSteps), trust.speed_doubt, trust.heading_doubt, trust.old_for_s};
  if (is_heard_standing) out.device.flags |= DeviceSummary::kIsHeardStanding;
  out.device.speed_m_s = summarized(trace.motion().speed_m_s());
  const float m_s = trace.motion().reported_m_s();
  holds.summarize(out);
  losses.summarize(out);
  if (out.device.has(DeviceSummary::kIsSlowed)) out.slowing.speed_tenths = summarized(m_s * kSpeedSteps);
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

// Passers are what disproves a jam. An owner that took up the slow cars alone would lack some 17 s of them, and would
// invent jams for minutes. So a car is on the segment where it was, unless its speed has taken it past a junction.
void Matcher::report_unseen_passes(Track& track, const TrackSummary& summary, match::Vec faced, float unseen_s,
                                   const Leg& leg) {
  const map::Map& map = graph_.map();
  const auto length_m = [&](SegmentId id) { return static_cast<float>(map.segment(id).length_cm) / 100; };
  const DeviceSummary& device = summary.device;
  const Piece piece = graph_[leg.path.to.piece];
  const auto before_m_s = static_cast<float>(device.speed_m_s);
  const float m_s = leg.to_m_s < 0 ? before_m_s : (before_m_s + leg.to_m_s) / 2;
  const float along_m = std::max(length_m(piece.segment) - graph_.to_head_m(leg.path.to), 0.F);
  const float passing_s = static_cast<float>(device.entered_s) + unseen_s;
  const bool was_passing = device.has(DeviceSummary::kIsPassing);
  const bool saw_entry = device.has(DeviceSummary::kSawEntry);
  if (m_s * HoldMeter::kSlowPace <= piece.free_flow_m_s() || along_m >= m_s * unseen_s) {
    if (was_passing) track.holds.take_up_pass(piece.segment, passing_s, saw_entry);
    return;
  }
  const float entered_s = along_m / m_s;
  track.holds.take_up_pass(piece.segment, entered_s, true);
  // A car that comes out of a queue has got past nobody.
  if (!was_passing || summary.slowing.has(SlowingSummary::kIsReported) || unseen_s > kLongestUnseenPassS) return;
  const SegmentId before = segment_before(map, piece.segment, faced);
  if (!before.valid()) return;
  const bool was_on_it = length_m(before) + along_m > m_s * unseen_s;
  const float took_s = was_on_it ? passing_s - entered_s : length_m(before) / m_s;
  // Then its last junction was this one, and it may have come from any side.
  if (took_s * kFastestPassRatio * m_s < length_m(before)) return;
  output_.observations.passes.push_back({.segment = before,
                                         .driver = static_cast<uint32_t>(track.driver),
                                         .seconds = took_s,
                                         .age_s = leg.age_s + entered_s,
                                         .is_certain = saw_entry && leg.error_m < HoldMeter::kCertainErrorM,
                                         .is_on_highway = map.segment(before).road_class <= map::RoadClass::kTrunk,
                                         .error_m = leg.error_m});
}

}  // namespace kestrel::traffic
