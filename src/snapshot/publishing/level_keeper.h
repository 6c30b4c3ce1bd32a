#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "cluster/view.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// Decides the feature level of a leader's manifests. It rises to the lowest that a node has, and never falls.
// That shuts older nodes out for good, so one that has only gone silent still counts.
class LevelKeeper {
 public:
  // Only 0.10.0 and later releases may share a cluster with this one. So the first snapshot that is made on an older
  // store has that release's level, and no code writes or serves for the nodes of an earlier one.
  static constexpr FeatureLevel kLeastLevel = 2;
  // A node that only restarts or stalls, or that a new leader has not heard yet, is back within this time.
  static constexpr Duration kSettling = 10s;
  // For a node that went without stopping or being drained. `kestrel status` lists it for as long.
  static constexpr Duration kSilentNodeAwaited = 10min;

  // Call it often, also while another node leads.
  void observe(const cluster::ClusterView& view, Instant now);
  // An upgrade restarts every ingest node, so the manifests carry the silent nodes from one leader to the next.
  void recall(const pb::Manifest& manifest, Instant now);
  void write(pb::Manifest& manifest, Instant now) const;
  // `last` is empty for a cluster's first snapshot, which waits for nobody.
  FeatureLevel next(std::optional<FeatureLevel> last, Instant now) const;

 private:
  struct Seen {
    bool is_awaited(Instant now) const { return !is_leaving && now - at <= kSilentNodeAwaited; }

    FeatureLevel level = 0;
    Instant at;
    bool is_live = false;
    // It was stopped or drained.
    bool is_leaving = false;
  };

  void find_lowest(Instant now);

  // The key is the node's name.
  std::map<std::string, Seen> nodes_;
  bool is_view_empty_ = true;
  FeatureLevel lowest_ = 0;
  Instant lowest_since_;
};

}  // namespace kestrel::snapshot
