#pragma once

#include "cluster/view_source.h"
#include "net/scope.h"
#include "query/staging/shelf.h"

namespace kestrel::query {

// Keeps a long call's snapshot on the shelves that it may need: this node's, and those of the replicas of the regions
// that this node lacks. A claim lapses by itself, and one that is lost only makes its call start again.
class Claims {
 public:
  // Borrows its arguments, and serves the other nodes' claims.
  Claims(net::Loop& loop, net::Router& router, Shelf& shelf, const cluster::ViewSource& views);

  // The same snapshot, which is claimed while a copy of this pointer lasts. Any thread may call it.
  StagedPtr claim(StagedPtr staged);

 private:
  struct Claim {
    std::weak_ptr<const Staged> staged;
    Instant since;
  };

  // Returns the snapshots that long calls hold, each of them once.
  std::vector<StagedPtr> of_long_calls();
  void renew(const Staged& staged);

  Shelf& shelf_;
  const cluster::ViewSource& views_;
  std::mutex mutex_;
  std::vector<Claim> claims_;
  net::Scope scope_;
};

}  // namespace kestrel::query
