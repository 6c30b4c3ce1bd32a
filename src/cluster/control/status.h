#pragma once

#include "cluster/control/placement.h"

namespace kestrel::cluster {

// The nodes, the regions, and what is wrong with them. `served` may be null.
pb::Status describe(const KnownNodes& roster, const Placement* served, std::span<const std::string> ingest_urls,
                    Instant now);

}  // namespace kestrel::cluster
