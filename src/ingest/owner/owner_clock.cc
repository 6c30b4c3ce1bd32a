#include "ingest/owner/owner_clock.h"

#include "snapshot/dates.h"

namespace kestrel::ingest {
namespace {

// Machines' clocks differ in rate by less than one part in so many.
constexpr int kDriftParts = 500;
constexpr Duration kSameTimeWithin = 2s;
// A run that is behind makes all earlier dates look younger, so it may be only as far off as the calendar's readings.
constexpr Duration kMostTimeLost = 1s;
// Requests that look late for so long show that this machine's boot clock has leapt. Those that a pause has held up all
// come at once.
constexpr Duration kLongestLateSpell = 10s;
// Below feature level 3, a request that is further behind may show a step back of the calendar.
constexpr Duration kLongestDelay = 5s;

}  // namespace

OwnerClock::OwnerClock(const snapshot::pb::SealRequest& first, Instant arrived)
    : told_(snapshot::moment_of(first)), told_at_(arrived), timeline_(snapshot::timeline_of(first.timeline())) {
  const Stamp sealed = snapshot::made_at(first.previous());
  if (!first.has_timeline() && (first.undated() || sealed > told_.stamp + kSameTimeWithin))
    timeline_.resumed = std::max(told_.stamp, sealed + 1ms);
}

bool OwnerClock::hear(const snapshot::pb::SealRequest& request, Instant arrived) {
  const Moment told = snapshot::moment_of(request);
  const Stamp own = at(arrived).stamp;
  if (!request.has_timeline() && own - told.stamp > kLongestDelay) return false;
  if (told.run != told_.run && (told.stamp - own > kSameTimeWithin || own - told.stamp > kMostTimeLost)) return false;
  late_since_ = own - told.stamp > kSameTimeWithin ? std::optional{late_since_.value_or(arrived)} : std::nullopt;
  late_requests_ = late_since_ ? late_requests_ + 1 : 0;
  if (late_requests_ > 2 && arrived > *late_since_ + kLongestLateSpell) return false;
  const auto drift = std::chrono::floor<ClusterClock::duration>((arrived - told_at_) / kDriftParts);
  told_ = told.at(std::max(told.stamp, own - drift));
  told_at_ = arrived;
  if (request.has_timeline()) timeline_ = snapshot::timeline_of(request.timeline());
  return true;
}

}  // namespace kestrel::ingest
