// What a full member gives up for another region.
#pragma once

#include "cluster/control/copies/ledger.h"

namespace kestrel::cluster {

// The member's regions. Those that teammates have too go first, by what each of those would carry at the region's
// peak.
std::vector<ReplicaSet*> least_needed_first(const Ledger& ledger, const Member* member);

// If the region does not fit, the member first drops copies that its team can do without, and then hands regions to
// teammates, the quietest first. Only a region that nobody keeps, or that needs this zone, may cost another its spare
// copies. Returns whether the member has the region now, or will have room for it.
bool give_or_make_room(Ledger& ledger, const Member* member, ReplicaSet& wanted);

}  // namespace kestrel::cluster
