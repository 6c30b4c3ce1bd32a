#pragma once

#include "cluster/control/placement.h"
#include "cluster/directory.h"

namespace kestrel::cluster {

// The nodes, the regions, and what is wrong with them. `served` may be null, and `members`, the URLs of the
// store's members, may be empty.
pb::Status describe(const KnownNodes& roster, const Placement* served, const DirectoryOptions& options,
                    std::span<const std::string> members, Instant now);

}  // namespace kestrel::cluster
