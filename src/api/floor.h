// The Kestrel-Snapshot header, by which an answer names its snapshot and a call may carry a floor.
#pragma once

#include "base/ids.h"
#include "net/exchange.h"

namespace kestrel::api {

// 0 if the request has no such header. Throws a Failure if it is malformed.
SnapshotId floor_of(const net::Exchange& exchange);
void add_snapshot_header(net::Headers& headers, SnapshotId id);

}  // namespace kestrel::api
