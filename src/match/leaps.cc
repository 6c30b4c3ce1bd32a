#include "match/leaps.h"

#include <algorithm>

namespace kestrel::match {
namespace {

using Fixes = std::span<const TidyFix>;

// GPS error explains a shorter step.
constexpr double kLeastLeapM = 100;
// No car drives out and back at the first speed, or at all at the second, in m/s.
constexpr double kLeapSpeed = 40;
constexpr double kTopSpeed = 55;
// Times may be coarse, so a leap is also so many times the trace's longer steps. With no times, it is at least this
// long.
constexpr double kLeapSteps = 4;
constexpr double kLeastUntimedLeapM = 700;
// A true end may lie beyond a silence, so it takes more to doubt one. With no times, it must be a lone fix whose step
// dwarfs each of many others, and is no straight road, as it would be in a route's own line.
constexpr double kLeastEndLeapM = 1000;
constexpr double kDwarfing = 3;
constexpr size_t kLeastDwarfedFixes = 10;
// Strays in a row are this few, or last no longer. A third as many may be at an end.
constexpr size_t kMostStrays = 6;
constexpr double kLongestStrayS = 60;
constexpr size_t kEndShare = 3;
// In t seconds from a standstill, a car gets no further than the lesser of these.
constexpr double kStartMPerS2 = 1.25;
constexpr double kStartSpeed = 20;

double apart_m(const Fix& from, const Fix& to) { return distance_m(from.place, to.place); }
double apart_s(const Fix& from, const Fix& to) { return static_cast<double>(to.unix_ms - from.unix_ms) / 1000; }

bool is_out_of_reach(const Fix& from, const Fix& to) {
  return to.unix_ms > from.unix_ms && apart_m(from, to) > kLeastLeapM + kTopSpeed * apart_s(from, to);
}

size_t first_at_place(const auto& fixes, size_t at) {
  while (at > 0 && fixes[at - 1].place == fixes[at].place) --at;
  return at;
}

// What three steps in four are within, of those that move.
double longer_step_m(Fixes fixes) {
  std::vector<double> steps{0};
  for (size_t at = 1; at < fixes.size(); ++at) {
    if (fixes[at - 1].place != fixes[at].place) steps.push_back(apart_m(fixes[at - 1], fixes[at]));
  }
  const auto longer = steps.begin() + (std::ssize(steps) - 1) * 3 / 4;
  std::ranges::nth_element(steps, longer);
  return *longer;
}

bool dwarfs(double leap_m, Fixes rest) {
  const double most_m = std::min(leap_m / kDwarfing, kLeastUntimedLeapM);
  const auto is_long = [&](const Fix& from, const Fix& to) { return apart_m(from, to) > most_m; };
  return rest.size() >= kLeastDwarfedFixes && std::ranges::adjacent_find(rest, is_long) == rest.end();
}

// What a trace's steps are like.
class Pace {
 public:
  explicit Pace(Fixes fixes) : step_m_(longer_step_m(fixes)), is_timed_(apart_s(fixes.front(), fixes.back()) > 0) {}

  bool leaps(const TidyFix& from, const TidyFix& to) const {
    const double leap_m = apart_m(from, to);
    if (is_timed_) return leap_m > std::max(kLeastLeapM + kLeapSpeed * apart_s(from, to), kLeapSteps * step_m_);
    return leap_m > std::max(kLeastUntimedLeapM, kLeapSteps * step_m_ * (to.index - from.index));
  }

  // Whether the step to `fixes[at]` cuts a stray end off the trace.
  bool breaks_at(Fixes fixes, size_t at, const StraightRoadTest& is_straight_road) const {
    const TidyFix &from = fixes[at - 1], &to = fixes[at];
    const double leap_m = apart_m(from, to);
    if (leap_m <= std::max({kLeastEndLeapM, kLeapSteps * step_m_, kTopSpeed * apart_s(from, to)})) return false;
    if (!is_timed_) {
      const bool is_lone = at == 1 || at + 1 == fixes.size();
      return is_lone && dwarfs(leap_m, fixes.subspan(1, fixes.size() - 2)) && !is_straight_road(from, to);
    }
    // The place before it may have been frozen.
    return leap_m > kStartSpeed * apart_s(fixes[first_at_place(fixes, at - 1)], to);
  }

