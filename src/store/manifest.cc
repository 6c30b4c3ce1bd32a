#include "store/manifest.h"

#include <algorithm>

#include "store/store.pb.h"

namespace kestrel::store {

Manifest Manifest::from(const pb::Manifest& stored) {
  return {.id = stored.id(),
          .coverage = IdVector<RegionId, Coverage>(stored.coverage().begin(), stored.coverage().end()),
          .blobs = {stored.blobs().begin(), stored.blobs().end()},
          .recent_blobs = {stored.recent_blobs().begin(), stored.recent_blobs().end()},
          .payload = stored.payload(),
          .map = MapKey{stored.map()},
          .term = stored.term(),
          .seen_below = stored.seen_below(),
          .replayed_from = stored.has_replayed_from() ? std::optional{Coverage{stored.replayed_from()}} : std::nullopt,
          .fleeting_blobs = {stored.fleeting_blobs().begin(), stored.fleeting_blobs().end()}};
}

void Manifest::save(pb::Manifest& stored) const {
  stored.Clear();
  stored.set_id(id);
  for (const Coverage& region : coverage) region.save(*stored.add_coverage());
  stored.mutable_blobs()->Add(blobs.begin(), blobs.end());
  stored.mutable_recent_blobs()->Add(recent_blobs.begin(), recent_blobs.end());
  stored.set_payload(payload);
  stored.set_map(map.value);
  stored.set_term(term);
  stored.set_seen_below(seen_below);
  if (replayed_from) replayed_from->save(*stored.mutable_replayed_from());
  stored.mutable_fleeting_blobs()->Add(fleeting_blobs.begin(), fleeting_blobs.end());
}

bool Manifest::is_fleeting(BlobHash blob) const { return std::ranges::binary_search(fleeting_blobs, blob); }

bool Manifest::follows(const Manifest& earlier) const {
  if (id <= earlier.id || term < earlier.term || (seen_below != 0 && earlier.id >= seen_below)) return false;
  if (map != earlier.map) {
    const auto has_probes = [probes = earlier.probes_anywhere()](const Coverage& one) { return one.covers(probes); };
    return !coverage.empty() && std::ranges::all_of(coverage, has_probes) &&
           std::prev(coverage.end())->covers(earlier.covered_anywhere());
  }
  return std::ranges::equal(coverage, earlier.coverage,
                            [](const Coverage& now, const Coverage& before) { return now.covers(before); });
}

Coverage Manifest::covered_everywhere() const {
  if (coverage.empty()) return {};
  Coverage common = coverage.front();
  for (const Coverage& region : coverage) common.intersect(region);
  return common;
}

Coverage Manifest::dispensable() const {
  Coverage common = covered_everywhere();
  if (replayed_from) common.intersect(*replayed_from);
  return common;
}

Coverage Manifest::covered_anywhere() const {
  Coverage any;
  for (const Coverage& region : coverage) any.extend(region);
  return any;
}

Coverage Manifest::probes_anywhere() const {
  Coverage any;
  for (size_t region = 0; region + 1 < coverage.size(); ++region) any.extend(coverage[RegionId{region}]);
  return any;
}

}  // namespace kestrel::store
