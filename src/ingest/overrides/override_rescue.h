#pragma once

#include "ingest/map_desk.h"
#include "ingest/orders.h"

namespace kestrel::ingest {

// When the store has gone on from an old disk without this node (store/replica/forks.h), this gives the orders
// about overrides and maps again that the node's last manifest from before had. They keep their versions, so none
// undoes a later change.
//
// Borrows its arguments. Destroy it on its loop, or after that has stopped.
class OverrideRescue {
 public:
  OverrideRescue(net::Loop& loop, store::Replica& replica, store::StoreClient& store,
                 const snapshot::Bulletin& bulletin, OrderBook& orders, MapDesk& maps);

 private:
  net::Task<> run();
  net::Task<Result<OrderBook::Orders>> read_orders_after(SnapshotId left_behind);
  net::Task<Result<>> rescue_maps(const snapshot::pb::MapOrder& order);
  net::Task<Result<>> rescue(const store::Manifest& stored);
  net::Task<Result<>> await_snapshot_of_all_orders();
  net::Task<Result<>> order_again(const snapshot::pb::Override& entry, const std::string& map_id,
                                  uint64_t checked_through);

  store::Replica& replica_;
  store::StoreClient& store_;
  const snapshot::Bulletin& bulletin_;
  OrderBook& orders_;
  MapDesk& maps_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
