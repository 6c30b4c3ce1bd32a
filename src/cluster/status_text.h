#pragma once

#include <string>

#include "cluster/cluster.pb.h"

namespace kestrel::cluster {

// Whether the node counts for the feature level. One that was drained or told to stop, and has gone, does not.
inline bool is_awaited(const pb::NodeStatus& one) {
  return one.alive() || !(one.node().draining() || one.report().stopping());
}

// A summary and a table of the nodes, for people. The table of regions shows the `most_regions` busiest.
std::string status_text(const pb::Status& status, size_t most_regions);

}  // namespace kestrel::cluster
