#pragma once

#include <map>
#include <mutex>

#include "net/loop_thread.h"
#include "query/staging/shelf.h"
#include "snapshot/spreading/feed.h"
#include "store/manifest.h"

namespace kestrel::query {

// The weeks, overrides and forecasts that the held regions' departures are made from. They are fetched before any call
// asks, so that none waits for an ingest node, or fails without one.
// Every method may be called from any thread.
class MetricBlobs {
 public:
  using SpeedsPtr = std::shared_ptr<const snapshot::RegionSpeeds>;

  // Borrows the shelf and the feed, which must outlive it.
  MetricBlobs(const Shelf& shelf, const snapshot::Feed& feed) : shelf_(shelf), feed_(feed) {}

  // Starts to fetch what the shelf's snapshots need, and to drop the rest.
  void follow_shelf();
  // Blocks if it is not there yet.
  Result<store::Bytes> get(store::BlobHash hash) const;
  // What MetricRecipe::speeds takes for a held region. It blocks likewise.
  Result<SpeedsPtr> today(const Staged& live, RegionId region, const MetricId& metric) const;

 private:
  // A region, and the blobs that give its speeds. Those count from free flow, so they mean other speeds on another map.
  using SpeedsName = std::tuple<MapKey, RegionId, std::vector<store::BlobHash>>;

  void fetch_wanted();
  void keep_forecasts(std::span<const StagedPtr> snapshots);
  Result<SpeedsPtr> speeds_of(const Staged& staged, RegionId region, const snapshot::pb::Seal& seal) const;

  const Shelf& shelf_;
  const snapshot::Feed& feed_;
  mutable std::mutex mutex_;
  std::map<store::BlobHash, store::Bytes> kept_;
  std::map<SpeedsName, SpeedsPtr> forecasts_;
  std::atomic<bool> is_due_ = false;
  net::LoopThread fetcher_{"metric-blobs"};
};

}  // namespace kestrel::query
