// A query node keeps the id of its last snapshot in its data folder. It names that when it starts, so a store that has
// lost the snapshot stops, though every machine was down meanwhile.
#pragma once

#include <filesystem>
#include <thread>

#include "net/cluster_id.h"
#include "snapshot/service/lease_holder.h"

namespace kestrel::node {

// Empty if the file is missing or damaged.
snapshot::pb::Witnessed read_witnessed(const std::filesystem::path& folder);
// Keeps the file up to date until the thread is destroyed. Nothing waits for it. Borrows the lease and the cluster.
std::jthread keep_witnessed(const std::filesystem::path& folder, const snapshot::LeaseHolder& lease,
                            const net::ClusterId& cluster);

}  // namespace kestrel::node
