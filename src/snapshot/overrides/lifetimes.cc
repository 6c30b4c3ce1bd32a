#include "snapshot/overrides/lifetimes.h"

#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// The timeline does not note smaller steps, so an end that seems to have moved by less is left as it was announced.
constexpr int64_t kLeastMoveMs = to_ms(1s);
// The clocks may have been ahead ever since a dated override was set, as in a wrong time zone. So a few are kept aside
// for this much longer.
constexpr int64_t kSpareMs = to_ms(24h);
constexpr int kMostSpared = 100;
// A longer time between two manifests may be a leap of all clocks, so it counts as downtime.
constexpr int64_t kLongestRoundMs = to_ms(1min);
// Below this feature level a node of release 0.11.0 may keep the cluster's time, which it lets one boot clock move. It
// may also lead, and then ends overrides by their dates.
constexpr FeatureLevel kSoundTimeLevel = 4;

bool is_dated(const pb::Override& entry) { return entry.about().start_unix_ms() != 0; }

// An entry with no lifetime comes from a backup or an earlier release. Only the calendar says how long ago it was set,
// so all that time counts as downtime. A calendar that is slow just now cannot leave it more than its whole duration.
void adopt(Moment now, pb::Override& entry) {
  const v1::Override& about = entry.about();
  const bool is_before_setting =
      !is_dated(entry) && now.unix_ms < about.set_unix_ms() && about.set_unix_ms() < about.expires_unix_ms();
  const int64_t slow_ms = is_before_setting ? about.set_unix_ms() - now.unix_ms : 0;
  entry.set_end_stamp_ms(to_ms(now.date_of(about.expires_unix_ms() - slow_ms)));
  pb::Override::Lifetime& lifetime = *entry.mutable_lifetime();
  lifetime.set_counted_stamp_ms(to_ms(now.stamp));
  lifetime.set_lead_ms(now.lead_ms());
  lifetime.set_first_end_unix_ms(about.expires_unix_ms());
  lifetime.set_down_ms(std::max<int64_t>(now.unix_ms - entry.about().set_unix_ms(), 0));
}

// In an upgrade an override keeps the lead that it was set with. All time counts as downtime then, so with the lead of
// fast clocks its end would recede as fast as time passes.
void count_downtime(const pb::Timeline& before, int64_t resumed_ms, bool is_in_upgrade,
                    pb::Override::Lifetime& lifetime) {
  if (resumed_ms <= lifetime.counted_stamp_ms()) return;
  int64_t down_from_ms = lifetime.counted_stamp_ms();
  // An order that comes back after a fork may have missed an earlier outage too.
  const bool is_of_last_run = before.resumed_stamp_ms() <= down_from_ms;
  if (is_of_last_run && before.noted_stamp_ms() < resumed_ms && before.noted_stamp_ms() >= down_from_ms) {
    down_from_ms = before.noted_stamp_ms();
    if (!is_in_upgrade) lifetime.set_lead_ms(std::max(lifetime.lead_ms(), before.lead_ms()));
  }
  lifetime.set_down_ms(lifetime.down_ms() + resumed_ms - down_from_ms);
  lifetime.set_counted_stamp_ms(resumed_ms);
}

// A calendar that has gone back may have been ahead when it told the downtime, so as much of that does not count.
Stamp end_by_duration(const pb::Override& entry, Moment now) {
  const pb::Override::Lifetime& lifetime = entry.lifetime();
  return stamp_from_ms(entry.end_stamp_ms() +
                       std::clamp<int64_t>(lifetime.lead_ms() - now.lead_ms(), 0, lifetime.down_ms()));
}

// In an upgrade only the calendar can be believed, so all time counts as downtime, and no date moves earlier.
void bring_up_to_date(const pb::Timeline& before, int64_t resumed_ms, Moment now, bool is_in_upgrade, bool has_lapsed,
                      pb::Override& entry) {
  // A backup by release 0.11.0 leaves out only the stamp.
  if (!entry.has_lifetime() || entry.end_stamp_ms() == 0) adopt(now, entry);
  pb::Override::Lifetime& lifetime = *entry.mutable_lifetime();
  const int64_t all_time_ms = lifetime.down_ms() + std::max<int64_t>(to_ms(now.stamp) - lifetime.counted_stamp_ms(), 0);
  count_downtime(before, resumed_ms, is_in_upgrade, lifetime);
  int64_t end_unix_ms = now.at(end_by_duration(entry, now)).unix_ms;
  // One that has lapsed would otherwise be kept for as long as the upgrade lasts.
  if (is_in_upgrade && !has_lapsed) {
    lifetime.set_down_ms(all_time_ms);
    lifetime.set_counted_stamp_ms(to_ms(now.stamp));
    end_unix_ms = std::max(now.at(end_by_duration(entry, now)).unix_ms, lifetime.first_end_unix_ms());
  }
  if (!is_dated(entry) && std::abs(end_unix_ms - entry.about().expires_unix_ms()) > kLeastMoveMs)
    entry.mutable_about()->set_expires_unix_ms(end_unix_ms);
}

