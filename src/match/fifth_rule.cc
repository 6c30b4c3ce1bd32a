#include "match/fifth_rule.h"

#include <algorithm>

#include "match/tidy.h"
#include "match/tracer.h"

namespace kestrel::match {
namespace fifth_rule {
namespace {

using Fixes = std::span<const Reading>;

// GPS error explains a shorter step. No car drives out and back at this speed, in m/s.
constexpr double kLeastLeapM = 100;
constexpr double kLeapSpeed = 40;
// A leap is also so many times the trail's longer steps.
constexpr double kLeapSteps = 4;
// Strays in a row are this few, or last no longer.
constexpr size_t kMostStrays = 6;
constexpr double kLongestStrayS = 60;

double apart_m(const Fix& from, const Fix& to) { return distance_m(from.place, to.place); }
double apart_s(const Fix& from, const Fix& to) { return static_cast<double>(to.unix_ms - from.unix_ms) / 1000; }

// How many steps may lead to strays or back: two for each that is too fast even from a frozen place.
ptrdiff_t count_stray_steps(Fixes fixes) {
  constexpr double kLeastStrayM = 700;
  ptrdiff_t count = 0;
  for (size_t at = 1; at < fixes.size(); ++at) {
    const double step_m = apart_m(fixes[at - 1], fixes[at]);
    if (step_m <= kLeastStrayM) continue;
    size_t first = at - 1;
    while (first > 0 && fixes[first - 1].place == fixes[first].place) --first;
    const bool comes_back = first > 0 && apart_m(fixes[first - 1], fixes[at]) <= kLeastLeapM &&
                            apart_s(fixes[first], fixes[at]) <= kLongestStrayS;
    if (step_m > kLeastLeapM + kLeapSpeed * apart_s(fixes[comes_back ? at - 1 : first], fixes[at])) ++count;
  }
  return 4 * count < std::ssize(fixes) ? 2 * count : 0;
}

// What three steps in four are within. A step lasts until the car has moved.
double longer_step_m(Fixes fixes) {
  std::vector<double> steps{0};
  for (size_t from = 0, at = 1; at < fixes.size(); ++at) {
    const double step_m = apart_m(fixes[from], fixes[at]);
    if (step_m < kLeastLeapM / kLeapSteps) continue;
    steps.push_back(step_m);
    from = at;
  }
  const auto longer = steps.begin() + std::max<ptrdiff_t>(std::ssize(steps) - 1 - count_stray_steps(fixes), 0) * 3 / 4;
  std::ranges::nth_element(steps, longer);
  return *longer;
}

// How many of the last fixes the trail has leapt out to, if it leaps back to the rest.
size_t strays_before(Fixes fixes, Fixes rest, double step_m) {
  const auto leaps = [&](const Fix& from, const Fix& to) {
    return apart_m(from, to) > std::max(kLeastLeapM + kLeapSpeed * apart_s(from, to), kLeapSteps * step_m);
  };
  const Fix& next = rest.front();
  if (fixes.empty() || !leaps(fixes.back(), next)) return 0;
  const auto next_leap = std::ranges::adjacent_find(rest, leaps);
  const size_t most = std::min(fixes.size() - 1, (fixes.size() + (next_leap - rest.begin())) / 2);
  for (size_t count = 1; count <= most; ++count) {
    const Fix &before = fixes[fixes.size() - count - 1], &first = fixes[fixes.size() - count];
    if (count > kMostStrays && apart_s(first, fixes.back()) > kLongestStrayS) break;
    const bool comes_back = apart_m(before, first) + apart_m(fixes.back(), next) > 2 * apart_m(before, next);
    if (comes_back && leaps(before, first) && !leaps(before, next)) return count;
  }
  return 0;
}

void drop_excursions(std::vector<Reading>& fixes) {
  if (fixes.size() < 4) return;
  const double step_m = longer_step_m(fixes);
  size_t kept = 0;
  for (const Reading& fix : fixes) {
    kept -= strays_before({fixes.data(), kept}, {&fix, &fixes.back() + 1}, step_m);
    fixes[kept++] = fix;
  }
  fixes.resize(kept);
}

// How far a fix lies from where a steady drive between its neighbours would put it, and how far driving can explain.
struct Swerve {
  float off_m = 0;
  float drivable_m = 0;
};

Swerve swerve_of(const Fix& before, const Fix& fix, const Fix& after) {
  constexpr float kMostSwerving = 1.5F;
  const Frame frame{fix.place, Frame::metres_per_x_at(fix.place)};
  const float to_s = static_cast<float>(fix.unix_ms - before.unix_ms) / 1000;
  const float from_s = static_cast<float>(after.unix_ms - fix.unix_ms) / 1000;
  const Vec steady =
      (frame.to_metres(before.place) * from_s + frame.to_metres(after.place) * to_s) * (1 / (to_s + from_s));
  return {steady.length(), kMostSwerving * to_s * from_s / 2};
}

void drop_spikes(std::vector<Reading>& fixes) {
  constexpr float kSpikeMedians = 3;
  constexpr float kLeastSpikeM = 5;
  if (fixes.size() < 4) return;
  std::vector<Swerve> swerves(fixes.size());
  for (size_t at = 1; at + 1 < fixes.size(); ++at) swerves[at] = swerve_of(fixes[at - 1], fixes[at], fixes[at + 1]);
  std::vector<Swerve> sorted = swerves;
  const auto median = sorted.begin() + std::ssize(sorted) / 2;
  std::ranges::nth_element(sorted, median, {}, &Swerve::off_m);
  std::vector<bool> is_spike(fixes.back().index + 1);
  const size_t last = fixes.size() - 1;
  for (size_t at = 1; at < last; ++at) {
    const float off_m = swerves[at].off_m;
    const float beside_m = std::max(swerves[at - 1].off_m, swerves[at + 1].off_m);
    if (off_m <= std::max(beside_m, swerves[at].drivable_m + kSpikeMedians * median->off_m + kLeastSpikeM)) continue;
    // A lone swerve beside an end is due to that end, which is kept.
    is_spike[fixes[at].index] = beside_m >= off_m / 4 || (at != 1 && at + 1 != last);
  }
  std::erase_if(fixes, [&](const Reading& fix) { return is_spike[fix.index]; });
}

std::vector<SegmentId> segments_along(const map::Map& map, std::span<const Fix> fixes) {
  std::vector<Reading> kept;
  kept.reserve(fixes.size());
  for (uint32_t index = 0; index < fixes.size(); ++index) kept.push_back({fixes[index], index});
  drop_excursions(kept);
  drop_spikes(kept);
  drop_nil_speeds(kept);

  Tracer tracer{map,
                {.beam = 10, .hypotheses = 16, .pieces = 3000, .roads = 24, .long_gap_s = 0, .settled_errors = 2.5F}};
  Trace trace;
  Tracer::Sighted last;
  std::vector<Tracer::Sighted> followed;
  for (const Reading& fix : kept) {
    if (tracer.is_spent()) break;
    Tracer::let_go_if_adrift(trace, fix);
    if (!trace.is_news(fix)) {
      followed.push_back(last);
      continue;
    }
    if (const std::optional<Tracer::Drive> drive = tracer.follow(trace, last, fix, {}))
      followed.push_back(last = drive->to);
    last.heading = fix.heading;
  }
  return tracer.trip_through(followed).segments;
}

}  // namespace
}  // namespace fifth_rule

SegmentId entered_by_fifth_rule(const map::Map& map, std::span<const Fix> fixes, SegmentId road) {
  std::vector<SegmentId> driven = fifth_rule::segments_along(map, fixes);
  // The path may end just short of the road, or beyond it.
  if (std::ranges::count(driven, road) == 0) driven.push_back(road);
  while (driven.back() != road) driven.pop_back();
  SegmentId on = driven.front();
  for (const SegmentId next : std::span{driven}.subspan(1)) {
    const std::span<const map::Turn> turns = map.turns(on);
    const auto turn = std::ranges::find(turns, next, [&](const map::Turn& one) { return map.original_of(one.to); });
    on = turn == turns.end() ? next : map::model_of(map, turn->to);
  }
  return on;
}

}  // namespace kestrel::match
