#include "match/trip.h"

#include "map/geometry.h"
#include "match/follower.h"
#include "match/leaps.h"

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

constexpr double kNearRoadM = 100;
// GPS error explains no more than these together.
constexpr double kMostErrorM = 120;
constexpr double kMostErrorAccuracies = 3;
// Where no two fixes fit, they are worse than they claim. With this accuracy, all near roads are tried.
constexpr float kPoorAccuracyM = 50;

// A silence that leads further is a gap.
constexpr uint64_t kGapCm = 10'000;
// So is a step of over this long, if several fixes were left out in it.
constexpr int64_t kOffRoadMs = 10'000;
// And one with no times that leads further than this.
constexpr uint64_t kUntimedGapCm = 50'000;

// The standard deviation of a length grows with the metres to an end that was left out, with those that a step leads
// and leads off its straight line, and with the seconds in which a car turns round or is on no road. Each end adds
// its own accuracy, or its distance from the road.
constexpr float kDoubtPerLeftOutM = 0.5F;
constexpr float kDoubtPerM = 0.01F;
constexpr float kDoubtPerBentM = 0.25F;
constexpr float kUnseenSpeed = 3;

bool jumps_to(const Mark& mark) { return mark.way == Mark::Way::kNoRoad; }

// How far from its road a stray may lie, and still show how far the car came. After a silence it is likelier to be true
// than wild, if traffic gets that far meanwhile.
double leeway_m(const Motion& before, const Fix& fix) {
  constexpr float kLongSilenceS = 150;
  constexpr float kMostSpeed = 20;
  const float elapsed_s = before.seconds_to(fix);
  if (1000 * elapsed_s <= kSilenceMs) return 0;
  const double step_m = distance_m(before.place(), fix.place);
  if (elapsed_s > kLongSilenceS && step_m < kMostSpeed * elapsed_s) return std::numeric_limits<double>::infinity();
  return std::min(kNearRoadM, step_m / 2);
}

