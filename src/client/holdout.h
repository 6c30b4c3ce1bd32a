#pragma once

#include <atomic>

#include "client/balancer.h"

namespace kestrel::client {

// Keeps a client on its snapshot while it needs query nodes that cannot get a newer one.
//
// In a split, the side with most ingest nodes moves on even if it cannot hold the whole map, as it cannot tell that the
// others are alive. One of its answers would raise the client's floor, and so shut the client out of the regions that
// only the others hold. The client can tell. So while it uses such a region, it has the others answer in place of any
// newer snapshot. The first call that they fail ends that. May be called from any thread.
class Holdout {
 public:
  explicit Holdout(const cluster::ViewSource& views) : views_(views) {}

  // As Balancer::send, for a query that carries `floor`. The balancer must be that of `loop`.
  void send(net::Loop& loop, Balancer& balancer, const Destination& destination, net::Request query, SnapshotId floor,
            const Effort& effort, Callback<void(Result<net::Response>)> done);
  // The newest snapshot whose answer it has held back, or 0. An answer from an older one is known to be stale.
  SnapshotId held_back() const { return held_back_; }

 private:
  void note_answer_without_lease(const Destination& destination, Instant now);
  bool is_on(Instant now) const;

  const cluster::ViewSource& views_;
  std::atomic<Instant> until_{Instant::min()};
  std::atomic<SnapshotId> held_back_{0};
};

}  // namespace kestrel::client
