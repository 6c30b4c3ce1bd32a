#include "query/metrics/metric_blobs.h"

#include "snapshot/format.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::query {
namespace {

// Each with the region whose replicas want it, if it is only one's.
std::map<store::BlobHash, RegionId> wanted_by(const Shelf& shelf) {
  std::map<store::BlobHash, RegionId> wanted;
  for (const StagedPtr& staged : shelf.all()) {
    const snapshot::pb::Manifest& manifest = staged->snapshot->manifest;
    for (const RegionId region : staged->regions()) {
      for (const store::BlobHash hash : snapshot::forecast_blobs(manifest, region)) wanted[hash] = region;
      for (const store::BlobHash hash : snapshot::override_blobs(manifest, region)) wanted[hash] = {};
      if (const store::BlobHash jams = staged->snapshot->seal(region).jams(); jams != 0) wanted[jams] = region;
    }
  }
  return wanted;
}

}  // namespace

void MetricBlobs::follow_shelf() {
  if (!is_due_.exchange(true)) fetcher_.loop().post([this] { fetch_wanted(); });
}

Result<store::Bytes> MetricBlobs::get(store::BlobHash hash) const {
  if (const std::scoped_lock lock{mutex_}; kept_.contains(hash)) return kept_.at(hash);
  return feed_.blob(hash);
}

// Only this changes `kept_`. What fails is tried again at the next snapshot.
void MetricBlobs::fetch_wanted() {
  is_due_ = false;
  const std::map<store::BlobHash, RegionId> wanted = wanted_by(shelf_);
  for (const auto& [hash, region] : wanted) {
    if (kept_.contains(hash)) continue;
    const Result<store::Bytes> blob = feed_.blob(hash, region);
    if (!blob && is_silence(blob.error().code)) break;
    const std::scoped_lock lock{mutex_};
    if (blob) kept_[hash] = *blob;
  }
  const std::scoped_lock lock{mutex_};
  std::erase_if(kept_, [&](const auto& blob) { return !wanted.contains(blob.first); });
}

}  // namespace kestrel::query