 private:
  double step_m_;
  bool is_timed_;
};

bool is_brief(Fixes run, size_t share = 1) {
  const double run_s = apart_s(run.front(), run.back());
  return run.size() * share <= kMostStrays || (run_s > 0 && run_s * static_cast<double>(share) <= kLongestStrayS);
}

// How many of the last fixes the trace has leapt out to, if it leaps back to the rest. They are fewer than those
// around.
size_t strays_before(Fixes fixes, Fixes rest, const Pace& pace) {
  const TidyFix& next = rest.front();
  if (fixes.empty() || !pace.leaps(fixes.back(), next)) return 0;
  const auto next_leap = std::ranges::adjacent_find(rest, std::bind_front(&Pace::leaps, pace));
  const size_t most = std::min(fixes.size() - 1, (fixes.size() + (next_leap - rest.begin())) / 2);
  for (size_t count = 1; count <= most && is_brief(fixes.last(count)); ++count) {
    const TidyFix &before = fixes[fixes.size() - count - 1], &first = fixes[fixes.size() - count];
    const bool comes_back = apart_m(before, first) + apart_m(fixes.back(), next) > 2 * apart_m(before, next);
    if (comes_back && pace.leaps(before, first) && !pace.leaps(before, next)) return count;
  }
  return 0;
}

void drop_excursions(std::vector<TidyFix>& fixes, const Pace& pace) {
  size_t kept = 0;
  for (const TidyFix& fix : fixes) {
    kept -= strays_before({fixes.data(), kept}, {&fix, &fixes.back() + 1}, pace);
    fixes[kept++] = fix;
  }
  fixes.resize(kept);
}

void drop_stray_ends(std::vector<TidyFix>& fixes, const Pace& pace, const StraightRoadTest& is_straight_road) {
  const Fixes all = fixes;
  size_t first = 0, end = all.size();
  for (size_t count = 1; 4 * count <= all.size(); ++count) {
    if (is_brief(all.first(count), kEndShare) && pace.breaks_at(all, count, is_straight_road)) first = count;
    if (is_brief(all.last(count), kEndShare) && pace.breaks_at(all, all.size() - count, is_straight_road))
      end = all.size() - count;
  }
  fixes.resize(end);
  fixes.erase(fixes.begin(), fixes.begin() + static_cast<ptrdiff_t>(first));
}

// A phone that has lost GPS may repeat its last place. One last fix is too little to show that.
void drop_frozen(std::vector<TidyFix>& fixes) {
  size_t kept = 0;
  for (const TidyFix& fix : fixes) {
    if (kept > 0 && &fix != &fixes.back() && is_out_of_reach(fixes[kept - 1], fix)) {
      const size_t first = first_at_place(fixes, kept - 1);
      if (fix.unix_ms - fixes[first].unix_ms > kSilenceMs) kept = first + 1;
    }
    fixes[kept++] = fix;
  }
  fixes.resize(kept);
}

}  // namespace

bool ends_hidden_silence(std::span<const Fix> fixes, size_t at) {
  const Fix &from = fixes[at - 1], &to = fixes[at];
  const double step_m = apart_m(from, to), step_s = apart_s(from, to);
  if (step_m > kLeastUntimedLeapM && is_out_of_reach(from, to)) return true;
  if (step_m <= step_s * std::min(kStartMPerS2 * step_s, kStartSpeed)) return false;
  return to.unix_ms - fixes[first_at_place(fixes, at - 1)].unix_ms > kSilenceMs;
}

void drop_leaps(std::vector<TidyFix>& fixes, const StraightRoadTest& is_straight_road) {
  if (fixes.size() < 4) return;
  const Pace pace{fixes};
  drop_excursions(fixes, pace);
  drop_stray_ends(fixes, pace, is_straight_road);
  drop_frozen(fixes);
}

}  // namespace kestrel::match
