#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/loop_thread.h"
#include "snapshot/spreading/feed.h"

namespace kestrel::web {

// The newest snapshot's speeds, fetched a region at a time as they are asked for. Holds at most two bytes a segment.
// For one thread, which it blocks for bounded times. Borrows the map.
class LiveSpeeds {
 public:
  LiveSpeeds(const map::Map& map, const std::string& node_url, const net::Credentials& credentials);
  ~LiveSpeeds() { thread_.stop(); }

  // Moves on to the newest snapshot.
  void advance();
  // Empty if there is no snapshot, or if the region's speeds could not be fetched since the last advance.
  std::optional<map::Speed> of(SegmentId id);

 private:
  struct Region {
    bool asked = false;
    snapshot::SealedSpeeds speeds;
  };

  void fetch(RegionId id);

  const map::Map& map_;
  net::LoopThread thread_;
  snapshot::Feed feed_;
  snapshot::SnapshotPtr snapshot_;
  IdVector<RegionId, Region> regions_;
};

}  // namespace kestrel::web
