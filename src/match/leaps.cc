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
constexpr double kLeapStartMPerS2 = 1.25;
constexpr double kLeapStartSpeed = 20;

double apart_m(const Fix& from, const Fix& to) { return distance_m(from.place, to.place); }
double apart_s(const Fix& from, const Fix& to) { return static_cast<double>(to.unix_ms - from.unix_ms) / 1000; }

bool is_out_of_reach(const Fix& from, const Fix& to) {
  return to.unix_ms > from.unix_ms && apart_m(from, to) > kLeastLeapM + kTopSpeed * apart_s(from, to);
}

bool outruns_a_start(const Fix& from, const Fix& to, double driven_m = 0) {
  const double step_s = apart_s(from, to);
  return std::max(apart_m(from, to), driven_m) > step_s * std::min(kLeapStartMPerS2 * step_s, kLeapStartSpeed);
}

size_t first_at_place(const auto& fixes, size_t at) {
  while (at > 0 && fixes[at - 1].place == fixes[at].place) --at;
  return at;
}

// What three steps in four are within, but for the longest few. A step lasts until the car has moved, so a wait makes
// none.
double longer_step_m(Fixes fixes, ptrdiff_t left_out = 0) {
  constexpr double kLeastStepM = kLeastLeapM / kLeapSteps;
  std::vector<double> steps{0};
  for (size_t from = 0, at = 1; at < fixes.size(); ++at) {
    const double step_m = apart_m(fixes[from], fixes[at]);
    if (step_m < kLeastStepM) continue;
    steps.push_back(step_m);
    from = at;
  }
  const auto longer = steps.begin() + std::max<ptrdiff_t>(std::ssize(steps) - 1 - left_out, 0) * 3 / 4;
  std::ranges::nth_element(steps, longer);
  return *longer;
}

// The time that a step may have taken. Fixes that share a time may be from any moment between the times around them.
double most_apart_s(Fixes fixes, const TidyFix& from, const TidyFix& to) {
  const Fixes with_from = std::ranges::equal_range(fixes, from.unix_ms, {}, &Fix::unix_ms);
  const Fixes with_to = std::ranges::equal_range(fixes, to.unix_ms, {}, &Fix::unix_ms);
  const bool may_be_earlier = with_from.size() > 1 && &with_from.front() != &fixes.front();
  const bool may_be_later = with_to.size() > 1 && &with_to.back() != &fixes.back();
  return apart_s(may_be_earlier ? *(&with_from.front() - 1) : from, may_be_later ? *(&with_to.back() + 1) : to);
}

// Whether every step is GPS error, or a leap from the first place or back to it.
bool only_stands(Fixes fixes) {
  const auto is_driven = [&](const Fix& from, const Fix& to) {
    const bool is_at_stand = std::min(apart_m(fixes.front(), from), apart_m(fixes.front(), to)) <= kLeastLeapM;
    return apart_m(from, to) > kLeastLeapM && (!is_at_stand || apart_m(from, to) <= kLeastUntimedLeapM);
  };
  return std::ranges::adjacent_find(fixes, is_driven) == fixes.end();
}

// How many steps may lead to strays or back: two for each that is too fast even from a frozen place. Many such show a
// wrong clock instead. With no times, a sparse trip's steps look the same.
ptrdiff_t count_stray_steps(Fixes fixes) {
  if (apart_s(fixes.front(), fixes.back()) <= 0 && !only_stands(fixes)) return 0;
  ptrdiff_t count = 0;
  for (size_t at = 1; at < fixes.size(); ++at) {
    const double step_m = apart_m(fixes[at - 1], fixes[at]);
    if (step_m <= kLeastUntimedLeapM) continue;
    const size_t first = first_at_place(fixes, at - 1);
    const bool comes_back = first > 0 && apart_m(fixes[first - 1], fixes[at]) <= kLeastLeapM &&
                            apart_s(fixes[first], fixes[at]) <= kLongestStrayS;
    const double step_s = most_apart_s(fixes, fixes[comes_back ? at - 1 : first], fixes[at]);
    if (step_m > kLeastLeapM + kLeapSpeed * step_s) ++count;
  }
  return 4 * count < std::ssize(fixes) ? 2 * count : 0;
}

bool dwarfs(double leap_m, Fixes rest) {
  const double most_m = std::min(leap_m / kDwarfing, kLeastUntimedLeapM);
  const auto is_long = [&](const Fix& from, const Fix& to) { return apart_m(from, to) > most_m; };
  return rest.size() >= kLeastDwarfedFixes && std::ranges::adjacent_find(rest, is_long) == rest.end();
}

// What a trace's steps are like.
class Pace {
 public:
  Pace(Fixes fixes, const StraightRoadTest& is_straight_road)
      : fixes_(fixes.begin(), fixes.end()),
        is_straight_road_(is_straight_road),
        step_m_(longer_step_m(fixes)),
        true_step_m_(longer_step_m(fixes, count_stray_steps(fixes))),
        is_timed_(apart_s(fixes.front(), fixes.back()) > 0) {}

