#pragma once

#include <string>

#include "ingest/overrides/named_roads.h"
#include "ingest/workers.h"
#include "map/library.h"
#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"

namespace kestrel::ingest {

// Finds the overrides' segments in each map that the cluster serves or is about to, for the publisher. What it finds
// is kept in the manifest, so the work is done once, and before the switch.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class OverrideFitter {
 public:
  OverrideFitter(net::Loop& loop, store::StoreClient& store, const map::Library& maps, Workers& workers)
      : loop_(loop), store_(store), maps_(maps), workers_(workers) {}

  // Makes every override's blob and regions those of the manifest's map. After a failure the manifest must not be
  // committed. Also goes on with a staged or wanted map, if it can. Needs no map file if there is nothing to do.
  net::Task<Result<>> fit(snapshot::pb::Manifest& manifest);

 private:
  net::Task<Result<>> fit_one(snapshot::pb::Override& entry, std::string map_id, Going going = Going::kOn);
  net::Task<Result<std::string>> roads_of(snapshot::pb::Override& entry);

  net::Loop& loop_;
  store::StoreClient& store_;
  const map::Library& maps_;
  Workers& workers_;
};

}  // namespace kestrel::ingest
