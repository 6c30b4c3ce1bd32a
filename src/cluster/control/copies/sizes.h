// Shares the map's segments out among a team's members.
#pragma once

#include "cluster/control/copies/ledger.h"

namespace kestrel::cluster {

// Until a team has loaded anything, each member is dealt a run of ids. Those regions lie together, so it needs far
// fewer of the map's pages around them, and fewer calls cross to a teammate. Returns whether the team is being dealt
// so.
bool deal_runs(Ledger& ledger);

// Members that hold too much hand regions over, and those that have loaded nothing, being new, take some over.
void even_out_sizes(Ledger& ledger);

}  // namespace kestrel::cluster
