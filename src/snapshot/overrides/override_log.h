// Overrides reach snapshots as probes do: each change is a batch in the store, and a manifest says which it covers. So
// a change is durable once acknowledged, and no later snapshot can go back on it.
#pragma once

#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

inline store::Coverage orders_covered(const pb::Manifest& manifest) {
  return store::Coverage{manifest.overrides().coverage()};
}

// Whether they differ at most in their ids, rests and forecasts, in how far they have looked for orders, and in the
// seals that they await.
bool says_the_same(pb::Manifest one, pb::Manifest other);

struct OrdersRead {
  // The instant before which every acknowledged order has been read, if that is known.
  std::optional<Instant> complete_as_of;
  // Some are left, so read again at once.
  bool more = false;
};

// Enters the next stretch of orders after the coverage of the manifest's table. No blob is stored, so the manifest is
// only for looking at.
net::Task<Result<OrdersRead>> skim_orders(store::StoreClient& store, pb::Manifest& manifest);

// Enters those orders, and stores their blobs. It stops soon after `until`, but not short of `at_least` if the store
// has that much. After an error, too, the table's coverage tells what has been entered. A change that was made on
// another map still has that map's blob and regions: see ingest::OverrideFitter.
net::Task<Result<OrdersRead>> read_override_changes(net::Scope& scope, store::StoreClient& store,
                                                    pb::Manifest& manifest, Instant until = Instant::max(),
                                                    store::Coverage at_least = {});

// Enters the orders that another manifest counts, for when the logs have lost them.
void adopt_orders(pb::Manifest& manifest, const pb::Manifest& other);
// Counts the logs as read up to there, for when no node has what is left of them.
void skip_orders(pb::Manifest& manifest, store::Coverage lost);

// Stores an override's roads, and names them in the entry.
net::Task<Result<>> put_override_roads(store::StoreClient& store, std::string_view roads, pb::Override& entry);
// Fails with `not_found` if the entry names none, or they are lost.
net::Task<Result<std::string>> get_override_roads(store::StoreClient& store, const pb::Override& entry);

// Ends the overrides whose speeds no node has, which takes the loss of a majority's disks. Forgets their other lost
// blobs, which can be made again.
net::Task<> drop_lost_overrides(store::StoreClient& store, pb::OverrideTable& table);

}  // namespace kestrel::snapshot
