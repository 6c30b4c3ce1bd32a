#include "snapshot/publishing/pace.h"

#include <algorithm>

#include "snapshot/format.h"
#include "snapshot/map_history.h"

namespace kestrel::snapshot {

void Pace::begin_round(pb::Manifest& manifest, Instant now) {
  rest_ = now >= calm_from_ && level_of(manifest) >= kRestLevel ? wanted_ : 0s;
  manifest.set_rest_ms(to_ms(rest_));
}

bool shows_trouble(const Snapshot& snapshot) {
  const auto is_undated = [](const Freshness& region) { return !region.complete_as_of || region.clocks_disagree; };
  const auto may_starve = [&](Profile profile) { return snapshot.places_for(profile).may_soon_starve(); };
  return !next_map(snapshot.manifest).empty() || !snapshot.manifest.week_offers().empty() ||
         std::ranges::any_of(snapshot.freshness, is_undated) || std::ranges::any_of(kProfiles, may_starve);
}

}  // namespace kestrel::snapshot
