#include "snapshot/publishing/switch_pause.h"

#include <algorithm>

#include "base/timers.h"
#include "snapshot/map_history.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// It is followed by as long without one.
constexpr Duration kLongestPause = 30s;
// For late seals to take in a change that they do not list, such as a closure in another region.
constexpr Duration kRestAfterChange = 10s;
// No region's seal is repeated at this age.
constexpr Duration kOldestRepeated = 50s;
static_assert(kOldestRepeated + timers::kMaxSnapshotPeriod + timers::kSpreadAllowance < timers::kStarvedAfter);

bool can_wait(const Round& round, Instant now) {
  const SnapshotPtr& last = round.heard;
  if (round.blobs_lost || !last || last->id() != round.basis.last_id() || last->id() != round.basis.committed().id())
    return false;
  for (const RegionId region : last->freshness.ids()) {
    if (last->freshness[region].complete_as_of < now - kOldestRepeated ||
        !std::ranges::equal(last->seal(region).overrides(), overrides_for(last->manifest.overrides(), region))) {
      return false;
    }
  }
  return last->manifest.week_offers().empty();
}

}  // namespace

bool SwitchPause::repeats(const Round& round, const pb::Manifest& served, bool is_wanted, Instant now) {
  if (!next_map(served).empty() && !says_the_same(served, round.basis.committed()))
    not_before_ = std::max(not_before_, now + kRestAfterChange);
  if (is_wanted && now >= not_before_ && now - began_.value_or(now) < kLongestPause && can_wait(round, now)) {
    began_ = began_.value_or(now);
    return true;
  }
  if (began_) not_before_ = std::max(not_before_, now + (now - *began_));
  began_.reset();
  return false;
}

}  // namespace kestrel::snapshot
