#include "traffic/match/hold_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

// A car moves up in a queue by rolling up to the first distance, plus some GPS errors if it reports no speed. Past that
// it has got away if it has run a light, or has brought its spell's pace below a queue's. Past the last it surely has.
constexpr float kRollM = 40;
constexpr float kRollErrors = 2;
constexpr float kQueuePace = 4;
constexpr float kGetawayM = 200;
// Under poor GPS, a run of ordinary stops looks like stop and go, so a queue must be slower.
constexpr float kSureQueuePace = 7;

// It has queued, and not just stopped, if its spell took this long and gained so many GPS errors.
constexpr float kQueuedS = 30;
constexpr float kQueuedErrors = 6;

// A car has driven once it has gone this far without slowing: by its speedometer, in GPS errors along the road, or in
// GPS errors where no road was followed.
constexpr float kDrivenM = 25;
constexpr float kDrivenErrors = 6;
constexpr float kSkippedErrors = 12;
// So has one that outruns the cars at a rank by so many GPS errors.
constexpr float kRankSpeed = 0.35F;
constexpr float kRankErrors = 4;
// Or one whose reported speed stays above this many of its errors for longer than they take to move up.
constexpr float kRollingErrors = 1.6F;
constexpr uint8_t kRollingS = 11;

// A faster car needs some way to halt.
constexpr float kDrivingSpeed = 1.5F;

// A car that has driven this far beside its road is in no car park.
constexpr uint8_t kMisplacedRoadM = 200;

// With more error, positions cannot tell a queue from driving.
constexpr float kBlindErrorM = 20;
// Such a car stands once it has stayed within so many errors for this long. It may have arrived for all but the last.
constexpr float kStayErrors = 3.5F;
constexpr float kStayS = 25;
constexpr float kStoodOfStayS = 10;
constexpr float kShortLegS = 10;
constexpr float kLongLegS = 8;

// Briefer spells are not reported, and those of cars that have not driven less often.
constexpr float kFirstReportS = 7;
constexpr float kReportEveryS = 3;
constexpr float kReportParkedEveryS = 15;

// A car that stays on one segment says this often how far it has come, as its trip may begin or end there.
constexpr float kPartialPassS = 10;

constexpr float kSettledS = 70;
constexpr float kSettledCreep = 0.1F;

// A creep shows in full only over this many slow legs, however long they are.
constexpr float kCreepLegs = 2;
constexpr float kCreepMemoryS = 30;
constexpr float kPlaceMemoryS = 60;
// In errors of the reported speed: its mean at a standstill, as it is never negative, and the most that one counts.
constexpr float kStandstillErrors = 0.4F;
constexpr float kMostSpeedErrors = 3;
// Doubt turns into certainty between these many errors: of the speeds that show a creep, and of the distance gained.
constexpr float kCreepFrom = 0.5F;
constexpr float kCreepTo = 3;
constexpr float kMovedFrom = 2;
constexpr float kMovedTo = 4;
// What braking and pulling away add to a single stop.
constexpr float kOneStopM = 6;

// Under poor GPS, the speeds reported at the ends of a short leg beat the positions, even where they disagree.
bool goes_by_speeds(const Leg& leg) {
  return leg.error_m >= HoldMeter::kCertainErrorM && leg.from_m_s >= 0 && leg.to_m_s >= 0 &&
         leg.elapsed_s <= kShortLegS;
}

bool is_blind(const Leg& leg) { return leg.to_m_s < 0 && leg.error_m > kBlindErrorM; }

float gain_m(const Leg& leg) {
  if (!goes_by_speeds(leg)) return leg.path.length_m;
  const float speed_m_s = (leg.from_m_s + leg.to_m_s) / 2;
  const float excess_m_s = kStandstillErrors * std::max(0.F, 1.4F * leg.speed_error_m_s - speed_m_s);
  return (speed_m_s - excess_m_s) * leg.elapsed_s;
}

}  // namespace

