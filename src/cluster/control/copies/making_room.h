// What a full member gives up for a region that its team lacks.
#pragma once

#include "cluster/control/copies/ledger.h"

namespace kestrel::cluster {

// The member's regions. Copies that do not pay go first, and then the quietest.
std::vector<ReplicaSet*> least_needed_first(const Ledger& ledger, const Member* member);

// If the region does not fit, the member first drops copies that its team can do without, and then hands regions to
// teammates, the quietest first. Only a region that nobody keeps, or that needs this zone, may cost another its spare
// copies. Returns whether the member has the region now, or will have room for it.
bool give_or_make_room(Ledger& ledger, const Member* member, ReplicaSet& wanted);

}  // namespace kestrel::cluster
