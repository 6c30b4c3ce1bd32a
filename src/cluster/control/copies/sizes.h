// Shares the map's segments out among a team's members.
#pragma once

#include "cluster/control/copies/ledger.h"

namespace kestrel::cluster {

// Members that hold too much hand regions over, and those that have loaded nothing, being new, take some over.
void even_out_sizes(Ledger& ledger);

}  // namespace kestrel::cluster
