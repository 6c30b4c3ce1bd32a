#pragma once

#include "ingest/history/week_rescue.h"
#include "ingest/map_desk.h"
#include "ingest/orders.h"
#include "snapshot/confirmed.h"

namespace kestrel::ingest {

// When the store has gone on from an old disk without this node (store/replica/forks.h), this brings back all that
// was confirmed (snapshot/confirmed.h) in the node's last manifest from before. Orders are given again with their
// versions, so none undoes a later change.
//
// Borrows its arguments. Destroy it on its loop, or after that has stopped.
class OverrideRescue {
 public:
  OverrideRescue(net::Loop& loop, store::Replica& replica, store::StoreClient& store,
                 const snapshot::Bulletin& bulletin, OrderBook& orders, MapDesk& maps, WeekRescue& weeks);

 private:
  net::Task<> run();
  net::Task<Result<OrderBook::Orders>> read_orders_after(SnapshotId left_behind);
  net::Task<Result<>> rescue_maps(const snapshot::pb::MapOrder& order);
  net::Task<Result<>> rescue(const store::Manifest& stored);
  net::Task<Result<>> rescue(snapshot::Confirmed kind, const snapshot::pb::Manifest& lost,
                             const snapshot::pb::Manifest& present);
  net::Task<Result<>> rescue_overrides(const snapshot::pb::Manifest& lost, const snapshot::pb::Manifest& present);
  net::Task<Result<>> await_snapshot_of_all_orders();
  net::Task<Result<>> order_again(const snapshot::pb::Override& entry, const std::string& map_id,
                                  uint64_t checked_through);

  store::Replica& replica_;
  store::StoreClient& store_;
  const snapshot::Bulletin& bulletin_;
  OrderBook& orders_;
  MapDesk& maps_;
  WeekRescue& weeks_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