bool has_ended(const pb::Override& entry, int64_t calendar_ms, Moment now) {
  return is_dated(entry) ? entry.about().expires_unix_ms() <= calendar_ms : end_by_duration(entry, now) <= now.stamp;
}

// Drops the lapsed overrides that have had their time. The last to lapse are the first to be spared.
void drop_outlived(pb::OverrideTable& table, Stamp now) {
  for (int index = table.lapsed_size() - 1; index >= 0; --index) {
    const pb::Override& entry = table.lapsed(index);
    const int64_t spare_ms = is_dated(entry) && table.lapsed_size() - index <= kMostSpared ? kSpareMs : 0;
    if (to_ms(now) >= entry.end_stamp_ms() + entry.lifetime().down_ms() + spare_ms)
      table.mutable_lapsed()->DeleteSubrange(index, 1);
  }
}

// Any later change of its name has already removed it from the lapsed ones, so it is the newest.
void bring_back(pb::OverrideTable& table, const pb::Override& lapsed) {
  auto& entries = *table.mutable_overrides();
  const auto has_its_name = [&](const pb::Override& entry) { return entry.about().name() == lapsed.about().name(); };
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_its_name), entries.end());
  enter_override(table, lapsed, table.void_through());
}

}  // namespace

void begin_lifetime(Moment set, pb::Override& entry) {
  // Below feature level 3 a moment has no run, and its stamp is only the calendar.
  if (set.run != 0) adopt(set, entry);
}

void copy_lifetime(const pb::Override& copy, pb::Override& entry) {
  entry.mutable_about()->set_set_unix_ms(copy.about().set_unix_ms());
  entry.mutable_about()->set_expires_unix_ms(copy.about().expires_unix_ms());
  entry.set_end_stamp_ms(copy.end_stamp_ms());
  entry.clear_lifetime();
  if (copy.has_lifetime()) *entry.mutable_lifetime() = copy.lifetime();
}

void time_overrides(pb::Manifest& manifest, const pb::Timeline& before, Calendar::Bounds calendar, Stamp stamp) {
  pb::OverrideTable& table = *manifest.mutable_overrides();
  if (level_of(manifest) < kClusterTimeLevel) return expire_overrides(table, calendar.earliest_ms);
  const Moment now{stamp, to_ms(stamp) + manifest.timeline().lead_ms()};
  const bool is_in_upgrade = level_of(manifest) < kSoundTimeLevel;
  int64_t resumed_ms = manifest.timeline().resumed_stamp_ms();
  if (to_ms(stamp) - std::max(resumed_ms, before.noted_stamp_ms()) > kLongestRoundMs) resumed_ms = to_ms(stamp);
  for (pb::Override& lapsed : std::exchange(*table.mutable_lapsed(), {})) {
    bring_up_to_date(before, resumed_ms, now, is_in_upgrade, /*has_lapsed=*/true, lapsed);
    if (has_ended(lapsed, calendar.latest_ms, now)) {
      *table.add_lapsed() = std::move(lapsed);
    } else {
      bring_back(table, lapsed);
    }
  }
  for (pb::Override& entry : *table.mutable_overrides()) {
    if (!is_active(entry)) continue;
    bring_up_to_date(before, resumed_ms, now, is_in_upgrade, /*has_lapsed=*/false, entry);
    v1::Override& about = *entry.mutable_about();
    if (is_dated(entry))
      about.set_in_effect(about.start_unix_ms() <= (about.in_effect() ? calendar.latest_ms : calendar.earliest_ms));
    if (!has_ended(entry, calendar.earliest_ms, now)) continue;
    *table.add_lapsed() = entry;
    end_override(entry);
  }
  drop_outlived(table, stamp);
}

pb::OverrideTable overrides_to_carry(const pb::Manifest& manifest) {
  pb::OverrideTable table = manifest.overrides();
  for (const pb::Override& lapsed : std::exchange(*table.mutable_lapsed(), {})) bring_back(table, lapsed);
  for (pb::Override& entry : *table.mutable_overrides()) {
    const int64_t end_as_set_ms = entry.lifetime().first_end_unix_ms();
    if (is_active(entry) && !is_dated(entry) && end_as_set_ms > entry.about().expires_unix_ms() + kLeastMoveMs) {
      entry.mutable_about()->set_expires_unix_ms(end_as_set_ms);
    }
    entry.clear_end_stamp_ms();
    entry.clear_lifetime();
  }
  return table;
}

}  // namespace kestrel::snapshot
