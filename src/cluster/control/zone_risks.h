#pragma once

#include <span>
#include <string>

#include "cluster/control/owner_room.h"

namespace kestrel::cluster {

// The traffic nodes whose regions the other traffic nodes lack the memory or the cores for.
std::vector<std::string> indispensable_among(Members living, const OwnerRoom& room,
                                             const std::vector<double>& region_segments);

// Adds a warning for each zone that the cluster could not do without, and for each such traffic node that is in no
// zone. `status` has the roster's nodes and the regions, and `members` are the URLs of the store's members.
void add_zone_warnings(pb::Status& status, const KnownNodes& roster, std::span<const std::string> members);

}  // namespace kestrel::cluster
