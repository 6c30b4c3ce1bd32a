// What a metric's speeds and barriers are. They follow from the snapshot alone, so nodes and tools get the same.
//
// An avoided road is closed to all but the cars that are on it. In a slot, a road is closed if a timed rule or an
// override closes it at any time, and slot_speeds.h gives its speed. The rules are those of the manifest's feature
// level, so any change to them needs a new level.
#pragma once

#include <map>

#include "closures/barred.h"
#include "snapshot/conditions.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::snapshot {

// Fails with `failed_precondition` if the snapshot has no such metric.
Result<> check_metric(const map::Map& map, const pb::Manifest& manifest, const MetricId& metric);

// Whether the metric needs the speeds of the region's forecast, and those are not the live ones.
bool lags_behind_seal(const pb::Manifest& manifest, RegionId region, const MetricId& metric);
Result<RegionSpeeds> read_speeds(const map::Map& map, RegionId region, const pb::Seal& seal, const BlobSource& blobs);

// Under two snapshots that give one key, a region has the same speeds and barriers in that metric.
uint64_t metric_key(const pb::Manifest& manifest, RegionId region, const MetricId& metric);

// For a metric that lacks the live costs. Calls fail as `blobs` does.
struct MetricRecipe {
  Result<closures::Barred> barred(RegionId region) const;
  // `today` has the forecast's speeds if the metric lags behind the seal, and else the live ones.
  Result<RegionSpeeds> speeds(RegionId region, const RegionSpeeds& today, Groundwork* known = nullptr) const;

  const map::Map& map;
  const pb::Manifest& manifest;
  const map::MapBarriers& live_barriers;
  const BlobSource& blobs;
  MetricId metric;
};

// The speeds of some regions' forecasts.
using KnownSpeeds = std::map<RegionId, RegionSpeeds>;

// Computes the conditions of the whole map under any metric.
Result<Conditions> conditions_under(const MetricId& metric, Conditions live, const pb::Manifest& manifest,
                                    const BlobSource& blobs, const KnownSpeeds& known = {});

// Those that a region's slots may read, besides its forecast_blobs, and the speeds and jams of seal_for_slots.
std::vector<store::BlobHash> override_blobs(const pb::Manifest& manifest, RegionId region);
// All that any of the snapshot's metrics may ask `blobs` for, if the forecasts' speeds are known.
std::vector<store::BlobHash> blobs_for_metrics(const pb::Manifest& manifest);

}  // namespace kestrel::snapshot
