// How tools get snapshots.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "map/map.h"
#include "net/loop_thread.h"
#include "snapshot/feed.h"

namespace kestrel::snapshot {

// Reads whole snapshots through any of a cluster's nodes. Every call blocks, and may be made from any thread.
class Reader {
 public:
  // Where the cluster asks for a token, this needs the admin's.
  Reader(map::Map map, std::vector<std::string> urls, const net::Credentials& credentials = {});
  ~Reader();

  // Id 0 asks for the newest. Fails with `failed_precondition` for a snapshot of another map, and else as Feed does.
  Result<SnapshotPtr> find(SnapshotId id) const;
  Result<std::vector<SnapshotId>> kept_ids() const { return feed_.kept_ids(); }
  // The speed of every segment of the map, for Map::weight.
  Result<IdVector<SegmentId, map::Speed>> all_speeds(SnapshotId id) const;

 private:
  map::Map map_;
  net::LoopThread thread_;
  Feed feed_;
};

}  // namespace kestrel::snapshot
