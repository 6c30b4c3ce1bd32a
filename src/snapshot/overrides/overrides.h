// Operators' overrides as snapshots hold them: a table in the manifest, and a blob of speeds for each.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "map/speed.h"
#include "snapshot/snapshot.h"

namespace kestrel::snapshot {

// The values of v1::Override::action.
constexpr std::string_view kCloseAction = "close";
constexpr std::string_view kSpeedAction = "speed";
constexpr std::string_view kIgnoreLiveAction = "ignore_live";
constexpr std::string_view kSpeedFileAction = "speed_file";
constexpr std::string_view kVendorAction = "vendor";

struct SetSpeed {
  bool operator==(const SetSpeed&) const = default;

  SegmentId segment;
  map::Speed speed;
  // A vendor's speed does, and an operator's does not. It is the same throughout one override.
  bool yields_to_jams = false;
  // This too is the same throughout one override. If it is set, the speed replaces no other, and is what the estimator
  // expects.
  bool lies_beneath = false;
  // This too is the same throughout one override. It marks a speed file as 0.9.0 stored them, which taxis and
  // motorbikes have only through the cars.
  bool is_lent = false;
};

// `speeds` must be sorted by segment.
std::string encode_override(std::span<const SetSpeed> speeds);
Result<std::vector<SetSpeed>> decode_override(std::string_view blob);

// Neither removed nor expired. It may be pending.
inline bool is_active(const pb::Override& entry) { return entry.blob() != 0; }
// It is yet to start, so no seal has it. In the table, `in_effect` says only that a start has come.
inline bool is_pending(const pb::Override& entry) {
  return entry.about().start_unix_ms() != 0 && !entry.about().in_effect();
}
inline bool may_close(const pb::Override& entry) {
  return entry.about().action() == kCloseAction || entry.about().action() == kSpeedFileAction;
}
bool concerns(const pb::Override& entry, RegionId region);
const pb::Override* find_override(const pb::OverrideTable& table, std::string_view name);

// Null if the override has not been fitted to that map.
const pb::OverrideFit* find_fit(const pb::Override& entry, std::string_view map_id);
bool are_all_fitted(const pb::OverrideTable& table, std::string_view map_id);
// Makes the override's blob, regions and count of segments those of a map that it has been fitted to. Of its other
// fits only the one for `next_map_id` stays.
void use_fit(pb::Override& entry, std::string_view map_id, std::string_view next_map_id = {});

// Whether the table has that change or a later one of its name, or may have forgotten one. `checked_through` is as in
// pb::Order.
bool is_outvoted(const pb::OverrideTable& table, const pb::Override& change, uint64_t checked_through = 0);
// Enters a change, unless it is outvoted. Changes may come in any order.
void enter_override(pb::OverrideTable& table, const pb::Override& change, uint64_t checked_through = 0);
void enter_claim(pb::OverrideTable& table, const pb::OverrideClaim& claim);
// The table's entry if it has the change's name and version, or else null.
const pb::Override* find_copy(const pb::OverrideTable& table, const pb::Override& change);
// Returns the highest ballot among that entry and the claims of the same name and version.
uint64_t highest_ballot(const pb::OverrideTable& table, const pb::Override& change);
// How many other names are active or claimed.
size_t places_taken(const pb::OverrideTable& table, std::string_view but_for_name);

// Its name is kept, to outvote earlier changes that come late.
void end_override(pb::Override& entry);
// Starts and ends overrides by the calendar alone, as below feature level 3. See lifetimes.h.
void expire_overrides(pb::OverrideTable& table, int64_t unix_ms);
// The highest version among the names and claims that have been kept for long enough. 0 if there are none.
// The newest `spared` of those names do not count, nor do claims while fewer places than that are taken.
uint64_t newest_stale_version(const pb::OverrideTable& table, int64_t unix_ms, size_t spared = 0);
// Forgets the names and claims up to a version, and passes over such changes from now on. Call it only once every one
// that can ever be acknowledged has been entered.
void void_versions(pb::OverrideTable& table, uint64_t through);

// Overrides apply in the order of their ranks: those that ignore live traffic first, and then by version.
using OverrideRank = std::pair<bool, uint64_t>;
inline OverrideRank rank_of(const pb::Override& entry) {
  return {entry.about().action() != kIgnoreLiveAction, entry.version()};
}
// The active ones, in the order in which they apply.
std::vector<const pb::Override*> overrides_in_order(const pb::OverrideTable& table);
// The blobs to apply to a region, in order.
std::vector<uint64_t> overrides_for(const pb::OverrideTable& table, RegionId region);
// The blobs of the other overrides that may close a road.
std::vector<uint64_t> far_closures_for(const pb::OverrideTable& table, RegionId region);
// Returns the blobs of the region's speed files, whether they are pending or not.
std::vector<uint64_t> speed_files_for(const pb::OverrideTable& table, RegionId region);

// Whether a manifest with `table` that builds on `before` could list every override of the seal.
bool can_list(const pb::Seal& seal, const pb::OverrideTable& before, const pb::OverrideTable& table);
// Call it once the manifest has its seals. `before` is the table of the one that it builds on.
void note_lingering(const pb::OverrideTable& before, pb::Manifest& manifest);
// Likewise for the seals that may yet go into a later manifest.
void note_looming(const pb::OverrideTable& before, std::span<const pb::Seal> to_come, pb::Manifest& manifest);

// The active overrides, as users see them.
v1::ListOverridesResponse list_overrides(const Snapshot& snapshot);
// The same for an operator: an override is in effect only if the snapshot in service has it, and stays listed until
// that has lost it and no late seal can bring it back. `in_service` is null if there is none. Any snapshot
// `between` the two may yet be served.
v1::ListOverridesResponse list_overrides(const Snapshot& newest, const Snapshot* in_service,
                                         std::span<const SnapshotPtr> between = {});

}  // namespace kestrel::snapshot