KESTREL_HOT_PATH void HoldMeter::add(const PieceGraph& graph, const Leg& leg, uint32_t driver, Observations& out) {
  spell_.shift = spell_.shift + leg.step;
  halted_on_the_spot_ = leg.is_repeat() && (halted_on_the_spot_ || leg.from_m_s > kDrivingSpeed || leg.from_m_s < 0);
  if (!spell_.is_on) note_stay(leg);
  if (!leg.path.is_known()) {
    // A new track, such as a new owner's, begins part of the way along a segment.
    const Piece piece = graph[leg.path.to.piece];
    entered_ = leg.to_m_s * kSlowPace > piece.free_flow_m_s() ? piece.segment : SegmentId{};
    entered_s_ = 0;
    saw_entry_ = false;
    has_driven_ |= leg.to_m_s < 0 && leg.step.length() > kSkippedErrors * leg.error_m;
    // So fast a car may not be followed at once. It has left any spell that an earlier track was in.
    const bool has_left =
        !leg.is_standstill(leg.to_m_s) && leg.step.length() > std::max(kGetawayM / 2, kSkippedErrors * leg.error_m);
    if (has_left && !has_got_away_ && !spell_.is_reported) get_away(leg, driver, out);
    float& clock_s = run_s_ > 0 || !spell_.is_on ? run_s_ : spell_.lasted_s;
    clock_s += leg.elapsed_s;
    return;
  }
  entered_s_ += leg.elapsed_s;
  if (leg.path.from.piece != leg.path.to.piece) list_passes(graph, leg, driver, out);
  note_side(leg);

  const Piece piece = graph[leg.path.to.piece];
  const bool has_speeds = leg.has_speedometer() || goes_by_speeds(leg);
  const float surely_m_s =
      std::max(leg.to_m_s - leg.speed_error_m_s, has_speeds ? 0 : (leg.path.length_m - leg.jitter_m) / leg.elapsed_s);
  if (surely_m_s * kSlowPace > piece.free_flow_m_s()) {
    add_fast(piece, leg, driver, out);
    if (entered_s_ > kPartialPassS) list_partial_pass(graph, leg, driver, out);
    return;
  }
  // Such a phone cannot tell a queue from ordinary driving, but it does show that a car is still where it was.
  if (is_blind(leg) && !stands_blindly(leg)) return;
  if (may_pull_away(leg)) return add_fast(piece, leg, driver, out);

  add_slow(leg);
  const float wait_s = !counts_as_traffic(leg) ? kReportParkedEveryS
                       : spell_.is_reported    ? kReportEveryS
                                               : kFirstReportS;
  if (spell_.lasted_s - spell_.reported_s < wait_s) return;
  Hold hold = report(leg);
  hold.segment = piece.segment;
  hold.to_head_m = graph.to_head_m(leg.path.to);
  hold.driver = driver;
  hold.is_repeat = leg.is_repeat() && (leg.to_m_s < 0 || halted_on_the_spot_ ||
                                       graph.map().segment(piece.segment).has(map::Segment::kSignal));
  out.held.emplace_back(hold);
}

void HoldMeter::list_passes(const PieceGraph& graph, const Leg& leg, uint32_t driver, Observations& out) {
  const float s_per_m = leg.elapsed_s / std::max(leg.path.length_m, 1.F);
  float left_m = leg.path.length_m + leg.path.from.along_m;
  const SegmentId first_segment = graph[leg.path.from.piece].segment;
  match::Turns::Reader turns{leg.path.turns};
  for (match::PieceId at = leg.path.from.piece; at != leg.path.to.piece || !turns.done();) {
    const Piece piece = graph[at];
    at = piece.next(turns.take(piece));
    left_m -= piece.length_m;
    if (!piece.ends_segment) continue;
    spell_.ran_light |= piece.signal && spell_.is_on;
    const float ago_s = std::clamp(left_m * s_per_m, 0.F, leg.elapsed_s);
    if (piece.segment == entered_) {
      const bool is_certain = saw_entry_ && leg.error_m < kCertainErrorM;
      const float side_m = static_cast<float>(left_cm_) / 100;
      const Pass pass{piece.segment,
                      driver,
                      entered_s_ - ago_s,
                      leg.age_s + ago_s,
                      is_certain,
                      piece.road_class <= map::RoadClass::kTrunk,
                      side_m,
                      leg.error_m,
                      piece.segment == first_segment};
      if (spell_.is_reported) {
        out.held.emplace_back(pass);
      } else if (s_per_m * piece.free_flow_m_s() < kSlowPace) {
        out.passes.push_back(pass);
      }
    }
    entered_ = graph[at].segment;
    entered_s_ = ago_s;
    saw_entry_ = true;
  }
}

