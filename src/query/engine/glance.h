#pragma once

#include "query/engine/context.h"

namespace kestrel::query {

// Ranks a query without decoding it, since decoding may cost ten times as much as refusing. A batch goes by a sample
// of its calls. A request that is malformed or oddly written may get the wrong rank, which changes only when it runs.
Urgency urgency_at_a_glance(const net::Request& request);

// Whether decoding the request would hold up other calls for too long. JSON takes about 4 ms a megabyte, and a single
// matching call with trails may have 800 kB.
bool has_large_body(const net::Request& request);

// True only for a batch that, once decoded, is sure to wait its turn among the large batches of small calls. It knows
// those that rounds send: up to 2 MiB of protobuf, in which each call has one target.
bool is_surely_round(const net::Request& request);

}  // namespace kestrel::query
