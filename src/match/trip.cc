#include "match/trip.h"

#include "map/geometry.h"
#include "match/follower.h"
#include "match/tidy.h"

namespace kestrel::match {
namespace {

// Two to four seconds of work.
constexpr size_t kMostPiecesQueued = 8'000'000;

// To mend a jump, the fixes within each of these times of it are left out in turn. Those up to the last are followed.
constexpr std::array<int64_t, 3> kMendingMs{5'000, 20'000, 50'000};
constexpr int64_t kAroundJumpMs = 110'000;
// How much longer than the jump the way by road may be.
constexpr uint64_t kLikelyDetourCm = 30'000;
constexpr uint64_t kAnyDetourCm = 500'000;

// A step that takes longer and leads further is a gap.
constexpr int64_t kGapMs = 45'000;
constexpr uint64_t kGapCm = 10'000;
// So is a shorter one, if several fixes were left out in it.
constexpr int64_t kOffRoadMs = 10'000;

// The standard deviation of a length grows with the metres to an end that was left out, with those that a step leads
// and leads off its straight line, and with the seconds in which a car turns round or is on no road. Each end adds
// its own accuracy.
constexpr float kDoubtPerLeftOutM = 0.5F;
constexpr float kDoubtPerM = 0.01F;
constexpr float kDoubtPerBentM = 0.25F;
constexpr float kUnseenSpeed = 3;

bool jumps_to(const Mark& mark) { return mark.way == Mark::Way::kNoRoad; }

// So long, and no further than traffic gets meanwhile, that the fix is likelier to be true than wild.
bool is_after_long_drive(const Motion& before, const Fix& fix) {
  constexpr float kLeastS = 150;
  constexpr float kMostSpeed = 20;
  const float elapsed_s = before.seconds_to(fix);
  return elapsed_s > kLeastS && distance_m(before.place(), fix.place) < kMostSpeed * elapsed_s;
}

// GPS error seems to move a slow car back and forth on its segment.
void keep_from_reversing(std::span<Mark> marks) {
  for (size_t first = 0, end = 0; first < marks.size(); first = end) {
    end = first + 1;
    while (end < marks.size() && marks[end].segment_index == marks[first].segment_index) ++end;
    if (first > 0 && marks[first - 1].turns_round && marks[first - 1].segment_index + 1 == marks[first].segment_index) {
      uint16_t& turn = marks[first - 1].position.offset;
      turn = std::max<uint16_t>(turn, map::Position::kEnd - marks[first].position.offset);
    }
    const uint16_t last = std::max(marks[first].position.offset, marks[end - 1].position.offset);
    for (size_t at = first + 1; at < end; ++at)
      marks[at].position.offset = std::clamp(marks[at].position.offset, marks[at - 1].position.offset, last);
  }
}

double chord_m(const map::Map& map, const Mark& from, const Mark& to) {
  return distance_m(pose_at(map, from.position).place, pose_at(map, to.position).place);
}

void measure(const map::Map& map, Trip& trip) {
  keep_from_reversing(trip.marks);
  for (size_t at = 1; at < trip.marks.size(); ++at) {
    const Mark& from = trip.marks[at - 1];
    Mark& to = trip.marks[at];
    to.driven_cm =
        from.driven_cm + (jumps_to(to) ? std::llround(100 * chord_m(map, from, to)) : trip.path_to(at).length_cm(map));
  }
}

class Tracer {
 public:
  explicit Tracer(const map::Map& map) : graph_(map) {}

  bool is_spent() const { return follower_.pieces_queued() > kMostPiecesQueued; }

  Trip trace(std::span<const TidyFix> fixes) {
    follow(fixes);
    Trip trip;
    const std::vector<Lineage::Step> steps = lineage_.best_steps();
    for (auto first = steps.begin(), end = first; first != steps.end(); first = end) {
      end = std::ranges::find(first + 1, steps.end(), Account::kFound, &Lineage::Step::account);
      add_run({first, end}, trip);
    }
    measure(graph_.map(), trip);
    return trip;
  }

  // Roads may join what lies on either side of a jump, once the fixes that led the search astray are gone. Gives those,
  // or none if the way would be a detour, as where the map lacks the road that was driven.
  std::span<const TidyFix> misleading_fixes(std::span<const TidyFix> fixes, const Mark& from, const Mark& to,
                                            uint64_t most_detour_cm) {
    const auto within = [&](int64_t ms) -> std::span<const TidyFix> {
      const auto time_of = [&](const Mark& mark) {
        return std::ranges::lower_bound(fixes, mark.fix, {}, &TidyFix::index)->unix_ms;
      };
      return {std::ranges::lower_bound(fixes, time_of(from) - ms, {}, &Fix::unix_ms),
              std::ranges::upper_bound(fixes, time_of(to) + ms, {}, &Fix::unix_ms)};
    };
    const std::span<const TidyFix> around = within(kAroundJumpMs);
    const uint64_t most_cm = trace(around).length_cm() + most_detour_cm;
    for (const int64_t ms : kMendingMs) {
      const std::span<const TidyFix> near = within(ms);
      const std::span<const TidyFix> gone{std::max(&near.front(), &around[1]),
                                          std::min(&near.back() + 1, &around.back())};
      std::vector<TidyFix> rest{around.data(), gone.data()};
      rest.insert(rest.end(), gone.data() + gone.size(), around.data() + around.size());
      const Trip mended = trace(rest);
      const bool spans =
          !mended.marks.empty() && mended.marks.front().fix <= from.fix && mended.marks.back().fix >= to.fix;
      if (spans && std::ranges::none_of(mended.marks, jumps_to) && mended.length_cm() <= most_cm) return gone;
    }
    return {};
  }

 private:
  struct Placed {
    uint32_t fix = 0;
    // The fix of a car at rest shares that of the fix before.
    uint32_t generation = 0;
    bool follows_silence = false;
  };

  void follow(std::span<const TidyFix> fixes) {
    lineage_ = {};
    placed_.clear();
    Trace trace;
    for (const TidyFix& fix : fixes) {
      if (is_spent()) return;
      const bool follows_silence = !placed_.empty() && is_after_long_drive(trace.motion(), fix);
      if (!trace.is_news(fix) || follower_.follow(trace, fix))
        placed_.push_back({fix.index, lineage_.generations() - 1, follows_silence});
    }
  }

  // Takes steps that roads join.
  void add_run(std::span<const Lineage::Step> steps, Trip& trip) const {
    const size_t first_mark = trip.marks.size();
    trip.segments.push_back(graph_[steps.front().spot.piece].segment);
    for (const Lineage::Step& step : steps) {
      if (step.account == Account::kTurnsRound) {
        trip.marks.back().turns_round = true;
        trip.segments.push_back(map::opposite_of(graph_.map(), trip.segments.back()));
      }
      std::ranges::copy(lineage_.entered_in(step), std::back_inserter(trip.segments));
      const bool turns_here = &step != &steps.back() && (&step + 1)->account == Account::kTurnsRound;
      const auto placed = std::ranges::equal_range(placed_, step.generation, {}, &Placed::generation);
      // A fix that is a little off still shows how far the car came in a silence.
      if (step.account == Account::kStray && !turns_here && !placed.front().follows_silence) continue;
      for (const Placed& one : placed)
        trip.marks.push_back({one.fix, static_cast<uint32_t>(trip.segments.size() - 1), graph_.position_of(step.spot)});
    }
    // A fix that no road joins to any other is a stray.
    if (trip.marks.size() == first_mark + 1) trip.marks.pop_back();
    if (!trip.marks.empty()) trip.marks.back().turns_round = false;
    if (first_mark > 0 && first_mark < trip.marks.size()) trip.marks[first_mark].way = Mark::Way::kNoRoad;
    trip.segments.resize(trip.marks.empty() ? 0 : trip.marks.back().segment_index + 1);
  }

  PieceGraph graph_;
  Lineage lineage_;
  Follower follower_{
      graph_,
      {.beam = 10, .hypotheses = 16, .pieces = 3000, .roads = 24, .long_gap_s = 0, .settled_errors = 2.5F},
      &lineage_};
  std::vector<Placed> placed_;
};

// Names the gaps, and adds up how far each step's length may be off.
void judge(const map::Map& map, std::span<const Fix> fixes, Trip& trip) {
  if (trip.marks.empty()) return;
  const auto left_out_m = [&](const Fix& end, const Mark& mark) {
    return distance_m(end.place, fixes[mark.fix].place);
  };
  const auto strays_from = [&](std::span<const Fix> left_out, const Mark& mark) {
    return std::ranges::any_of(left_out, [&](const Fix& fix) { return 100 * left_out_m(fix, mark) > kGapCm; });
  };
  trip.lacks_start = strays_from(fixes.first(trip.marks.front().fix), trip.marks.front());
  trip.lacks_end = strays_from(fixes.subspan(trip.marks.back().fix), trip.marks.back());
  double variance =
      square(left_out_m(fixes.front(), trip.marks.front())) + square(left_out_m(fixes.back(), trip.marks.back()));
  variance *= square(kDoubtPerLeftOutM);
  for (const Mark& end : {trip.marks.front(), trip.marks.back()}) variance += square(fixes[end.fix].accuracy_m);
  for (size_t at = 1; at < trip.marks.size(); ++at) {
    const Mark& from = trip.marks[at - 1];
    Mark& to = trip.marks[at];
    const uint64_t step_cm = to.driven_cm - from.driven_cm;
    const int64_t step_ms = fixes[to.fix].unix_ms - fixes[from.fix].unix_ms;
    if (!jumps_to(to) && step_cm > kGapCm) {
      if (step_ms > kGapMs) to.way = Mark::Way::kNoFixes;
      if (to.fix > from.fix + 2 && (step_ms == 0 || step_ms > kOffRoadMs)) to.way = Mark::Way::kOffRoad;
    }
    const double step_m = static_cast<double>(step_cm) / 100;
    const double bent_m = jumps_to(to) ? step_m : step_m - chord_m(map, from, to);
    const double unseen_m = from.turns_round || jumps_to(to) ? kUnseenSpeed * std::min(step_ms, kGapMs) / 1000 : 0;
    variance += square(kDoubtPerBentM * bent_m + kDoubtPerM * step_m + unseen_m);
  }
  const double fair_m = std::max(50.0, 0.02 * static_cast<double>(trip.length_cm()) / 100);
  trip.confidence = std::erf(fair_m / std::sqrt(2 * variance + 1));
}

// Gives a mark to each fix that was not followed, if it lies near where a steady drive along the path would put it.
void mark_the_rest(const map::Map& map, std::span<const Fix> fixes, Trip& trip) {
  constexpr double kNearM = 60;
  const size_t followed = trip.marks.size();
  for (size_t mark = 1; mark < followed; ++mark) {
    const Mark from = trip.marks[mark - 1], to = trip.marks[mark];
    if (to.way != Mark::Way::kFollowed) continue;
    const map::Path path = trip.path_to(mark);
    size_t at = 0;
    uint64_t before_cm = 0;
    for (uint32_t fix = from.fix + 1; fix < to.fix; ++fix) {
      const uint64_t cm = (to.driven_cm - from.driven_cm) * (fix - from.fix) / (to.fix - from.fix);
      while (before_cm + path.length_cm(map, at) < cm) before_cm += path.length_cm(map, at++);
      const uint64_t onward = (path.to(at) - path.from(at)) * (cm - before_cm) / std::max(1U, path.length_cm(map, at));
      const map::Position position{path.segments[at], static_cast<uint16_t>(path.from(at) + onward)};
      if (distance_m(pose_at(map, position).place, fixes[fix].place) > kNearM) continue;
      const auto index = static_cast<uint32_t>(&path.segments[at] - trip.segments.data());
      const uint64_t driven_cm =
          from.driven_cm + before_cm + map::Path{{&position.segment, 1}, path.from(at), position.offset}.length_cm(map);
      trip.marks.push_back({.fix = fix, .segment_index = index, .position = position, .driven_cm = driven_cm});
    }
  }
  std::ranges::sort(trip.marks, {}, &Mark::fix);
}

}  // namespace

map::Path Trip::path_to(size_t mark) const {
  const Mark& from = marks[mark - 1];
  const Mark& to = marks[mark];
  const size_t first = from.segment_index + (from.turns_round ? 1 : 0);
  const uint16_t start = from.turns_round ? map::Position::kEnd - from.position.offset : from.position.offset;
  return {std::span{segments}.subspan(first, to.segment_index + 1 - first), start, to.position.offset};
}

Result<Trip> match_trip(const map::Map& map, std::span<const Fix> fixes, bool keeps_to_roads) {
  const uint64_t most_detour_cm = keeps_to_roads ? kAnyDetourCm : kLikelyDetourCm;
  std::vector<TidyFix> tidy = tidied(fixes);
  Tracer tracer{map};
  Trip trip = tracer.trace(tidy);
  std::vector<bool> misleads(fixes.size());
  for (size_t at = 1; at < trip.marks.size() && !tracer.is_spent(); ++at) {
    if (!jumps_to(trip.marks[at])) continue;
    for (const TidyFix& fix : tracer.misleading_fixes(tidy, trip.marks[at - 1], trip.marks[at], most_detour_cm))
      misleads[fix.index] = true;
  }
  if (std::erase_if(tidy, [&](const TidyFix& fix) { return misleads[fix.index]; }) > 0) trip = tracer.trace(tidy);
  if (tracer.is_spent())
    return error(Code::kInvalidArgument, "fixes: too many are far apart or far from any road; split the trace");
  judge(map, fixes, trip);
  mark_the_rest(map, fixes, trip);
  return trip;
}

}  // namespace kestrel::match
