#include "base/timeline.h"

#include <algorithm>

namespace kestrel {
namespace {

// Two nodes' readings of the calendar differ by less.
constexpr int64_t kLeastStepMs = 1'000;
constexpr size_t kMostPeriods = 16;

}  // namespace

void Timeline::note(Moment now, Stamp last_noted) {
  const int64_t step_ms = now.lead_ms() - lead_ms;
  if (std::abs(step_ms) <= kLeastStepMs) return;
  // The step came between the two moments, so the dates in between count as made under the slower calendar.
  periods.push_back({step_ms > 0 ? now.stamp : last_noted, lead_ms});
  lead_ms = now.lead_ms();
  for (Period& period : periods) period.doubt_ms = std::max(period.doubt_ms, lead_ms - period.lead_ms);
  if (periods.size() <= kMostPeriods) return;
  periods[1].lead_ms = std::min(periods[0].lead_ms, periods[1].lead_ms);
  periods[1].doubt_ms = std::max(periods[0].doubt_ms, periods[1].doubt_ms);
  periods.erase(periods.begin());
}

Stamp Timeline::earliest(Stamp date, int64_t other_lead_ms) const {
  const Period period = period_of(date);
  return date - std::chrono::milliseconds{std::max(period.doubt_ms, other_lead_ms - period.lead_ms)};
}

Timeline::Period Timeline::period_of(Stamp date) const {
  const auto found = std::ranges::lower_bound(periods, date, {}, &Period::until);
  return found == periods.end() ? Period{Stamp::max(), lead_ms} : *found;
}

}  // namespace kestrel
