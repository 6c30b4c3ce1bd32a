// How tools get snapshots.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/metric.h"
#include "map/map.h"
#include "net/loop_thread.h"
#include "snapshot/spreading/feed.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::snapshot {

// A snapshot with all that it takes to recompute its answers.
struct WholeSnapshot : Conditions {
  // Takes the live metric to another. Fails as conditions_under does.
  Result<WholeSnapshot> under(const MetricId& metric) const;

  SnapshotPtr snapshot;
  // It may borrow the Reader.
  BlobSource blobs;
};

// Gives the map with an id.
using MapSource = std::function<Result<map::Map>(const std::string& map_id)>;

// Reads whole snapshots through any of a cluster's nodes. Every call blocks, and may be made from any thread.
class Reader {
 public:
  // Where the cluster asks for a token, this needs the admin's.
  Reader(MapSource maps, std::vector<std::string> urls, const net::Credentials& credentials = {});
  ~Reader();

  // What a node last heard of is the newest only if a majority says so. Fails without one, and names that last.
  Result<SnapshotId> newest_id() const;
  // Id 0 asks for the node's last. These fail as Feed does, and `read` also as the source of maps does.
  Result<SnapshotPtr> find(SnapshotId id) const { return feed_.find(id); }
  Result<WholeSnapshot> read(SnapshotId id) const;
  Result<pb::SnapshotIds> kept_ids() const { return feed_.kept_ids(); }

 private:
  MapSource maps_;
  net::LoopThread thread_;
  Feed feed_;
};

}  // namespace kestrel::snapshot
