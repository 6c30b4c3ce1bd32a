#pragma once

#include "ingest/workers.h"
#include "map/library.h"
#include "net/scope.h"
#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"

namespace kestrel::ingest {

// Keeps a change of maps from reopening a closed road: one that the next map lacks may only have been drawn anew.
// Whichever of the closure and the change of maps is ordered second fails with `failed_precondition`. Orders count from
// their acknowledgement, so the checks need a majority.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class ClosureGuard {
 public:
  ClosureGuard(net::Loop& loop, const map::Library& maps, store::StoreClient& store, Workers& workers)
      : maps_(maps), store_(store), workers_(workers), scope_(loop) {}

  // For a switch or a roll-back. `manifest` is the newest that this node knows.
  net::Task<Result<>> check_map_order(snapshot::pb::Manifest manifest, snapshot::pb::MapOrder order);
  // For an override that is about to be set.
  net::Task<Result<>> check_override(snapshot::pb::Manifest manifest, const snapshot::pb::Order& change);

 private:
  net::Task<Result<>> enter_acknowledged_orders(snapshot::pb::Manifest& manifest);
  // Names the closed ways that the second map lacks. Empty if there are none.
  net::Task<Result<std::string>> lost_ways(std::string from_id, std::string to_id, std::string roads);

  const map::Library& maps_;
  store::StoreClient& store_;
  Workers& workers_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
