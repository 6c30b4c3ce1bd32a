#include "snapshot/overrides/calendar_steps.h"

#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

bool has_time_left(const pb::Override& entry, Stamp now) { return now < stamp_from_ms(entry.end_stamp_ms()); }

// Any later change of its name has already removed it from the lapsed ones, so it is the newest.
void bring_back(pb::OverrideTable& table, const pb::Override& lapsed) {
  auto& entries = *table.mutable_overrides();
  const auto has_its_name = [&](const pb::Override& entry) { return entry.about().name() == lapsed.about().name(); };
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_its_name), entries.end());
  enter_override(table, lapsed, table.void_through());
}

}  // namespace

void undo_calendar_steps(pb::OverrideTable& table, Calendar::Bounds calendar, Stamp now) {
  for (const pb::Override& lapsed : std::exchange(*table.mutable_lapsed(), {})) {
    if (lapsed.about().expires_unix_ms() > calendar.latest_ms) {
      bring_back(table, lapsed);
    } else if (has_time_left(lapsed, now)) {
      *table.add_lapsed() = lapsed;
    }
  }
  for (pb::Override& entry : *table.mutable_overrides()) {
    if (!is_active(entry)) continue;
    v1::Override& about = *entry.mutable_about();
    // The calendar may have stepped since it was set, so this counts its whole time from now.
    if (entry.end_stamp_ms() == 0) entry.set_end_stamp_ms(to_ms(now) + about.expires_unix_ms() - about.set_unix_ms());
    if (about.start_unix_ms() > calendar.latest_ms) about.set_in_effect(false);
    if (about.expires_unix_ms() <= calendar.earliest_ms && has_time_left(entry, now)) *table.add_lapsed() = entry;
  }
}

}  // namespace kestrel::snapshot
