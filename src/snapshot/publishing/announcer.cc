#include "snapshot/publishing/announcer.h"

#include <algorithm>

#include "snapshot/format.h"

namespace kestrel::snapshot {
namespace {

// Time for the leader's own announcement, which alone has the new ages.
constexpr Duration kAnnounceWithin = 1s;
// The ingest nodes' calendars differ by less, unless most of them have stepped.
constexpr int64_t kCalendarSlackMs = 5'000;

std::optional<Instant> instant_of(int64_t then_unix_ms, int64_t unix_ms, Instant now) {
  if (then_unix_ms == 0 || then_unix_ms > unix_ms + kCalendarSlackMs) return std::nullopt;
  return now - std::chrono::milliseconds{std::max<int64_t>(0, unix_ms - then_unix_ms)};
}

bool was_complete(const Freshness& freshness) { return freshness.complete_as_of.has_value(); }

// Until a region has been complete once since every node restarted, its fixes may be from before, and the calendar
// cannot date them: nothing shows how far it was set back meanwhile.
bool can_date_fixes(const Snapshot& earlier, const Snapshot& later, RegionId region) {
  return earlier.manifest.map() == later.manifest.map() ? was_complete(earlier.freshness[region])
                                                        : std::ranges::all_of(earlier.freshness, was_complete);
}

// An owner follows the agreed time only after a seal or two, and a late region keeps its last.
bool is_still_misdated(const Snapshot& earlier, const Snapshot& later, RegionId region, int64_t unix_ms) {
  return earlier.manifest.map() == later.manifest.map() && earlier.freshness[region].clocks_disagree &&
         std::abs(later.seal(region).made_unix_ms() - unix_ms) > to_ms(1min);
}

}  // namespace

bool Announcer::announce(Snapshot snapshot) {
  snapshot.freshness.resize(snapshot.manifest.seals_size());
  const SnapshotPtr earlier = bulletin_.newest();
  const bool is_agreed = calendar_.check_agreed().has_value();
  bool awaits_dating = false;
  for (const RegionId region : snapshot.freshness.ids()) {
    Freshness& freshness = snapshot.freshness[region];
    const int64_t fixes_unix_ms = snapshot.seal(region).fixes_unix_ms();
    const std::optional<Instant> by_owner = std::exchange(freshness.fixes_by_owner, std::nullopt);
    if (!is_agreed || (earlier && is_still_misdated(*earlier, snapshot, region, calendar_.unix_ms()))) {
      freshness = {.complete_as_of = freshness.complete_as_of, .clocks_disagree = true};
      continue;
    }
    if (freshness.fixes_as_of) continue;  // Its owner has dated them.
    if (earlier && can_date_fixes(*earlier, snapshot, region)) {
      freshness.fixes_as_of = instant_of(fixes_unix_ms, calendar_.unix_ms(), scope_.now());
      // They may have waited while the calendar was set back.
      if (by_owner && freshness.fixes_as_of > *by_owner + std::chrono::milliseconds{kLeastStepMs})
        freshness.fixes_as_of = by_owner;
    } else {
      awaits_dating |= fixes_unix_ms != 0;
    }
  }
  // Only once all regions are complete: query nodes cannot keep in step through a quick succession of snapshots.
  awaits_dating &= std::ranges::all_of(snapshot.freshness, was_complete);
  bulletin_.post(std::move(snapshot));
  return awaits_dating;
}

void Announcer::note_committed(const store::ManifestPtr& stored) {
  scope_.after(kAnnounceWithin, [this, stored] {
    if (const SnapshotPtr newest = bulletin_.newest(); newest && newest->id() >= stored->id) return;
    if (Result<pb::Manifest> manifest = from_stored(*stored)) announce({.manifest = std::move(*manifest)});
  });
}

}  // namespace kestrel::snapshot
