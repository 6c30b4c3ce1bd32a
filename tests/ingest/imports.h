// Imports into a simulated cluster's week, and what a manifest shows of them.
#pragma once

#include "ingest/simulated_cluster.h"
#include "snapshot/week/week_format.h"

namespace kestrel::ingest {

// Offers every region of the newest snapshot's map a file that has this mark, as `history import` does. Odd marks are
// a vendor's files, and even ones are files of probes. False if the node refuses.
bool offer_import(SimulatedCluster& cluster, simulation::Machine& node, const snapshot::pb::Manifest& newest,
                  uint32_t mark);

// Reads from whichever disk has the blob.
snapshot::BlobSource blobs_on_disks(SimulatedCluster& cluster);

// The marks of the files that every region's week has learned from. It fails the test if a week cannot be read.
std::set<uint32_t> imports_in(const snapshot::pb::Manifest& manifest, const snapshot::BlobSource& blobs);

}  // namespace kestrel::ingest
