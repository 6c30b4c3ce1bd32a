// How query nodes get snapshots.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/view_source.h"
#include "net/router.h"
#include "snapshot/sealed_speeds.h"
#include "snapshot/snapshot.h"
#include "store/disk.h"

namespace kestrel::snapshot {

struct FeedOptions {
  // The ingest nodes. Any one of them is enough.
  std::vector<std::string> source_urls;
  // Optional, and borrowed. With both, the feed follows changes of ingest nodes and shares fetching with its peers.
  const cluster::ViewSource* views = nullptr;
  std::string self_name;
  // How many of the latest snapshots it holds, if not the usual few dozen. Each has every place of the whole map.
  std::optional<size_t> recent;
};

// Hears of each committed snapshot within a round trip, and fetches its parts. Every method may be called
// from any thread. Destroy it on its loop, or after that has stopped.
class Feed {
 public:
  Feed(net::Loop& loop, const FeedOptions& options);
  ~Feed();

  // Answers peers' and tools' calls for snapshots. Every query node must; TrafficRole and IngestRole do it themselves.
  void serve(net::Router& router);

  // Null until one is heard of. Ids only rise.
  SnapshotPtr newest() const;
  // Calls `listener` on the feed's loop whenever newest() has changed. It must not block, and is never removed.
  void on_newest(std::function<void(const SnapshotPtr&)> listener);

  // Ends the blocking calls below, now and in future, so that a node can shut down.
  void cancel();

  // The rest block for a bounded time, so they are for any thread but the loop's. They fail with `not_found` for what
  // was never committed or is no longer kept, with `unavailable` if no source answers, and with `canceled`.

  // A snapshot more than a few minutes old comes with unknown ages.
  Result<SnapshotPtr> find(SnapshotId id) const;
  // Every snapshot that the cluster still keeps, ascending.
  Result<pb::SnapshotIds> kept_ids() const;
  // One for each of the region's segments, overrides included. Fails as check_map does.
  Result<RegionSpeeds> speeds(const map::Map& map, const Snapshot& snapshot, RegionId region) const;
  // Brings `known` to that snapshot, and fetches only what it lacks.
  Result<> update(const map::Map& map, const Snapshot& snapshot, RegionId region, SealedSpeeds& known) const;
  // Starts to fetch what that will ask for within seconds, and returns at once.
  void prefetch(const Snapshot& snapshot, RegionId region, const SealedSpeeds& known) const;
  // Fetches the borders of all `regions` at once, in the form that overlay::BorderCosts::from_bytes takes.
  Result<std::vector<std::string>> borders(const Snapshot& snapshot, std::span<const RegionId> regions) const;
  // Null if the region has none.
  Result<std::shared_ptr<const map::Barriers>> barriers(const map::Map& map, const Snapshot& snapshot,
                                                        RegionId region) const;
  // With a region, it comes by way of that one's replicas only.
  Result<store::Bytes> blob(store::BlobHash hash, RegionId region = {}) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::snapshot
