// A team's further copies of its busy regions.
#pragma once

#include "cluster/control/copies/ledger.h"

namespace kestrel::cluster {

bool is_uneven(const Ledger& ledger);

// Members with time to spare take a copy of what keeps the busiest one busy. Callers then even out the load.
// Returns whether any has taken one, and not only begun to make room.
bool share_load(Ledger& ledger);

// Gives up the further copies that a team has of regions that have cooled.
void drop_cooled_copies(Ledger& ledger);

// Gives up the further copies whose calls have long been too few to repay staging, on the fullest members first.
void drop_unpaid_copies(Ledger& ledger);

}  // namespace kestrel::cluster
