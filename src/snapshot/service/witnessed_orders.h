// The confirmed orders that a query node names to the store, which stops if it lacks any of them.
//
// An order vouches only for the earlier ones that the same run of the same ingest node wrote, as every copy of a log
// has those too. An order from another log, or from after a restart, says nothing about them. So a query node keeps
// the last order of each such run.
#pragma once

#include <vector>

#include "snapshot/service/service.pb.h"

namespace kestrel::snapshot {

// The one that was heard of last comes first.
using WitnessedOrders = std::vector<pb::StoredOrder>;

// Every note carries them all. One is pushed out only once this many other runs have confirmed an order.
constexpr size_t kMostWitnessedOrders = 16;

// Takes orders in any sequence.
void add_order(WitnessedOrders& orders, const pb::StoredOrder& order);

}  // namespace kestrel::snapshot
