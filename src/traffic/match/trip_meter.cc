#include "traffic/match/trip_meter.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

// A passage is reported in parts of this length, so that a long segment does not wait for its end.
constexpr float kReportTripEveryS = 20;
constexpr float kBriefStopS = 5;
constexpr float kUnderWayJitters = 10;
// The doubt in a speed, in m/s, at which a passage counts half.
constexpr float kTrustedDoubt = 1.5F;
// A long passage is surer than its legs. Its own speed is not used for that, as slow cars would then count for more.
constexpr float kUsualSpeed = 15;
// With more error, a car may be in the next street.
constexpr float kCertainTripErrorM = 16;
// Slower than this, beyond what GPS error explains, is standing. But error does not keep a car at the second.
constexpr float kStandingSpeed = 0.4F;
constexpr float kRollingSpeed = 3;
// A car that has got this far ahead of such a speed is in traffic, however slow.
constexpr float kLongestRankM = 150;
constexpr float kTripRankSpeed = 1.7F;
// Two guesses of a fix's place are of one way if they are within so many GPS errors, and do not face each other.
constexpr float kMostSkippedErrors = 2;
constexpr float kTurnsRoundCosine = -0.9F;

// How a leg's time divides. A piece's moving time is `s_per_m` for each metre plus `pace` times its free-flow time.
// Distances and times are signed: GPS error takes back on one leg what it added on another.
struct Split {
  float s_per_m = 0;
  float pace = 0;
  float stood_s = 0;
  SegmentId stood_on;
};

bool may_stand(const Leg& leg) {
  const bool rolls_on = leg.lately_m_s > kRollingSpeed && leg.path.length_m > kRollingSpeed * leg.elapsed_s;
  return !rolls_on && leg.path.length_m < leg.jitter_m + kStandingSpeed * leg.elapsed_s;
}

Split split_time(const PieceGraph& graph, const Leg& leg, float cruise_m_s) {
  Split split;
  float free_flow_s = 0;
  walk(graph, leg.path, [&](const Piece& piece, float part_m, float) {
    free_flow_s += part_m / piece.free_flow_m_s();
    if (piece.signal && !split.stood_on.valid()) split.stood_on = piece.segment;
  });
  if (!split.stood_on.valid())
    split.stood_on = graph[(leg.is_standstill(leg.to_m_s) ? leg.path.to : leg.path.from).piece].segment;

  const bool saw_a_stop = leg.is_standstill(leg.from_m_s) || leg.is_standstill(leg.to_m_s);
  if ((leg.has_speedometer() || saw_a_stop) && cruise_m_s > 0) {
    split.s_per_m = 1 / cruise_m_s;
    split.stood_s = leg.elapsed_s - leg.path.length_m * split.s_per_m;
  } else if (may_stand(leg) || free_flow_s <= 0) {
    split.pace = 1;
    split.stood_s = leg.elapsed_s - free_flow_s;
  } else {
    split.pace = leg.elapsed_s / free_flow_s;
  }
  return split;
}

// Nothing tells for how long a device had been repeating the first place that is heard of it.
bool may_begin_at_old_place(const PieceGraph& graph, const Leg& leg) {
  return leg.is_first && !leg.has_speedometer() &&
         leg.path.length_m > graph[leg.path.to.piece].free_flow_m_s() * leg.elapsed_s;
}

// A fix at a junction may end one leg just before it, and begin the next just beyond. Gives such a leg from where the
// last ended, so that the car is seen to cross.
std::optional<Leg> joined_to_last(const PieceGraph& graph, Leg leg) {
  if (!leg.last_end.piece.valid() || may_stand(leg)) return std::nullopt;
  match::Path& path = leg.path;
  const Piece last = graph[leg.last_end.piece];
  const uint32_t turn = path.from.piece.value - last.first_next.value;
  const float skipped_m = last.length_m - leg.last_end.along_m + path.from.along_m;
  if (turn >= last.next_count || skipped_m > std::min(kMostSkippedErrors * leg.error_m, path.length_m) ||
      last.direction().dot(graph[path.from.piece].direction()) < kTurnsRoundCosine) {
    return std::nullopt;
  }
  match::Turns::Reader later{path.turns};
  match::Turns turns = match::Turns{}.then(last, turn);
  for (Piece piece = graph[path.from.piece]; !later.done();) {
    if (turns.is_full()) return std::nullopt;
    const uint32_t choice = later.take(piece);
    turns = turns.then(piece, choice);
    piece = graph[piece.next(choice)];
  }
  path = {leg.last_end, path.to, turns, path.length_m + skipped_m};
  return leg;
}

}  // namespace

