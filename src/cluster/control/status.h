#pragma once

#include "cluster/control/placement.h"
#include "cluster/directory.h"

namespace kestrel::cluster {

// The nodes, the regions, and what is wrong with them. `served` may be null.
pb::Status describe(const KnownNodes& roster, const Placement* served, const DirectoryOptions& options, Instant now);

}  // namespace kestrel::cluster
