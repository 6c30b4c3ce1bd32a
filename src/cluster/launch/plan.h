#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster.pb.h"
#include "net/security.h"

namespace kestrel::cluster {

struct LaunchOptions {
  // The kestrel program.
  std::filesystem::path program;
  std::filesystem::path map;
  std::filesystem::path data;
  int ingest = 3;
  int traffic = 1;
  int query = 3;
  int cores = 1;
  // The segments that fit in the machine's memory, or 0 to leave that to each node, and the most in one region.
  uint64_t max_segments = 0;
  uint64_t largest_region = 0;
  // The address that the nodes listen on and are known by.
  std::string host = "127.0.0.1";
  int port = 8470;
  bool tls = false;
  // Further flags: for every node.
  std::vector<std::string> security_flags;
  std::vector<std::string> node_flags;
  // For the launcher's own calls to the nodes.
  net::Credentials credentials;
};

// The processes of a cluster on one machine, not yet started. Their ports, counted from `port`: query-0 has 0, ingest
// nodes start at 1, and the other nodes at 40. So an ingest node, which is known by its URL, keeps
// that when the numbers of other nodes change.
pb::LocalCluster plan_local_cluster(const LaunchOptions& options);

std::vector<std::string> urls_of(const pb::LocalCluster& cluster, std::string_view role);

}  // namespace kestrel::cluster