KESTREL_HOT_PATH void TripMeter::add(const PieceGraph& graph, const Leg& leg, const HoldMeter& sense,
                                     std::vector<Passage>& out) {
  // With no speedometer, a slow car may never be sure to have driven. A parked one soon falls below this.
  const bool may_drive = sense.has_driven() || (leg.to_m_s < 0 && leg.lately_m_s > kRollingSpeed / 2);
  if (!may_drive && crawled_m_ < kLongestRankM)
    crawled_m_ =
        leg.path.is_known() ? std::max(crawled_m_ + leg.path.length_m - kTripRankSpeed * leg.elapsed_s, 0.F) : 0;
  if (!leg.path.is_known() || !(may_drive || crawled_m_ >= kLongestRankM) || may_begin_at_old_place(graph, leg)) {
    current_ = previous_ = {};
    cruise_m_s_ = 0;
    return;
  }
  if (current_.is_crawler && may_drive) *this = {};
  const size_t reported = out.size();
  if (leg.to_m_s > 0 && !leg.is_standstill(leg.to_m_s)) {
    const bool moved_before = leg.from_m_s > 0 && !leg.is_standstill(leg.from_m_s);
    cruise_m_s_ = moved_before ? (leg.from_m_s + leg.to_m_s) / 2 : leg.to_m_s;
  }
  const bool goes_on = graph[leg.path.from.piece].segment == current_.segment;
  goes_on ? share_out(graph, leg, out) : share_out(graph, resume(graph, leg), out);
  current_.was_held_up |= sense.is_held_up() && leg.error_m < kCertainTripErrorM;
  // Where a jam begins matters more than on which side of a junction a wait falls.
  if (is_clear_of_junction(leg) || sense.is_held_up()) flush(previous_, leg, out);
  const bool is_under_way = current_.stood_s < kBriefStopS && current_.driven_m > kUnderWayJitters * leg.jitter_m;
  if (current_.moving_s > kReportTripEveryS && is_under_way) {
    const SegmentId segment = current_.segment;
    flush(current_, leg, out);
    current_.segment = segment;
  }
  if (may_drive) return;
  current_.is_crawler = true;
  for (Passage& passage : std::span{out}.subspan(reported)) passage.is_crawler = true;
}

// The matcher has changed its mind about the latest junction, or about the road. Gives the leg to go on with.
[[gnu::noinline]] Leg TripMeter::resume(const PieceGraph& graph, const Leg& leg) {
  const SegmentId segment = graph[leg.path.from.piece].segment;
  if (segment != previous_.segment) {
    const std::optional<Leg> joined = joined_to_last(graph, leg);
    if (joined && graph[joined->path.from.piece].segment == current_.segment) return *joined;
    current_ = {.segment = segment};
    return leg;
  }
  previous_.stood_s += current_.moving_s + current_.stood_s;
  previous_.left = false;
  previous_.age_s = 0;
  current_ = std::exchange(previous_, {});
  return leg;
}

bool TripMeter::is_clear_of_junction(const Leg& leg) const {
  constexpr float kJunctionM = 5;
  return current_.driven_m > leg.error_m + kJunctionM;
}

void TripMeter::share_out(const PieceGraph& graph, const Leg& leg, std::vector<Passage>& out) {
  previous_.age_s += leg.elapsed_s;
  Split split = split_time(graph, leg, cruise_m_s_);
  walk(graph, leg.path, [&](const Piece& piece, float part_m, float turn_s) {
    current_.segment = piece.segment;
    current_.driven_m += part_m;
    current_.moving_s += part_m * (split.s_per_m + split.pace / piece.free_flow_m_s());
    if (piece.segment == split.stood_on) {
      const bool is_at_junction = previous_.segment.valid() && !is_clear_of_junction(leg);
      (is_at_junction && !piece.signal ? previous_ : current_).stood_s += std::exchange(split.stood_s, 0);
    }
    if (turn_s == match::kStays) return;
    flush(previous_, leg, out);
    previous_ = std::exchange(current_, {});
    previous_.left = true;
    previous_.age_s = leg.elapsed_s / 2;
    previous_.turn_s = turn_s;
  });
}

void TripMeter::flush(Passage& passage, const Leg& leg, std::vector<Passage>& out) {
  if (passage.segment.valid() && passage.driven_m > 0) {
    passage.age_s += leg.age_s;
    passage.driver = leg.driver;
    passage.leg_s = static_cast<uint8_t>(std::min<float>(leg.elapsed_s, UINT8_MAX));
    const float doubt_m_s = std::min(leg.speed_doubt_m_s(), kUsualSpeed * leg.error_m / passage.driven_m);
    passage.trust = 1 / (1 + square(doubt_m_s * (1 / kTrustedDoubt)));
    out.push_back(passage);
  }
  passage = {};
}

}  // namespace kestrel::traffic
