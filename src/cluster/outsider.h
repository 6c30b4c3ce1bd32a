#pragma once

#include "cluster/cluster.pb.h"

namespace kestrel::cluster {

// An ingest node hears of snapshots, and so of maps, only from the store. Until it has joined that, nothing may wait
// for it to get a map.
inline bool is_outsider(const pb::Node& node, const pb::Report& report) {
  return node.role() == pb::INGEST && report.maps().as_of() == 0;
}

}  // namespace kestrel::cluster
