#pragma once

#include <string>

#include "cluster/cluster.pb.h"

namespace kestrel::cluster {

// A summary and a table of the nodes, for people. The table of regions shows the `most_regions` busiest.
std::string status_text(const pb::Status& status, size_t most_regions);

}  // namespace kestrel::cluster
