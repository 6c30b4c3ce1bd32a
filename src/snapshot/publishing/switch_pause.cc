#include "snapshot/publishing/switch_pause.h"

#include <algorithm>

#include "base/timers.h"

namespace kestrel::snapshot {
namespace {

// It is followed by as long without one.
constexpr Duration kLongestPause = 30s;
// No region's seal is repeated at this age.
constexpr Duration kOldestRepeated = 50s;
static_assert(kOldestRepeated + timers::kMaxSnapshotPeriod + timers::kSpreadAllowance < timers::kStarvedAfter);

bool can_wait(const Round& round, Instant now) {
  const SnapshotPtr& last = round.heard;
  if (round.blobs_lost || !last || last->id() != round.basis.last_id() || last->id() != round.basis.committed().id())
    return false;
  const auto is_old = [now](const Freshness& region) { return region.complete_as_of < now - kOldestRepeated; };
  return std::ranges::none_of(last->freshness, is_old) && last->manifest.week_offers().empty();
}

}  // namespace

void SwitchPause::begin_round(const Round& round, bool is_wanted, Instant now) {
  if (is_wanted && now >= not_before_ && now - began_.value_or(now) < kLongestPause && can_wait(round, now)) {
    began_ = began_.value_or(now);
  } else if (began_) {
    not_before_ = now + (now - *began_);
    began_.reset();
  }
}

}  // namespace kestrel::snapshot
