// Overrides reach snapshots as probes do: each change is a batch in the store, and a manifest says which it covers. So
// a change is durable once acknowledged, and no later snapshot can go back on it.
#pragma once

#include "snapshot/snapshot.pb.h"
#include "store/client.h"

namespace kestrel::snapshot {

// Enters every change after the coverage of the manifest's table, and stores their blobs.
net::Task<Result<>> read_override_changes(store::Client& store, pb::Manifest& manifest);

// Ends the overrides whose blobs no node has, which takes the loss of a majority's disks.
net::Task<> drop_lost_overrides(store::Client& store, pb::OverrideTable& table);

}  // namespace kestrel::snapshot
