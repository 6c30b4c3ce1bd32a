#include "match/trip.h"

#include <numeric>

#include "map/geometry.h"
#include "match/ends.h"
#include "match/explanation.h"
#include "match/tidy.h"
#include "match/workspace.h"

namespace kestrel::match {
namespace {

// To mend a jump, the fixes within each of these times of it are left out in turn. Those up to the last are followed.
constexpr std::array<int64_t, 3> kMendingMs{5'000, 20'000, 50'000};
constexpr int64_t kAroundJumpMs = 110'000;
// How much longer than the jump the way by road may be.
constexpr auto kLikelyDetourCm = static_cast<uint64_t>(100 * kLikelyDetourM);
constexpr uint64_t kAnyDetourCm = 500'000;

// Where no two fixes fit, they are worse than they claim. With this accuracy, all near roads are tried.
constexpr float kPoorAccuracyM = 50;

// A silence that leads further is a gap.
constexpr uint64_t kGapCm = 10'000;
// So is a step of over this long, if several fixes were left out in it.
constexpr int64_t kOffRoadMs = 10'000;
// And one with no times that leads further than this.
constexpr uint64_t kUntimedGapCm = 50'000;
// In this long, a car can leave a place that its phone repeats, drive some way and come back.
constexpr int64_t kLongRepeatMs = 120'000;
// A rival with a lesser chance, or a lesser change of the length, only lowers the confidence. From this chance on, that
// falls below 0.8.
constexpr float kDisputingChance = 0.2F;
constexpr float kDisputedM = 300;

// The standard deviation of a length grows with the metres to an end that was left out, with those that a step leads
// and leads off its straight line, and with the seconds in which a car turns round or is on no road. Each end adds
// its own accuracy, or its distance from the road.
constexpr float kDoubtPerLeftOutM = 0.5F;
constexpr float kDoubtPerM = 0.01F;
constexpr float kDoubtPerBentM = 0.25F;
constexpr float kUnseenSpeed = 3;
// It also grows with the seconds of a step between these two, in which a car can take a way that no fix shows.
constexpr float kDoubtPerS = 0.6F;
constexpr int64_t kShortStepMs = 15'000;
constexpr int64_t kLongStepMs = 90'000;

bool jumps_to(const Mark& mark) { return mark.way == Mark::Way::kNoRoad; }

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

struct TripTracer : Tracer {
  explicit TripTracer(const map::Map& map)
      : Tracer(map,
               {.beam = 8, .hypotheses = 16, .pieces = 1000, .roads = 24, .long_gap_s = 0, .settled_errors = 2.5F}) {}
};

class TripMatcher {
 public:
  TripMatcher(const map::Map& map, const Readings& trace)
      : map_(map), trace_(trace), tracer_(workspace_for<TripTracer>(map)) {}
  TripMatcher(const TripMatcher&) = delete;
  TripMatcher& operator=(const TripMatcher&) = delete;
  ~TripMatcher() { tracer_.clear(); }

  bool is_spent() const { return tracer_.is_spent(); }

  Explanation match(std::span<const Reading> readings) {
    Explanation best = explain(tracer_, trace_, readings);
    measure(map_, best.trip);
    return best;
  }

  // Roads may join what lies on either side of a jump, once the fixes that led the search astray are gone. Gives those,
  // or none if the way would be a detour, as where the map lacks the road that was driven.
  std::span<const Reading> misleading_fixes(std::span<const Reading> fixes, const Mark& from, const Mark& to,
                                            uint64_t most_detour_cm) {
    const auto within = [&](int64_t ms) -> std::span<const Reading> {
      return {std::ranges::lower_bound(fixes, trace_.fixes[from.fix].unix_ms - ms, {}, &Fix::unix_ms),
              std::ranges::upper_bound(fixes, trace_.fixes[to.fix].unix_ms + ms, {}, &Fix::unix_ms)};
    };
    const std::span<const Reading> around = within(kAroundJumpMs);
    const uint64_t most_cm = match(around).trip.length_cm() + most_detour_cm;
    for (const int64_t ms : kMendingMs) {
      const std::span<const Reading> near = within(ms);
      const std::span<const Reading> gone{std::max(&near.front(), &around[1]),
                                          std::min(&near.back() + 1, &around.back())};
      std::vector<Reading> rest{around.data(), gone.data()};
      rest.insert(rest.end(), gone.data() + gone.size(), around.data() + around.size());
      const Trip mended = match(rest).trip;
      const bool spans =
          !mended.marks.empty() && mended.marks.front().fix <= from.fix && mended.marks.back().fix >= to.fix;
      if (spans && std::ranges::none_of(mended.marks, jumps_to) && mended.length_cm() <= most_cm) return gone;
    }
    return {};
  }

 private:
  const map::Map& map_;
  const Readings& trace_;
  Tracer& tracer_;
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

// Whether a car in a town could get to a fix between two others.
bool is_within_reach(const Fix& before, const Fix& fix, const Fix& after) {
  constexpr double kMetresPerMs = 0.02;
  const auto reaches = [](const Fix& from, const Fix& to) {
    return distance_m(from.place, to.place) < kMetresPerMs * static_cast<double>(to.unix_ms - from.unix_ms);
  };
  return reaches(before, fix) && reaches(fix, after);
}

FarFixes far_fixes(const map::Map& map, const Readings& trace, const Trip& trip, size_t mark) {
  const std::span<const Fix> fixes = trace.fixes;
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
    if (is_within_reach(fixes[first - 1], fixes[fix], fixes[end])) far.credible_m = std::max(far.credible_m, off_m);
  }
  return far;
}

Mark::Way way_by_road(const Readings& trace, const Mark& from, const Mark& to) {
  const std::span<const Fix> fixes = trace.fixes;
  const uint64_t step_cm = to.driven_cm - from.driven_cm;
  if (step_cm <= kGapCm) return Mark::Way::kFollowed;
  const int64_t step_ms = fixes[to.fix].unix_ms - fixes[from.fix].unix_ms;
  int places = 0;
  for (size_t at = from.fix + 1; at <= to.fix; ++at) places += fixes[at].place == fixes[at - 1].place ? 0 : 1;
  if (places > 2 && step_ms > kOffRoadMs) return Mark::Way::kOffRoad;
  const bool is_long = trace.is_timed ? step_ms > kSilenceMs : step_cm > kUntimedGapCm;
  return is_long ? Mark::Way::kNoFixes : to.way;
}

double fair_within_m(const Trip& trip) { return std::max(50.0, 0.02 * static_cast<double>(trip.length_cm()) / 100); }

// Names the gaps, and adds up how far each step's length may be off.
void judge(const map::Map& map, const Readings& trace, Trip& trip) {
  const std::span<const Fix> fixes = trace.fixes;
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
  Coordinate place = pose_at(map, trip.marks.front().position).place;
  for (size_t at = 1; at < trip.marks.size(); ++at) {
    const Mark& from = trip.marks[at - 1];
    Mark& to = trip.marks[at];
    const Coordinate before = std::exchange(place, pose_at(map, to.position).place);
    const uint64_t step_cm = to.driven_cm - from.driven_cm;
    const int64_t step_ms = fixes[to.fix].unix_ms - fixes[from.fix].unix_ms;
    const FarFixes far = far_fixes(map, trace, trip, at);
    if (far.count > 1) variance += square(far.credible_m);
    far_count += far.count;
    if (!jumps_to(to)) to.way = far.make_a_gap() ? Mark::Way::kOffRoad : way_by_road(trace, from, to);
    const double step_m = static_cast<double>(step_cm) / 100;
    const double bent_m = jumps_to(to) ? step_m : step_m - distance_m(before, place);
    const double unseen_m = from.turns_round || jumps_to(to) ? kUnseenSpeed * std::min(step_ms, kSilenceMs) / 1000 : 0;
    variance += square(kDoubtPerBentM * bent_m + kDoubtPerM * step_m + unseen_m);
    if (trace.is_timed && step_cm > kGapCm)
      variance += square(kDoubtPerS * (std::clamp(step_ms, kShortStepMs, kLongStepMs) - kShortStepMs) / 1000);
  }
  // The more fixes are far off, the likelier it is that they were the true ones.
  const double near_share = 1 - far_count / static_cast<double>(fixes.size());
  trip.confidence = near_share * std::erf(fair_within_m(trip) / std::sqrt(2 * variance + 1));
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

// Gives a way to the steps between two fixes that are no gap yet.
void list_as(Mark::Way way, uint32_t from_fix, uint32_t to_fix, Trip& trip) {
  auto mark = std::max(std::ranges::upper_bound(trip.marks, from_fix, {}, &Mark::fix), trip.marks.begin() + 1);
  for (; mark != trip.marks.end() && (mark - 1)->fix < to_fix; ++mark) {
    if (mark->way == Mark::Way::kFollowed) mark->way = way;
  }
}

void weigh_rivals(std::span<const Rival> rivals, Trip& trip) {
  for (const Rival& rival : rivals) {
    if (rival.change_m <= fair_within_m(trip)) continue;
    trip.confidence *= 1 - rival.chance;
    if (rival.chance > kDisputingChance && rival.change_m > kDisputedM)
      list_as(Mark::Way::kDisputed, rival.from_fix, rival.to_fix, trip);
  }
}

// A phone that has frozen and one that holds a standing car's place send the same fixes, unless they have speeds.
void list_long_repeats(const Readings& trace, Trip& trip) {
  for (size_t at = 1; at < trace.telling.size() && trace.is_timed; ++at) {
    const Reading &first = trace.telling[at - 1], &last = trace.telling[at];
    const bool has_halted = first.speed_m_s > last.speed_m_s && last.speed_m_s >= 0 && last.speed_m_s < kRestingSpeed;
    if (first.place == last.place && last.index > first.index + 1 && last.unix_ms - first.unix_ms >= kLongRepeatMs &&
        !has_halted)
      list_as(Mark::Way::kSamePlace, first.index, last.index, trip);
  }
}

// These are 250 and 90 km/h.
double top_m_s_of(const map::Map& map) { return row_of(map.profile()).can_be_pushed() ? 25 : 70; }

// Finds the stretch whose length most exceeds what the vehicle can drive in the time that its fixes state. If that
// excess is more than a fare may err, then either the length or the clock is wrong, and nothing tells which.
void dispute_impossible_drive(const Readings& trace, double top_m_s, Trip& trip) {
  double most_m = fair_within_m(trip);
  double excess_m = 0;
  std::optional<std::pair<uint32_t, uint32_t>> worst;
  for (size_t first = 0, at = 1; at < trip.marks.size() && !trace.stated_ms.empty(); ++at) {
    const Mark &from = trip.marks[at - 1], &to = trip.marks[at];
    const double seconds = static_cast<double>(trace.stated_ms[to.fix] - trace.stated_ms[from.fix]) / 1000;
    if (excess_m <= 0) first = at - 1;
    excess_m = std::max(excess_m, 0.0) + static_cast<double>(to.driven_cm - from.driven_cm) / 100 - top_m_s * seconds;
    if (excess_m <= most_m) continue;
    most_m = excess_m;
    worst = {trip.marks[first].fix, to.fix};
  }
  if (!worst) return;
  trip.confidence = 0;
  list_as(Mark::Way::kDisputed, worst->first, worst->second, trip);
}

// The trip was made of the fixes with these indexes. A copy that directly follows its original shares that one's place.
void mark_as_given(std::span<const Fix> given, std::span<const uint32_t> indexes, Trip& trip) {
  if (indexes.size() == given.size()) return;
  std::vector<Mark> marks;
  for (size_t at = 0; at < trip.marks.size(); ++at) {
    Mark mark = trip.marks[at];
    const size_t end = mark.fix + 1 < indexes.size() ? indexes[mark.fix + 1] : given.size();
    mark.fix = indexes[mark.fix];
    marks.push_back(mark);
    // A gap that spans several marks stays one.
    const bool is_within_gap = at + 1 < trip.marks.size() && trip.marks[at + 1].way == mark.way && mark.spans_marks();
    if (!is_within_gap) mark.way = Mark::Way::kFollowed;
    for (++mark.fix; mark.fix < end && given[mark.fix].place == given[mark.fix - 1].place; ++mark.fix) {
      marks.back().turns_round = false;
      marks.push_back(mark);
    }
  }
  trip.marks = std::move(marks);
}

Result<Trip> trip_of(const map::Map& map, const Readings& trace, bool keeps_to_roads) {
  const uint64_t most_detour_cm = keeps_to_roads ? kAnyDetourCm : kLikelyDetourCm;
  TripMatcher matcher{map, trace};
  std::vector<Reading> readings = trace.telling;
  Explanation best = matcher.match(readings);
  Trip& trip = best.trip;
  if (trip.marks.empty()) {
    for (Fix& fix : readings) fix.accuracy_m = std::max(fix.accuracy_m, kPoorAccuracyM);
    best = matcher.match(readings);
  }
  std::vector<bool> misleads(trace.fixes.size());
  for (size_t at = 1; at < trip.marks.size() && !matcher.is_spent(); ++at) {
    if (!jumps_to(trip.marks[at])) continue;
    for (const Reading& fix : matcher.misleading_fixes(readings, trip.marks[at - 1], trip.marks[at], most_detour_cm))
      misleads[fix.index] = true;
  }
  if (std::erase_if(readings, [&](const Reading& fix) { return misleads[fix.index]; }) > 0)
    best = matcher.match(readings);
  if (matcher.is_spent())
    return error(Code::kInvalidArgument, "fixes: too many are far apart or far from any road; split the trace");
  if (trip.marks.empty()) return trip;
  judge(map, trace, trip);
  mark_the_rest(map, trace.fixes, trip);
  list_long_repeats(trace, trip);
  weigh_rivals(best.rivals, trip);
  return std::move(trip);
}

}  // namespace

map::Path Trip::path_to(size_t mark) const {
  const Mark& from = marks[mark - 1];
  const Mark& to = marks[mark];
  const size_t first = from.segment_index + (from.turns_round ? 1 : 0);
  const uint16_t start = from.turns_round ? map::Position::kEnd - from.position.offset : from.position.offset;
  return {std::span{segments}.subspan(first, to.segment_index + 1 - first), start, to.position.offset};
}

Result<Trip> match_trip(const map::Map& map, std::span<const Fix> fixes, bool keeps_to_roads,
                        const map::SnapRule& rule) {
  std::vector<uint32_t> indexes(fixes.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  if (rule.version >= 7) indexes = distinct_among(fixes);
  const auto fall =
      std::ranges::adjacent_find(indexes, std::greater{}, [&](uint32_t at) { return in_ms(fixes[at].unix_ms); });
  if (fall != indexes.end()) {
    return error(Code::kInvalidArgument, "fixes[{}]: unixMs {} is below that of the fix before; give the oldest first",
                 fall[1], fixes[fall[1]].unix_ms);
  }
  if (rule.version < 7) return trip_of(map, Readings{fixes}, keeps_to_roads);
  std::vector<Fix> distinct;
  distinct.reserve(indexes.size());
  for (const uint32_t index : indexes) distinct.push_back(fixes[index]);
  Readings trace{distinct};
  trace.judges_ways_round = true;
  return trip_of(map, trace, keeps_to_roads).map([&](Trip trip) {
    if (!trip.marks.empty()) trip.confidence *= trust_in_ends(trace, trip, fair_within_m(trip));
    dispute_impossible_drive(trace, top_m_s_of(map), trip);
    mark_as_given(fixes, indexes, trip);
    return trip;
  });
}

}  // namespace kestrel::match
