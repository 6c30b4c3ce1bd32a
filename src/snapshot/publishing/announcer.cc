#include "snapshot/publishing/announcer.h"

#include <algorithm>

#include "snapshot/format.h"
#include "snapshot/source_dates.h"

namespace kestrel::snapshot {
namespace {

// Time for the leader's own announcement, which alone has the new ages.
constexpr Duration kAnnounceWithin = 1s;

// Nothing shows how long ago a seal of an earlier run was made, and its successors keep its places undated.
std::optional<Duration> age_of_fixes(const pb::Seal& seal, const Timeline& timeline, const Calendar::Now& now) {
  const Stamp fixes = stamp_from_ms(seal.fixes_stamp_ms());
  const Stamp latest_now = now.moment.stamp + now.set_back;
  if (fixes == Stamp{} || made_at(seal) < now.resumed || fixes > latest_now + kMostAhead ||
      std::ranges::all_of(places_of(seal), &SquareFeed::undated)) {
    return std::nullopt;
  }
  return std::max(latest_now - timeline.earliest(fixes), 0ms);
}

// An owner follows the agreed time only after a seal or two, and a late region keeps its last.
bool is_still_misdated(const Snapshot& earlier, const Snapshot& later, RegionId region, int64_t unix_ms) {
  return earlier.manifest.map() == later.manifest.map() && earlier.freshness[region].clocks_disagree &&
         (std::abs(later.seal(region).made_unix_ms() - unix_ms) > to_ms(1min) ||
          (!later.seal(region).vendors().empty() &&
           later.seal(region).made_unix_ms() == earlier.seal(region).made_unix_ms()));
}

}  // namespace

void Announcer::announce(Snapshot snapshot) {
  calendar_.note_committed(snapshot.manifest);
  snapshot.freshness.resize(snapshot.manifest.seals_size());
  const SnapshotPtr earlier = bulletin_.newest();
  const bool is_agreed = calendar_.check_agreed().has_value();
  const Timeline timeline = timeline_of(snapshot.manifest.timeline());
  const Instant instant = scope_.now();
  const Result<Calendar::Now> now = calendar_.now();
  if (is_agreed && now) snapshot.calendar_offset_ms = now->moment.unix_ms - to_ms(instant.time_since_epoch());
  for (const RegionId region : snapshot.freshness.ids()) {
    Freshness& freshness = snapshot.freshness[region] = {.complete_as_of = snapshot.freshness[region].complete_as_of};
    // A seal gives its vendors' ages by its own dates, which readers cannot correct.
    const bool misdates_vendors = now && now->set_back > 0ms && !snapshot.seal(region).vendors().empty();
    freshness.clocks_disagree = !is_agreed || misdates_vendors ||
                                (earlier && is_still_misdated(*earlier, snapshot, region, calendar_.unix_ms()));
    if (freshness.clocks_disagree || !now) continue;
    if (const auto age = age_of_fixes(snapshot.seal(region), timeline, *now)) freshness.fixes_as_of = instant - *age;
  }
  bulletin_.post(std::move(snapshot));
}

void Announcer::note_committed(const store::ManifestPtr& stored) {
  scope_.after(kAnnounceWithin, [this, stored] {
    if (const SnapshotPtr newest = bulletin_.newest(); newest && newest->id() >= stored->id) return;
    if (Result<pb::Manifest> manifest = from_stored(*stored)) announce({.manifest = std::move(*manifest)});
  });
}

}  // namespace kestrel::snapshot
