// The Kestrel-Snapshot header, by which an answer names its snapshot and a call may carry a floor.
#pragma once

#include "base/ids.h"
#include "kestrel/v1/kestrel.pb.h"
#include "net/exchange.h"

namespace kestrel::api {

// 0 if the request has no such header. Throws a Failure if it is malformed.
SnapshotId floor_of(const net::Exchange& exchange);
// Names the snapshot, and says so if the node had no lease.
void add_snapshot_headers(net::Headers& headers, const v1::Snapshot& snapshot);

}  // namespace kestrel::api
