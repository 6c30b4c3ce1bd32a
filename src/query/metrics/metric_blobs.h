#pragma once

#include <map>
#include <mutex>

#include "net/loop_thread.h"
#include "query/staging/shelf.h"
#include "snapshot/spreading/feed.h"
#include "store/manifest.h"

namespace kestrel::query {

// The weeks and overrides that the held regions' departures are made from. They are fetched before any call asks, so
// that none waits for an ingest node, or fails without one. Every method may be called from any thread.
class MetricBlobs {
 public:
  // Borrows both.
  MetricBlobs(const Shelf& shelf, const snapshot::Feed& feed) : shelf_(shelf), feed_(feed) {}

  // Starts to fetch what the shelf's snapshots need, and to drop the rest.
  void follow_shelf();
  // Blocks if it is not there yet.
  Result<store::Bytes> get(store::BlobHash hash) const;

 private:
  void fetch_wanted();

  const Shelf& shelf_;
  const snapshot::Feed& feed_;
  mutable std::mutex mutex_;
  std::map<store::BlobHash, store::Bytes> kept_;
  std::atomic<bool> is_due_ = false;
  net::LoopThread fetcher_{"metric-blobs"};
};

}  // namespace kestrel::query