// The search can take a slow drive away from its road for an error that grows without end.
bool has_drifted_off(const Trace& trace, const Fix& fix) {
  return !trace.hypotheses().empty() &&
         trace.hypotheses()[0].belief.bias.length() > kMostErrorM + kMostErrorAccuracies * fix.accuracy_m;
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

  bool is_straight_road(const Fix& from, const Fix& to) {
    constexpr double kMostBend = 0.01;
    const double line_m = distance_m(from.place, to.place);
    const Trip trip = trace(tidied(std::array{from, to}, [](const Fix&, const Fix&) { return true; }));
    return std::abs(static_cast<double>(trip.length_cm()) / 100 - line_m) < kMostBend * line_m;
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
    TidyFix fix;
    // The fix of a car at rest shares that of the fix before.
    uint32_t generation = 0;
    double leeway_m = 0;
  };

  void follow(std::span<const TidyFix> fixes) {
    lineage_ = {};
    placed_.clear();
    Trace trace;
    for (const TidyFix& fix : fixes) {
      if (is_spent()) return;
      if (has_drifted_off(trace, fix)) trace.restart();
      const double leeway = leeway_m(trace.motion(), fix);
      if (!trace.is_news(fix) || follower_.follow(trace, fix))
        placed_.push_back({fix, lineage_.generations() - 1, leeway});
    }
  }

  bool is_within_leeway(const Placed& placed, Spot spot) const {
    return distance_m(placed.fix.place, pose_at(graph_.map(), graph_.position_of(spot)).place) < placed.leeway_m;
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
      if (step.account == Account::kStray && !turns_here && !is_within_leeway(placed.front(), step.spot)) continue;
      for (const Placed& one : placed)
        trip.marks.push_back(
            {one.fix.index, static_cast<uint32_t>(trip.segments.size() - 1), graph_.position_of(step.spot)});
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

float off_line_m(Coordinate place, std::span<const Coordinate> line) {
  const Frame frame{place, Frame::metres_per_x_at(place)};
  float least_m = frame.to_metres(line.front()).length();
  for (size_t at = 1; at < line.size(); ++at) {
    const Vec start = frame.to_metres(line[at - 1]), along = frame.to_metres(line[at]) - start;
    const float share = std::clamp(-start.dot(along) / std::max(along.dot(along), 1.F), 0.F, 1.F);
    least_m = std::min(least_m, (start + along * share).length());
  }
  return least_m;
}

// The fixes that were left out on the way to a mark, and lie far from it.
struct FarFixes {
  // One that no car could have been at is a mere outlier.
  bool make_a_gap() const { return count > 1 || credible_m > 0; }

  int count = 0;
  // How far off the furthest lies that a car could have been at.
  float credible_m = 0;
};

FarFixes far_fixes(const map::Map& map, std::span<const Fix> fixes, std::span<const TidyFix> credible, const Trip& trip,
                   size_t mark) {
  const uint32_t first = trip.marks[mark - 1].fix + 1, end = trip.marks[mark].fix;
  if (first == end) return {};
  std::vector<Coordinate> line{pose_at(map, trip.marks[mark - 1].position).place};
  if (!jumps_to(trip.marks[mark])) {
    const map::Path path = trip.path_to(mark);
    map::append_path_points(map, path.segments, path.start_offset, path.end_offset, line);
  }
  line.push_back(pose_at(map, trip.marks[mark].position).place);
  FarFixes far;
  for (uint32_t fix = first; fix < end; ++fix) {
    const float off_m = off_line_m(fixes[fix].place, line);
    if (100 * off_m <= kGapCm) continue;
    ++far.count;
    if (std::ranges::binary_search(credible, fix, {}, &TidyFix::index))
      far.credible_m = std::max(far.credible_m, off_m);
  }
  return far;
}

Mark::Way way_by_road(std::span<const Fix> fixes, const Mark& from, const Mark& to) {
  const uint64_t step_cm = to.driven_cm - from.driven_cm;
  if (step_cm <= kGapCm) return Mark::Way::kFollowed;
  const int64_t step_ms = fixes[to.fix].unix_ms - fixes[from.fix].unix_ms;
  bool is_long = step_ms == 0 ? step_cm > kUntimedGapCm : step_ms > kSilenceMs;
  is_long =
      is_long || (step_ms > 0 && leaves_frozen_place(fixes, from.fix, to.fix, static_cast<double>(step_cm) / 100));
  int places = 0;
  for (size_t at = from.fix + 1; at <= to.fix; ++at) {
    places += fixes[at].place == fixes[from.fix].place ? 0 : 1;
    is_long = is_long || ends_hidden_silence(fixes, at);
  }
  if (places > 2 && (step_ms == 0 || step_ms > kOffRoadMs)) return Mark::Way::kOffRoad;
  return is_long ? Mark::Way::kNoFixes : Mark::Way::kFollowed;
}

// Names the gaps, and adds up how far each step's length may be off. A car may have been at any `credible` fix.
void judge(const map::Map& map, std::span<const Fix> fixes, std::span<const TidyFix> credible, Trip& trip) {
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
  for (const Mark& end : {trip.marks.front(), trip.marks.back()}) {
    const double off_m = distance_m(fixes[end.fix].place, pose_at(map, end.position).place);
    variance += square(std::max<double>(fixes[end.fix].accuracy_m, kDoubtPerLeftOutM * off_m));
  }
  double far_count = 0;
  for (size_t at = 1; at < trip.marks.size(); ++at) {
    const Mark& from = trip.marks[at - 1];
    Mark& to = trip.marks[at];
    const uint64_t step_cm = to.driven_cm - from.driven_cm;
    const int64_t step_ms = fixes[to.fix].unix_ms - fixes[from.fix].unix_ms;
    const FarFixes far = far_fixes(map, fixes, credible, trip, at);
    if (far.count > 1) variance += square(far.credible_m);
    far_count += far.count;
    if (!jumps_to(to)) to.way = far.make_a_gap() ? Mark::Way::kOffRoad : way_by_road(fixes, from, to);
    const double step_m = static_cast<double>(step_cm) / 100;
    const double bent_m = jumps_to(to) ? step_m : step_m - chord_m(map, from, to);
    const double unseen_m = from.turns_round || jumps_to(to) ? kUnseenSpeed * std::min(step_ms, kSilenceMs) / 1000 : 0;
    variance += square(kDoubtPerBentM * bent_m + kDoubtPerM * step_m + unseen_m);
  }
  const double fair_m = std::max(50.0, 0.02 * static_cast<double>(trip.length_cm()) / 100);
  // The more fixes are far off, the likelier it is that they were the true ones.
  const double near_share = 1 - far_count / static_cast<double>(fixes.size());
  trip.confidence = near_share * std::erf(fair_m / std::sqrt(2 * variance + 1));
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

Result<Trip> match_trip(const map::Map& map, std::span<const Fix> given, bool keeps_to_roads) {
  const std::vector<Fix> fixes = as_meant(given);
  const uint64_t most_detour_cm = keeps_to_roads ? kAnyDetourCm : kLikelyDetourCm;
  Tracer tracer{map};
  const std::vector<TidyFix> credible = tidied(fixes, std::bind_front(&Tracer::is_straight_road, &tracer));
  std::vector<TidyFix> tidy = credible;
  Trip trip = tracer.trace(tidy);
  if (trip.marks.empty()) {
    for (Fix& fix : tidy) fix.accuracy_m = std::max(fix.accuracy_m, kPoorAccuracyM);
    trip = tracer.trace(tidy);
  }
  std::vector<bool> misleads(fixes.size());
  for (size_t at = 1; at < trip.marks.size() && !tracer.is_spent(); ++at) {
    if (!jumps_to(trip.marks[at])) continue;
    for (const TidyFix& fix : tracer.misleading_fixes(tidy, trip.marks[at - 1], trip.marks[at], most_detour_cm))
      misleads[fix.index] = true;
  }
  if (std::erase_if(tidy, [&](const TidyFix& fix) { return misleads[fix.index]; }) > 0) trip = tracer.trace(tidy);
  if (tracer.is_spent())
    return error(Code::kInvalidArgument, "fixes: too many are far apart or far from any road; split the trace");
  judge(map, fixes, credible, trip);
  mark_the_rest(map, fixes, trip);
  return trip;
}

std::vector<SegmentId> segments_along(const map::Map& map, std::span<const Fix> fixes) {
  return Tracer{map}.trace(tidied_between_ends(fixes)).segments;
}

}  // namespace kestrel::match
