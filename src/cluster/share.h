// A query node's regions across a restart. See journal/restarts.md.
#pragma once

#include <optional>

#include "cluster/view.h"

namespace kestrel::cluster {

// What the node should write down for its next start. Empty if what it wrote before should stand, as while it hands
// its regions over, or has yet to load them.
std::optional<pb::Share> share_to_keep(const ClusterView& view, std::string_view name);

// Those that a map with so many regions has, ascending.
std::vector<RegionId> regions_in(const pb::Share& share, size_t region_count);

}  // namespace kestrel::cluster
