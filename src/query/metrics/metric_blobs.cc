#include "query/metrics/metric_blobs.h"

#include <set>

#include "snapshot/format.h"
#include "snapshot/weights/forecast_seals.h"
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
      if (const store::BlobHash jams = snapshot::seal_for_slots(manifest, region).jams(); jams != 0)
        wanted[jams] = region;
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

Result<MetricBlobs::SpeedsPtr> MetricBlobs::today(const Staged& live, RegionId region, const MetricId& metric) const {
  const snapshot::pb::Manifest& manifest = live.snapshot->manifest;
  if (!snapshot::lags_behind_seal(manifest, region, metric)) return live.speeds[region];
  return speeds_of(live, region, snapshot::seal_for_slots(manifest, region));
}

// A forecast's speeds were the live ones when it was first named, so only a node that missed that snapshot reads blobs.
Result<MetricBlobs::SpeedsPtr> MetricBlobs::speeds_of(const Staged& staged, RegionId region,
                                                      const snapshot::pb::Seal& seal) const {
  if (snapshot::speed_blobs(seal) == snapshot::speed_blobs(staged.snapshot->seal(region))) return staged.speeds[region];
  const SpeedsName name{staged.map_key, region, snapshot::speed_blobs(seal)};
  if (const std::scoped_lock lock{mutex_}; forecasts_.contains(name)) return forecasts_.at(name);
  const auto fetch = [&](store::BlobHash hash) { return feed_.blob(hash, region); };
  return snapshot::read_speeds(staged.costs.map(), region, seal, fetch).map([](snapshot::RegionSpeeds speeds) {
    return std::make_shared<const snapshot::RegionSpeeds>(std::move(speeds));
  });
}

void MetricBlobs::keep_forecasts(std::span<const StagedPtr> snapshots) {
  std::set<SpeedsName> wanted;
  bool is_silent = false;
  const auto keep = [&](const Staged& staged, RegionId region, const snapshot::pb::Seal& seal) {
    const SpeedsName name{staged.map_key, region, snapshot::speed_blobs(seal)};
    if (!wanted.insert(name).second || is_silent) return;
    const Result<SpeedsPtr> speeds = speeds_of(staged, region, seal);
    is_silent = !speeds && is_silence(speeds.error().code);
    const std::scoped_lock lock{mutex_};
    if (speeds) forecasts_[name] = *speeds;
  };
  for (const StagedPtr& staged : snapshots) {
    const snapshot::pb::Manifest& manifest = staged->snapshot->manifest;
    for (const RegionId region : staged->regions()) {
      if (snapshot::forecast_of(manifest, region) == nullptr) continue;
      const snapshot::pb::RegionForecasts& own = manifest.forecasts(static_cast<int>(region.value));
      keep(*staged, region, own.current().seal());
      if (own.has_next()) keep(*staged, region, own.next().seal());
    }
  }
  const std::scoped_lock lock{mutex_};
  std::erase_if(forecasts_, [&](const auto& speeds) { return !wanted.contains(speeds.first); });
}

// Only this changes `kept_` and `forecasts_`. What fails is tried again at the next snapshot.
void MetricBlobs::fetch_wanted() {
  is_due_ = false;
  keep_forecasts(shelf_.all());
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
