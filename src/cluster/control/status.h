#pragma once

#include "cluster/control/owner_planner.h"
#include "cluster/control/replica_planner.h"

namespace kestrel::cluster {

// The nodes, the regions, and what is wrong with them.
pb::Status describe(const Roster& roster, const ReplicaPlanner& replicas, const OwnerPlanner& owners,
                    std::span<const std::string> ingest_urls, Instant now);

}  // namespace kestrel::cluster