void HoldMeter::list_partial_pass(const PieceGraph& graph, const Leg& leg, uint32_t driver, Observations& out) const {
  const bool is_due = std::floor(entered_s_ / kPartialPassS) * kPartialPassS > entered_s_ - leg.elapsed_s;
  if (!is_due || spell_.is_reported || leg.error_m >= kCertainErrorM || leg.is_off_road || run_m_ <= 0) return;
  const Piece piece = graph[leg.path.to.piece];
  const float seconds = std::min(entered_s_, run_s_);
  out.passes.push_back({.segment = piece.segment,
                        .driver = driver,
                        .seconds = seconds,
                        .age_s = leg.age_s,
                        .is_on_highway = piece.road_class <= map::RoadClass::kTrunk,
                        .partial_m = saw_entry_ ? run_m_ : run_m_ * seconds / run_s_,
                        .to_head_m = graph.to_head_m(leg.path.to)});
}

void HoldMeter::note_side(const Leg& leg) {
  const float share = leg.elapsed_s / std::max(entered_s_, leg.elapsed_s);
  // std::lerp would branch on the signs, which are random.
  const float left_cm = share * (100 * leg.left_m) + (1 - share) * static_cast<float>(left_cm_);
  left_cm_ = static_cast<int16_t>(std::clamp<float>(left_cm, INT16_MIN, INT16_MAX));
}

bool HoldMeter::stays(const Leg& leg) const { return spell_.shift.length() < kStayErrors * leg.error_m; }

// Outside a spell, its first fields tell how long a blind phone has kept to one place.
void HoldMeter::note_stay(const Leg& leg) {
  if (is_blind(leg) && stays(leg)) {
    spell_.lasted_s += leg.elapsed_s;
  } else {
    spell_.lasted_s = 0;
    spell_.shift = {};
  }
}

// Begins a spell if so.
bool HoldMeter::stands_blindly(const Leg& leg) {
  if (!stays(leg)) return false;
  if (spell_.is_on) return true;
  if (spell_.lasted_s < kStayS) return false;
  spell_.is_on = true;
  spell_.lasted_s = kStoodOfStayS;
  run_s_ = run_m_ = 0;
  return true;
}

// With no speed at its end, a long leg in which a standing car sets off looks like a creep. The next leg tells.
bool HoldMeter::may_pull_away(const Leg& leg) const {
  const bool has_stood = spell_.is_reported && run_s_ == 0 && spell_.gained_m < kOneStopM + kMovedFrom * leg.error_m;
  return leg.to_m_s < 0 && leg.elapsed_s >= kLongLegS && has_stood && leg.path.length_m > leg.jitter_m;
}

bool HoldMeter::counts_as_traffic(const Leg& leg) const {
  return has_driven_ || spell_.rolled_s == kRollingS ||
         spell_.gained_m > kRankSpeed * spell_.lasted_s + kRankErrors * leg.error_m;
}

void HoldMeter::add_slow(const Leg& leg) {
  if (spell_.rolled_s < kRollingS) {
    const bool rolls =
        leg.has_speedometer() && std::min(leg.from_m_s, leg.to_m_s) > kRollingErrors * leg.speed_error_m_s;
    spell_.rolled_s =
        rolls ? static_cast<uint8_t>(std::min<float>(spell_.rolled_s + leg.elapsed_s + 0.5F, kRollingS)) : 0;
  }
  // A car may be slow when it is first heard.
  if (run_s_ == 0) spell_.is_on = true;
  // The leg in which a car slows is no part of a new spell, though without speeds half of its time is.
  const bool was_slow = spell_.is_on && run_s_ == 0;
  if (spell_.is_on) {
    spell_.lasted_s += leg.elapsed_s + run_s_;
    spell_.gained_m += gain_m(leg) + run_m_;
  } else if (!leg.has_speedometer()) {
    spell_.lasted_s = leg.elapsed_s / 2;
  }
  spell_.is_on = true;
  spell_.ran_light = false;
  run_s_ = run_m_ = 0;
  if (!was_slow) return;

  const float long_kept = kPlaceMemoryS / (kPlaceMemoryS + leg.elapsed_s);
  spell_.slow_s = spell_.slow_s * long_kept + leg.elapsed_s;
  spell_.slow_m = spell_.slow_m * long_kept + leg.path.length_m;
  if (leg.to_m_s < 0) return;
  const float kept = kCreepMemoryS / (kCreepMemoryS + leg.elapsed_s);
  // Fixes in quick succession share their errors.
  const float share = ramp(leg.elapsed_s, 0, 4);
  const float errors = std::min(leg.to_m_s / leg.speed_error_m_s, kMostSpeedErrors) - kStandstillErrors;
  spell_.creep = spell_.creep * kept + errors * share;
  spell_.samples = spell_.samples * kept + share;
}

