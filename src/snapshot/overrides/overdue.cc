#include "snapshot/overrides/overdue.h"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// A route over a closed road is of no use, so a closure gets only the time that it is promised to take.
constexpr Duration kClosureGrace = 10s;
// A late speed or a late opening only makes a time less good, which is not worth a mark for every slow round.
constexpr Duration kGrace = 30s;

int64_t grace_ms(const pb::Override& missing) { return to_ms(may_close(missing) ? kClosureGrace : kGrace); }

bool lacks(const pb::Seal& seal, const pb::Override& entry) {
  return std::ranges::count(seal.overrides(), entry.blob()) == 0;
}

// The instant at which the ingest nodes' calendar says that. Ages err only towards the old, so the latest is nearest.
std::optional<Instant> instant_of(int64_t unix_ms, const Snapshot& snapshot) {
  const Timeline timeline = timeline_of(snapshot.manifest.timeline());
  std::optional<Instant> latest;
  const auto count = [&](std::optional<Instant> then, int64_t then_unix_ms) {
    if (then && then_unix_ms != 0)
      latest = std::max(latest, std::optional<Instant>{*then + (unix_ms - then_unix_ms) * 1ms});
  };
  for (const RegionId region : snapshot.freshness.ids()) {
    count(snapshot.freshness[region].complete_as_of, snapshot.seal(region).made_unix_ms());
    const Stamp fixes = timeline.earliest(stamp_from_ms(snapshot.seal(region).fixes_stamp_ms()));
    count(snapshot.freshness[region].fixes_as_of, to_ms(fixes) + timeline.lead_ms);
  }
  return latest;
}

// The entry is an override that has left the table. The change that took its name is kept for some minutes.
int64_t end_of_lingering(const pb::Override& entry, const pb::OverrideTable& table) {
  const pb::Override* const next = find_override(table, entry.about().name());
  if (next == nullptr) return entry.about().set_unix_ms();
  const v1::Override& change = next->about();
  const bool is_replaced = next->version() != entry.version() && change.set_unix_ms() != 0;
  return std::min(entry.about().expires_unix_ms(), is_replaced ? change.set_unix_ms() : change.expires_unix_ms());
}

bool counts(const pb::Override& entry) { return is_active(entry) && entry.about().action() != kVendorAction; }

// Overrides with equal roads and speeds share a blob, which then lasts as long as any of them.
std::unordered_map<uint64_t, int64_t> ends_by_blob(const pb::OverrideTable& table) {
  std::unordered_map<uint64_t, int64_t> ends;
  const auto note = [&](const pb::Override& entry, int64_t end) {
    if (counts(entry) && !is_pending(entry)) ends[entry.blob()] = std::max(ends[entry.blob()], end);
  };
  for (const pb::Override& entry : table.overrides()) note(entry, entry.about().expires_unix_ms());
  for (const pb::Override& entry : table.lingering()) note(entry, end_of_lingering(entry, table));
  return ends;
}

// From when each region's seal has lacked a start or an end for too long, in Unix ms.
IdVector<RegionId, int64_t> overdue_unix_ms(const Snapshot& snapshot) {
  const pb::OverrideTable& table = snapshot.manifest.overrides();
  const std::unordered_map<uint64_t, int64_t> ends = ends_by_blob(table);
  // Any order that has yet to be read may be a closure, and anywhere.
  const int64_t behind_since_ms = table.behind_since_stamp_ms() + snapshot.manifest.timeline().lead_ms();
  const int64_t unread_ms = table.behind_since_stamp_ms() != 0 ? behind_since_ms + to_ms(kClosureGrace) : INT64_MAX;
  IdVector<RegionId, int64_t> next(snapshot.freshness.size(), unread_ms);
  for (const RegionId region : next.ids()) {
    for (const uint64_t blob : snapshot.seal(region).overrides()) {
      if (ends.contains(blob)) next[region] = std::min(next[region], ends.at(blob) + to_ms(kGrace));
    }
    for (const pb::Override& entry : table.overrides()) {
      const v1::Override& about = entry.about();
      if (counts(entry) && concerns(entry, region) && lacks(snapshot.seal(region), entry))
        next[region] = std::min(next[region], std::max(about.start_unix_ms(), about.set_unix_ms()) + grace_ms(entry));
    }
  }
  return next;
}

}  // namespace

IdVector<RegionId, Instant> find_overdue(const Snapshot& snapshot) {
  IdVector<RegionId, Instant> overdue;
  for (const int64_t unix_ms : overdue_unix_ms(snapshot)) {
    const std::optional<Instant> due = unix_ms == INT64_MAX ? std::nullopt : instant_of(unix_ms, snapshot);
    overdue.add(due.value_or(Instant::max()));
  }
  return overdue;
}

void note_unread_orders(std::optional<Stamp> complete, const pb::Manifest& before, Duration period,
                        pb::Manifest& manifest) {
  if (level_of(manifest) < 4 || !before.has_timeline()) return;
  int64_t since_ms = before.overrides().behind_since_stamp_ms();
  if (complete) {
    since_ms = to_ms(*complete);
  } else if (since_ms == 0) {
    // The last round read them all. A leader that rests keeps looking, and any order ends its rest.
    const int64_t read_ms = before.timeline().noted_stamp_ms();
    since_ms = std::clamp(manifest.timeline().noted_stamp_ms() - to_ms(period), read_ms, read_ms + before.rest_ms());
  }
  manifest.mutable_overrides()->set_behind_since_stamp_ms(since_ms);
}

void note_missed_closures(const Snapshot& newest, const std::deque<SnapshotPtr>& earlier) {
  if (earlier.empty()) return;
  std::set<std::pair<uint64_t, std::string_view>> known;
  for (const pb::Override& entry : earlier.back()->manifest.overrides().overrides())
    known.emplace(entry.version(), entry.about().name());
  for (const pb::Override& entry : newest.manifest.overrides().overrides()) {
    if (!is_active(entry) || !may_close(entry) || known.contains({entry.version(), entry.about().name()})) continue;
    const std::optional<Instant> due = instant_of(entry.about().set_unix_ms() + grace_ms(entry), newest);
    if (!due) continue;
    for (const SnapshotPtr& old : earlier) {
      // Nothing here tells which regions of another map the closure is in.
      const bool is_other_map = old->manifest.map() != newest.manifest.map();
      for (const RegionId region : old->overdue.ids()) {
        if (is_other_map || (concerns(entry, region) && lacks(old->seal(region), entry)))
          old->note_overdue(region, *due);
      }
    }
  }
}

}  // namespace kestrel::snapshot
