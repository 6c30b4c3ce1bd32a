#include "query/reply/citation.h"

#include "snapshot/source_dates.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::query {
namespace {

std::string reason_at(const snapshot::PlaceIndex::Oldest& oldest, Instant now, Duration limit) {
  if (oldest.unknown) {
    return fmt::format("the roads around {:.3f},{:.3f} have had no recent probes, or too few", oldest.unknown->lon(),
                       oldest.unknown->lat());
  }
  if (oldest.as_of >= now - limit) return {};
  return fmt::format("the traffic around {:.3f},{:.3f} is {} s old: its feed is silent or late, or has collapsed",
                     oldest.point.lon(), oldest.point.lat(), to_ms(now - oldest.as_of) / 1000);
}

// A jam or a vendor's file was some minutes old when it was sealed, so a region whose seals have stopped is too old
// that much sooner.
std::string reason_in_jams(const snapshot::Snapshot& snapshot, RegionId region, Instant now) {
  const snapshot::pb::Seal& seal = snapshot.seal(region);
  const int64_t jam_ms = seal.places().jam_age_ms();
  int64_t oldest_ms = jam_ms;
  for (const snapshot::pb::VendorPlaces& vendor : seal.vendors()) {
    if (stamp_from_ms(vendor.stamp_ms()) == snapshot::SourceDates::kUnknownAge)
      return fmt::format("region {} has a vendor's speeds whose age is unknown since a restart or a restore", region);
    oldest_ms = std::max(oldest_ms, to_ms(snapshot::made_at(seal)) - vendor.stamp_ms());
  }
  const Duration age = now - snapshot.freshness[region].complete_as_of.value_or(now) + oldest_ms * 1ms;
  if (age <= snapshot::kDegradedAfter) return {};
  return fmt::format("region {} has {} {} s ago: it has a backlog, or this node is cut off", region,
                     oldest_ms == jam_ms ? "a jam that was last heard of" : "a vendor's speeds that were measured",
                     to_ms(age) / 1000);
}

void for_each_region(const snapshot::Snapshot& snapshot, const Grounds& grounds, const auto& count) {
  for (const RegionId region : grounds.regions) count(region);
  if (grounds.regions.empty()) {
    for (const RegionId region : snapshot.freshness.ids()) {
      if (snapshot::profile_of(snapshot.seal(region)) == grounds.profile) count(region);
    }
  }
}

// What an answer's speeds come from.
struct Sources {
  bool has_today = false;
  // One that it would need the week of.
  RegionId unlearned;
};

Sources sources_of(const snapshot::Snapshot& snapshot, const Grounds& grounds) {
  if (!has_live_traffic(grounds.profile)) return {};
  if (!grounds.slot) return {.has_today = true};
  Sources sources;
  for_each_region(snapshot, grounds, [&](RegionId region) {
    const snapshot::ForecastBasis basis =
        snapshot::forecast_basis(snapshot.manifest, region, grounds.slot->start_unix_ms);
    sources.has_today |= basis.uses_today;
    if (!basis.has_history) sources.unlearned = region;
  });
  return sources;
}

}  // namespace

void cite(const snapshot::Snapshot& snapshot, Grounds grounds, Instant now, Duration degraded_after,
          v1::Snapshot& citation) {
  citation.set_id(snapshot.id());
  citation.set_map(snapshot.manifest.map());
  if (grounds.profile != Profile::kCar) citation.set_metric(std::string{name_of(grounds.profile)});
  if (!grounds.uses_traffic) return;
  const Sources sources = sources_of(snapshot, grounds);
  const bool is_live = sources.has_today;
  const snapshot::Snapshot& dating = snapshot.dating(is_live && grounds.slot);
  const snapshot::PlaceIndex::Oldest places =
      is_live ? dating.places_for(grounds.profile).oldest_of(grounds.points, grounds.passed)
              : snapshot::PlaceIndex::Oldest{};
  if (const snapshot::PlaceIndex& index = dating.places_for(grounds.profile); is_live && index.has_vendors()) {
    index.name_vendors(grounds.points, citation);
    index.name_vendors(grounds.passed, citation);
  }
  Instant oldest = std::min(now, places.as_of);
  std::string reason;
  const auto count = [&](RegionId region) {
    snapshot::Freshness freshness = dating.freshness[region];
    if (is_live && freshness.complete_as_of) *freshness.complete_as_of -= dating.seal(region).loan_lag_ms() * 1ms;
    if (!grounds.points.empty() || !is_live) freshness.fixes_as_of = now;
    oldest = std::min({oldest, freshness.complete_as_of.value_or(now), freshness.fixes_as_of.value_or(now)});
    if (reason.empty()) reason = freshness.degraded_reason(region, now, degraded_after);
    if (reason.empty() && is_live) reason = reason_in_jams(dating, region, now);
    if (reason.empty() && snapshot.is_overdue(region, now))
      reason = fmt::format("an override should have started or ended in region {}, whose snapshots are late", region);
  };
  for_each_region(snapshot, grounds, count);
  if (reason.empty()) reason = reason_at(places, now, degraded_after);
  if (reason.empty() && !is_live && sources.unlearned.valid()) {
    reason = fmt::format("region {} {}", sources.unlearned,
                         snapshot::is_damaged(snapshot.seal(sources.unlearned).week())
                             ? "has a damaged week; import its history again"
                             : "has not yet learned its week, so its roads count as free");
  }
  if (reason.empty() && !is_live && has_live_traffic(grounds.profile)) {
    if (const std::optional<Coordinate> point = snapshot.places_for(grounds.profile).without_history(grounds.points))
      reason = fmt::format("the week has no history around {:.3f},{:.3f}", point->lon(), point->lat());
  }
  if (!reason.empty()) {
    citation.set_degraded(true);
    citation.set_degraded_reason(std::move(reason));
  }
  citation.set_age_ms(to_ms(now - oldest));
}

}  // namespace kestrel::query