  bool leaps(const TidyFix& from, const TidyFix& to) const {
    const double leap_m = apart_m(from, to);
    if (is_timed_)
      return leap_m > std::max(kLeastLeapM + kLeapSpeed * most_apart_s(fixes_, from, to), kLeapSteps * true_step_m_);
    return leap_m > std::max(kLeastUntimedLeapM, kLeapSteps * true_step_m_ * (to.index - from.index));
  }

  // A route's own line has no times, and long steps where its road is straight.
  bool is_drawn(const Fix& from, const Fix& to) const { return !is_timed_ && is_straight_road_(from, to); }

  // Whether the step to `fixes[at]` cuts a stray end off the trace.
  bool breaks_at(Fixes fixes, size_t at) const {
    const TidyFix &from = fixes[at - 1], &to = fixes[at];
    const double leap_m = apart_m(from, to);
    if (leap_m <= std::max({kLeastEndLeapM, kLeapSteps * step_m_, kTopSpeed * most_apart_s(fixes_, from, to)}))
      return false;
    if (!is_timed_) {
      const bool is_lone = at == 1 || at + 1 == fixes.size();
      return is_lone && dwarfs(leap_m, fixes.subspan(1, fixes.size() - 2)) && !is_drawn(from, to);
    }
    // The place before it may have been frozen.
    return leap_m > kLeapStartSpeed * apart_s(fixes[first_at_place(fixes, at - 1)], to);
  }

 private:
  std::vector<TidyFix> fixes_;
  const StraightRoadTest& is_straight_road_;
  double step_m_;
  // Or else the strays of a car that only waits would set its pace. An end is not held to it, as a clock may skip
  // there.
  double true_step_m_;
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
  const auto next_leap = std::ranges::adjacent_find(rest, std::bind_front(&Pace::leaps, &pace));
  const size_t most = std::min(fixes.size() - 1, (fixes.size() + (next_leap - rest.begin())) / 2);
  for (size_t count = 1; count <= most && is_brief(fixes.last(count)); ++count) {
    const TidyFix &before = fixes[fixes.size() - count - 1], &first = fixes[fixes.size() - count];
    const bool comes_back = apart_m(before, first) + apart_m(fixes.back(), next) > 2 * apart_m(before, next);
    if (comes_back && pace.leaps(before, first) && !pace.leaps(before, next))
      return pace.is_drawn(before, first) || pace.is_drawn(fixes.back(), next) ? 0 : count;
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

void drop_stray_ends(std::vector<TidyFix>& fixes, const Pace& pace) {
  const Fixes all = fixes;
  size_t first = 0, end = all.size();
  for (size_t count = 1; 4 * count <= all.size(); ++count) {
    if (is_brief(all.first(count), kEndShare) && pace.breaks_at(all, count)) first = count;
    if (is_brief(all.last(count), kEndShare) && pace.breaks_at(all, all.size() - count)) end = all.size() - count;
  }
  fixes.resize(end);
  fixes.erase(fixes.begin(), fixes.begin() + static_cast<ptrdiff_t>(first));
}

// A phone that has lost GPS may repeat its last place. A step out of reach shows that, unless it is the last. So do two
// that are too long for a standing start. Then no long run of repeats is trusted, as a lone fix just after one would
// seem to be a stray.
void drop_frozen(std::vector<TidyFix>& fixes) {
  std::vector<TidyFix> kept;
  bool freezes = false;
  int flying_starts = 0;
  for (const TidyFix& fix : fixes) {
    if (!kept.empty() && fix.place != kept.back().place) {
      const size_t first = first_at_place(kept, kept.size() - 1);
      if (first + 1 < kept.size() && fix.unix_ms - kept[first].unix_ms > kSilenceMs) {
        freezes = freezes || (&fix != &fixes.back() && is_out_of_reach(kept.back(), fix));
        if (apart_m(kept.back(), fix) > kLeastLeapM && outruns_a_start(kept.back(), fix)) ++flying_starts;
        kept.resize(first + 1);
      }
    }
    kept.push_back(fix);
  }
  if (freezes || flying_starts > 1) fixes = std::move(kept);
}

}  // namespace

bool leaves_frozen_place(std::span<const Fix> fixes, size_t from, size_t to, double driven_m) {
  return outruns_a_start(fixes[from], fixes[to], driven_m) &&
         fixes[to].unix_ms - fixes[first_at_place(fixes, from)].unix_ms > kSilenceMs;
}

bool ends_hidden_silence(std::span<const Fix> fixes, size_t at) {
  const Fix &from = fixes[at - 1], &to = fixes[at];
  if (apart_m(from, to) > kLeastUntimedLeapM && is_out_of_reach(from, to)) return true;
  return leaves_frozen_place(fixes, at - 1, at, 0);
}

void drop_leaps(std::vector<TidyFix>& fixes, const StraightRoadTest& is_straight_road, bool keeps_ends) {
  if (fixes.size() < 4) return;
  const Pace pace{fixes, is_straight_road};
  drop_excursions(fixes, pace);
  if (keeps_ends) return;
  drop_stray_ends(fixes, pace);
  drop_frozen(fixes);
}

}  // namespace kestrel::match
