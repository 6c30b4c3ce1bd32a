#pragma once

#include "ingest/orders.h"

namespace kestrel::ingest {

// When the store has gone on from an old disk without this node (store/replica/forks.h), this gives the orders again
// that the node's last manifest from before had. They keep their versions, so none undoes a later change.
//
// Borrows its arguments. Destroy it on its loop, or after that has stopped.
class OverrideRescue {
 public:
  OverrideRescue(net::Loop& loop, store::Replica& replica, store::StoreClient& store,
                 const snapshot::Bulletin& bulletin, OrderBook& orders);

 private:
  net::Task<> run();
  net::Task<Result<>> rescue(const store::Manifest& stored);
  net::Task<Result<>> order_again(const snapshot::pb::Override& entry, const std::string& map_id);

  store::Replica& replica_;
  store::StoreClient& store_;
  const snapshot::Bulletin& bulletin_;
  OrderBook& orders_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
