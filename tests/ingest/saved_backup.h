// Backs a simulated cluster up, and restores it, by the calls that the commands make.
#pragma once

#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {

struct SavedBackup {
  std::string map;
  // These are the bytes of the file `state`, and the hash for which a cluster must be made.
  std::string state;
  uint64_t hash = 0;
};

Result<SavedBackup> save_backup(SimulatedCluster& cluster, simulation::Machine& node);
// The cluster must have been made for the backup's hash. Returns its first manifest.
snapshot::pb::Manifest restore_backup(SimulatedCluster& cluster, const SavedBackup& backup);

}  // namespace kestrel::ingest
