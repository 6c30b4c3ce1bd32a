#include "match/ends.h"

#include <algorithm>
#include <cmath>

namespace kestrel::match {
namespace {

// So many fixes at an end are looked at.
constexpr size_t kMostStrays = 3;
// A leap is at least this long, and faster than this share of the trace's other steps.
constexpr double kLeastLeapM = 300;
constexpr double kBriskRank = 0.9;
// Strays lie together, so the way among them is less than this share of the leap.
constexpr double kStillShare = 0.25;
constexpr float kTrustInLeap = 0.7F;

double metres_between(const Mark& from, const Mark& to) {
  return static_cast<double>(to.driven_cm - from.driven_cm) / 100;
}

// In metres a millisecond, or metres a fix if there are no times.
double pace_of(const Readings& trace, const Mark& from, const Mark& to) {
  const int64_t ms = trace.fixes[to.fix].unix_ms - trace.fixes[from.fix].unix_ms;
  return metres_between(from, to) / static_cast<double>(trace.is_timed ? ms : to.fix - from.fix);
}

// Strays that were taken for true look like a car that stood there, and then drove as fast as it ever did.
float trust_in_leaps(const Readings& trace, std::span<const Mark> marks) {
  if (marks.size() < 3 * kMostStrays) return 1;
  std::vector<double> paces;
  for (size_t at = kMostStrays + 1; at + kMostStrays < marks.size(); ++at)
    paces.push_back(pace_of(trace, marks[at - 1], marks[at]));
  const auto brisk = paces.begin() + std::lround(kBriskRank * static_cast<double>(paces.size() - 1));
  std::ranges::nth_element(paces, brisk);
  const auto is_leap = [&](size_t to, double beyond_m) {
    const double leap_m = metres_between(marks[to - 1], marks[to]);
    return leap_m >= kLeastLeapM && beyond_m <= kStillShare * leap_m &&
           pace_of(trace, marks[to - 1], marks[to]) >= *brisk;
  };
  for (size_t strays = 2; strays <= kMostStrays; ++strays) {
    const size_t last = marks.size() - strays;
    if (is_leap(strays, metres_between(marks.front(), marks[strays - 1])) ||
        is_leap(last, metres_between(marks[last], marks.back())))
      return kTrustInLeap;
  }
  return 1;
}

// Strays that were left out hide how far the car drove meanwhile, however near to the path they lie.
float trust_in_unseen_time(const Readings& trace, const Trip& trip, double fair_m) {
  constexpr double kDoubtPerUnseenM = 0.5;
  const Mark &first = trip.marks.front(), &last = trip.marks.back();
  if ((!trip.lacks_start && !trip.lacks_end) || first.fix == last.fix) return 1;
  const auto clock = [&](size_t fix) {
    return static_cast<double>(trace.is_timed ? trace.fixes[fix].unix_ms - trace.fixes[0].unix_ms : fix);
  };
  const double unseen = (trip.lacks_start ? clock(first.fix) : 0) +
                        (trip.lacks_end ? clock(trace.fixes.size() - 1) - clock(last.fix) : 0);
  const double doubt_m = kDoubtPerUnseenM * unseen * pace_of(trace, first, last);
  return static_cast<float>(std::erf(fair_m / std::sqrt(2 * doubt_m * doubt_m + 1)));
}

}  // namespace

float trust_in_ends(const Readings& trace, const Trip& trip, double fair_m) {
  return trust_in_leaps(trace, trip.marks) * trust_in_unseen_time(trace, trip, fair_m);
}

}  // namespace kestrel::match
