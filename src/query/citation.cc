#include "query/citation.h"

namespace kestrel::query {

void cite(const snapshot::Snapshot& snapshot, std::span<const RegionId> regions, Instant now, Duration degraded_after,
          v1::Snapshot& citation) {
  Instant oldest = now;
  const auto count = [&](RegionId region) {
    const snapshot::Freshness& freshness = snapshot.freshness[region];
    oldest = std::min({oldest, freshness.complete_as_of.value_or(now), freshness.fixes_as_of.value_or(now)});
    if (citation.degraded()) return;
    if (std::string reason = freshness.degraded_reason(region, now, degraded_after); !reason.empty()) {
      citation.set_degraded(true);
      citation.set_degraded_reason(std::move(reason));
    }
  };
  for (const RegionId region : regions) count(region);
  if (regions.empty()) {
    for (const RegionId region : snapshot.freshness.ids()) count(region);
  }
  citation.set_id(snapshot.id());
  citation.set_map(snapshot.manifest.map());
  citation.set_age_ms(to_ms(now - oldest));
}

}  // namespace kestrel::query