void HoldMeter::add_fast(const Piece& piece, const Leg& leg, uint32_t driver, Observations& out) {
  spell_.is_settled = false;
  const float off_road_m = static_cast<float>(off_road_m_) + (leg.is_off_road ? gain_m(leg) : -gain_m(leg));
  off_road_m_ = static_cast<uint8_t>(std::clamp<float>(off_road_m, 0, UINT8_MAX));
  if (spell_.is_reported && run_s_ == 0) out.held.emplace_back(Getaway{driver, leg.age_s, false});
  run_s_ += leg.elapsed_s;
  run_m_ += gain_m(leg);
  has_driven_ |= run_m_ > (leg.has_speedometer() ? kDrivenM + leg.error_m : kDrivenErrors * leg.error_m);
  // An earlier track, such as another owner's, may have left this driver in a spell.
  if (!has_got_away_ && !spell_.is_reported && run_m_ > kGetawayM / 2) get_away(leg, driver, out);
  if (!spell_.is_on) return;
  const float queue_pace = leg.error_m < kCertainErrorM ? kQueuePace : kSureQueuePace;
  const bool has_made_up = (spell_.gained_m + run_m_) * queue_pace > (spell_.lasted_s + run_s_) * piece.free_flow_m_s();
  const bool is_clear = run_m_ > kRollM + (leg.has_speedometer() ? 0 : kRollErrors * leg.error_m);
  if (run_m_ < kGetawayM && !(is_clear && (has_made_up || spell_.ran_light))) return;
  if (spell_.is_reported) get_away(leg, driver, out);
  // A car that has queued on this segment is no proof that others get through it.
  const bool has_queued = spell_.lasted_s > kQueuedS && spell_.gained_m > kQueuedErrors * leg.error_m;
  if (has_queued && entered_s_ > run_s_) entered_ = {};
  spell_ = {};
}

void HoldMeter::get_away(const Leg& leg, uint32_t driver, Observations& out) {
  out.held.emplace_back(Getaway{driver, leg.age_s});
  has_got_away_ = true;
}

Hold HoldMeter::report(const Leg& leg) {
  const float by_speeds = square(ramp(spell_.creep / std::sqrt(spell_.samples + 2), kCreepFrom, kCreepTo));
  const float by_places =
      spell_.samples > 0 || is_blind(leg) ? 0 : ramp((spell_.slow_m - kOneStopM) / leg.error_m, kMovedFrom, kMovedTo);
  // Errors add up in the gain of a car that stands for long, but not in the straight line.
  const float progress_m = goes_by_speeds(leg) ? spell_.gained_m : std::min(spell_.gained_m, spell_.shift.length());
  const float moved_up = is_blind(leg) ? 0 : ramp((progress_m - kOneStopM) / leg.error_m, kMovedFrom, kMovedTo);
  const float creeping = std::max(by_speeds, by_places) * ramp(spell_.slow_s, 0, kCreepLegs * leg.elapsed_s);
  spell_.is_crawling = creeping > 0.5F;
  spell_.is_settled = spell_.lasted_s > kSettledS && moved_up == 0 && creeping < kSettledCreep;
  const bool has_moved = spell_.gained_m - spell_.placed_m > leg.error_m;
  if (has_moved) spell_.placed_m = spell_.gained_m;
  return {.seconds = spell_.lasted_s - std::exchange(spell_.reported_s, spell_.lasted_s),
          .gained_m = spell_.gained_m - std::exchange(spell_.reported_m, spell_.gained_m),
          .lasted_s = spell_.lasted_s,
          .age_s = leg.age_s,
          .late_s = leg.late_s,
          .creeping = creeping,
          .moved_up = moved_up,
          .error_m = leg.error_m,
          .drove_in = counts_as_traffic(leg),
          .has_moved = has_moved,
          .is_first = !std::exchange(spell_.is_reported, true),
          .is_blind = is_blind(leg),
          .is_off_road = leg.is_off_road,
          .drove_off_road = off_road_m_ >= kMisplacedRoadM,
          .left_m = leg.left_m};
}

}  // namespace kestrel::traffic
