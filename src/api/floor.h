// How a plain HTTP client's snapshots are kept from going backwards with no effort of its own.
#pragma once

#include "base/ids.h"
#include "net/exchange.h"

namespace kestrel::api {

// The newest snapshot that the caller is known to have seen: by its connection, its cookies or its Kestrel-Snapshot
// header.
SnapshotId floor_of(const net::Exchange& exchange);

// Notes that the caller is being answered from `id`, and gives the headers for that answer.
net::Headers raise_floor(net::Exchange& exchange, SnapshotId id);

}  // namespace kestrel::api
