// Which traffic a snapshot's slots are made from.
//
// Making a slot takes as long as staging a snapshot, and a departure gains next to nothing from the last few seconds of
// traffic. So on a large map each region's slots go by an earlier seal, its *forecast*, which many snapshots share.
//
// Invariant: a slot's weights follow from its snapshot's manifest and the blobs which that keeps. Today's traffic and
// the week come from the forecast, which is at most kMostForecastLag old. Overrides come from the manifest's own table,
// so they start and end in slots as they do in live answers. An answer is dated by its forecast.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/stamp.h"
#include "map/map.h"
#include "snapshot/snapshot.h"
#include "store/manifest.h"

namespace kestrel::snapshot {

// A region gets a new forecast once in each period. Regions take turns, so that few slots are in memory twice.
constexpr Duration kForecastPeriod = 45s;
// For so long a forecast is named as the next, before answers go by it.
constexpr Duration kForecastNotice = 8s;
// Snapshots that follow each other within the longest period never reach this.
constexpr Duration kMostForecastLag = 65s;
static_assert(kForecastPeriod + timers::kMaxSnapshotPeriod < kMostForecastLag);
// A probe is in the nearest slot in time, even if its owner is lost and the period is the longest.
static_assert(timers::kLostOwnersProbesInSnapshotWithin + kMostForecastLag + 2 * timers::kMaxSnapshotPeriod +
                  timers::kSpreadAllowance <=
              timers::kProbeInSnapshotWithin);
// The slots of a smaller map are made in a few milliseconds, and so go by the newest seals.
constexpr size_t kLeastSegmentsForForecasts = 500'000;

// Null if the region's slots go by its seal.
const pb::Forecast* forecast_of(const pb::Manifest& manifest, RegionId region);
// The forecast's seal, or else the region's.
const pb::Seal& seal_for_slots(const pb::Manifest& manifest, RegionId region);

// For the publisher, once a manifest has its seals and overrides, and still has the forecasts of the last snapshot of
// its map. `complete` says for each region before when its seal has every batch, if that is known.
void advance_forecasts(const map::Map& map, pb::Manifest& manifest, Stamp now,
                       std::span<const std::optional<Stamp>> complete);

// The manifest as it will be once each next forecast has taken its place. Empty if none is named.
std::optional<pb::Manifest> with_next_forecasts(const pb::Manifest& manifest);

// Those of the current and the next forecasts, which are kept for as long as the snapshot is.
std::vector<store::BlobHash> blobs_of_forecasts(const pb::Manifest& manifest);

// A snapshot whose seals are the forecasts', with their ages and places. It only serves to date answers.
Snapshot as_of_forecasts(const Snapshot& snapshot);

}  // namespace kestrel::snapshot
