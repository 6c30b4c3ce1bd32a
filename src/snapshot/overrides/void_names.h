// A table forgets the names of overrides that have ended, so that manifests stay small. But a voter that is away may be
// on the other side of a fork, and merging two tables takes every name. So meanwhile they are kept in blobs.
#pragma once

#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

// Stores the entries that void_versions() would drop. Call it just before that.
net::Task<Result<>> keep_void_names(store::StoreClient& store, pb::OverrideTable& table, uint64_t through);

// The table as if it had dropped none of the entries that are kept, of the names that are active in `wanted`.
net::Task<Result<pb::OverrideTable>> with_void_names(store::StoreClient& store, pb::OverrideTable table,
                                                     const pb::OverrideTable& wanted);

// Gives them all up if a blob is lost from every ingest node.
net::Task<> drop_lost_void_names(store::StoreClient& store, pb::OverrideTable& table);

}  // namespace kestrel::snapshot
