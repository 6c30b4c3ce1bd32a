#include "snapshot/snapshot.h"

#include <algorithm>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overdue.h"
#include "snapshot/weights/forecast_seals.h"

namespace kestrel::snapshot {

using std::chrono::milliseconds;

std::optional<Instant> Freshness::as_of() const {
  if (!complete_as_of || !fixes_as_of || clocks_disagree) return std::nullopt;
  return std::min(*complete_as_of, *fixes_as_of);
}

std::string Freshness::degraded_reason(RegionId region, Instant now, Duration limit) const {
  const auto seconds_since = [now](Instant then) { return to_ms(now - then) / 1000; };
  if (clocks_disagree) {
    return fmt::format("the age of region {}'s traffic is unknown, as the ingest nodes' clocks disagree", region);
  }
  if (!complete_as_of) return fmt::format("the age of region {}'s traffic is unknown since a restart", region);
  if (now - *complete_as_of > limit) {
    return fmt::format("region {}'s traffic was last complete {} s ago: it has a backlog, or this node is cut off",
                       region, seconds_since(*complete_as_of));
  }
  if (!fixes_as_of) return fmt::format("region {} has had no recent probes", region);
  if (now - *fixes_as_of > limit) {
    return fmt::format("region {}'s latest probes are {} s old: its feed is silent or late", region,
                       seconds_since(*fixes_as_of));
  }
  return {};
}

pb::Ages to_ages(const Freshness& freshness, Instant request_arrived) {
  const auto age_ms = [&](Instant then) { return std::chrono::ceil<milliseconds>(request_arrived - then).count(); };
  pb::Ages ages;
  if (freshness.complete_as_of) ages.set_complete_ms(age_ms(*freshness.complete_as_of));
  if (freshness.fixes_as_of) ages.set_fixes_ms(age_ms(*freshness.fixes_as_of));
  ages.set_clocks_disagree(freshness.clocks_disagree);
  return ages;
}

Freshness from_ages(const pb::Ages& ages, Instant request_sent) {
  Freshness freshness{.clocks_disagree = ages.clocks_disagree()};
  if (ages.has_complete_ms()) freshness.complete_as_of = request_sent - milliseconds{ages.complete_ms()};
  if (ages.has_fixes_ms()) freshness.fixes_as_of = request_sent - milliseconds{ages.fixes_ms()};
  return freshness;
}

int64_t made_unix_ms_of(const pb::Manifest& manifest) {
  int64_t made_ms = 0;
  for (const pb::Seal& seal : manifest.seals()) made_ms = std::max(made_ms, seal.made_unix_ms());
  return made_ms > 0 ? made_ms : rough_unix_ms_of(manifest.id());
}

int64_t Snapshot::unix_ms_at(Instant now, int64_t own_unix_ms) const {
  if (!calendar_offset_ms) return std::max(own_unix_ms, made_unix_ms_of(manifest));
  const int64_t told_ms = to_ms(now.time_since_epoch()) + *calendar_offset_ms;
  return std::abs(own_unix_ms - told_ms) <= to_ms(500ms) ? own_unix_ms : told_ms;
}

Freshness Snapshot::freshness_of(RegionId region) const {
  Freshness own = freshness[region];
  if (!has_live_traffic(profile_of(seal(region)))) own.fixes_as_of = own.complete_as_of;
  return own;
}

std::optional<Instant> Snapshot::as_of() const {
  std::optional<Instant> oldest = Instant::max();
  // An empty optional is less than any instant.
  for (const RegionId region : freshness.ids()) oldest = std::min(oldest, freshness_of(region).as_of());
  return oldest;
}

void Snapshot::index_places(const pb::Manifest* live) {
  overdue = find_overdue(*this);
  std::vector<std::optional<Instant>> fixes_as_of(freshness.size());
  std::ranges::transform(freshness, fixes_as_of.begin(), &Freshness::fixes_as_of);
  std::vector<std::optional<Instant>> complete_as_of(freshness.size());
  std::ranges::transform(freshness, complete_as_of.begin(),
                         [](const Freshness& one) { return one.clocks_disagree ? std::nullopt : one.complete_as_of; });
  for (const Profile profile : kProfiles) {
    PlaceIndex& index = profile == Profile::kCar ? places : other_places[profile];
    index = PlaceIndex{manifest, fixes_as_of, profile, live};
    index.add_vendors(manifest, complete_as_of, profile);
  }
  if (!manifest.forecasts().empty()) forecasts = std::make_shared<const Snapshot>(as_of_forecasts(*this));
}

const Famine& Snapshot::famine() const {
  for (const Profile profile : kProfiles) {
    if (places_for(profile).famine().places > 0) return places_for(profile).famine();
  }
  return places.famine();
}

uint32_t owner_at(std::string_view url) { return static_cast<uint32_t>(hash64(url)); }

size_t Snapshot::regions_sealed_by(std::string_view url) const {
  return std::ranges::count(manifest.seals(), owner_at(url), &pb::Seal::owner);
}

}  // namespace kestrel::snapshot
