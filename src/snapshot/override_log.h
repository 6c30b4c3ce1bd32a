// Overrides reach snapshots as probes do: each change is a batch in the store, and a manifest says which it covers. So
// a change is durable once acknowledged, and no later snapshot can go back on it.
#pragma once

#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

enum class Orders { kAll, kOfMapsOnly };

// Enters every change after the coverage of the manifest's table, and stores their blobs. One that was made on another
// map still has that map's blob and regions: see ingest::OverrideFitter.
// Returns the instant before which every acknowledged change has been read, if that is known.
net::Task<Result<std::optional<Instant>>> read_override_changes(store::StoreClient& store, pb::Manifest& manifest,
                                                                Orders wanted = Orders::kAll);

// Stores an override's roads, and names them in the entry.
net::Task<Result<>> put_override_roads(store::StoreClient& store, std::string_view roads, pb::Override& entry);
// Fails with `not_found` if the entry names none, or they are lost.
net::Task<Result<std::string>> get_override_roads(store::StoreClient& store, const pb::Override& entry);

// Ends the overrides whose speeds no node has, which takes the loss of a majority's disks. Forgets their other lost
// blobs, which can be made again.
net::Task<> drop_lost_overrides(store::StoreClient& store, pb::OverrideTable& table);

}  // namespace kestrel::snapshot
