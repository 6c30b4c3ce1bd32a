// How an operator's orders, about overrides or maps, get into the store.
#pragma once

#include "net/task.h"
#include "snapshot/snapshot.h"
#include "store/replica.h"

namespace kestrel::ingest {

// `known` is any of the cluster's manifests. The result is set on `loop`.
net::Future<Result<store::Receipt>> append_order(net::Loop& loop, store::Replica& replica,
                                                 const snapshot::pb::Manifest& known, const snapshot::pb::Order& order);

// Numbers one node's orders. The calendar orders those that are given through different nodes.
class OrderVersions {
 public:
  // Above `held`, the version of what the order replaces, even if the calendar has stepped back.
  uint64_t next(uint64_t held, int64_t unix_ms) {
    return last_ = std::max({last_ + 1, held + 1, static_cast<uint64_t>(std::max<int64_t>(0, unix_ms))});
  }

 private:
  uint64_t last_ = 0;
};

}  // namespace kestrel::ingest
