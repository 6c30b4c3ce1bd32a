#pragma once

#include <deque>
#include <span>

#include "cluster/control/replica_set.h"

namespace kestrel::cluster {

// Decides when a snapshot that query nodes are staging becomes the one to serve.
class Rollout {
 public:
  explicit Rollout(SnapshotId servable) : servable_(servable) {}

  void observe(std::span<const ReplicaSet> regions, Instant now);

  // Never falls.
  SnapshotId servable() const { return servable_; }
  // The snapshot that has been servable for so long that a replica without it is lagging.
  SnapshotId due() const { return due_.value(); }

 private:
  // The highest value that was set at least `delay` ago.
  class Delayed {
   public:
    explicit Delayed(Duration delay) : delay_(delay) {}
    void set(SnapshotId value, Instant now);
    SnapshotId value() const { return value_; }

   private:
    Duration delay_;
    SnapshotId value_ = 0;
    std::deque<std::pair<Instant, SnapshotId>> coming_;
  };

  SnapshotId servable_;
  // A snapshot is served once most replicas of every region have it; or a while after one of each has; or, so that a
  // stuck region cannot hold up the rest, a long while after any has.
  Delayed in_every_region_{5s};
  Delayed in_any_region_{15s};
  Delayed due_{2s};
};

}  // namespace kestrel::cluster
