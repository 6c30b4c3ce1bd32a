#include "snapshot/publishing/snapshot_ids.h"

#include <algorithm>
#include <bit>

#include "snapshot/format.h"
#include "store/membership.h"

namespace kestrel::snapshot {
namespace {

static_assert(kPlacesInLane == 2 * store::kMaxVoters && kPlacesInLane * store::Era::kLanes <= 1U << kPublisherBits);

// Ids that are ahead of the calendar rise by one tick in this time. A restart takes longer, so two histories never draw
// in one step. A higher rate would soon use up the margins below.
constexpr int64_t kMsInIdStep = 256;
// 17 minutes of the calendar, which ids that are ahead of it take three days to use.
constexpr int64_t kLostTicks = int64_t{1} << 20;
// Another cluster may have gone on for an hour after a query node last noted its id. This is 14 s of the calendar.
constexpr int64_t kUnnotedTicks = to_ms(1h) / kMsInIdStep;

constexpr SnapshotId ids_in(int64_t ticks) { return static_cast<SnapshotId>(ticks) << kPublisherBits; }

// The id just below the one that the calendar has reached since the last draw. The bound keeps a calendar that was once
// years behind from moving ids far ahead.
SnapshotId paced_id(const Basis& basis, int64_t unix_ms) {
  if (basis.last_drawn_unix_ms() == 0) return basis.last_id();
  int64_t steps = unix_ms / kMsInIdStep - basis.last_drawn_unix_ms() / kMsInIdStep;
  // A calendar that has stepped back must still tell two histories apart. So it counts from an earlier time, which
  // seldom changes as it runs on. That moves ids ahead by under a hundredth of the step.
  if (steps < 0) steps &= std::min<int64_t>(std::bit_ceil<uint64_t>(-steps), kLostTicks) - 1;
  return basis.last_id() + ids_in(std::clamp<int64_t>(steps - 1, 0, kLostTicks));
}

}  // namespace

SnapshotId draw_id(const Basis& basis, const store::Accepted& accepted, SnapshotId foreign, int64_t unix_ms,
                   size_t place) {
  const SnapshotId last = basis.last_id();
  const SnapshotId highest = std::max(last, accepted.given_up);
  const bool has_lost_some = highest > last || (last != 0 && last <= accepted.salvaged_after);
  const SnapshotId known = foreign > highest ? foreign + ids_in(kUnnotedTicks) : highest;
  const size_t publisher = accepted.era.lane() * kPlacesInLane + place;
  return next_id(std::max(known, paced_id(basis, unix_ms)), unix_ms, publisher) +
         (has_lost_some ? ids_in(kLostTicks) : 0);
}

void note_provenance(store::Era era, int64_t unix_ms, pb::Manifest& manifest) {
  if (level_of(manifest) < 3) return;
  era.save(*manifest.mutable_provenance()->mutable_era());
  manifest.mutable_provenance()->set_drawn_unix_ms(unix_ms);
}

}  // namespace kestrel::snapshot
