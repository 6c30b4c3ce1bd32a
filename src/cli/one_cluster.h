// Keeps a command that makes many calls to one cluster, though an address may pass to another.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "net/security.h"

namespace kestrel::cli {

// Which clusters answer at some URLs. One that is slow gets longer while no earlier one has answered.
struct ClustersAt {
  ClustersAt(const std::vector<std::string>& urls, const net::Credentials& credentials);

  // 0 if none answers. Throws a Failure if two do.
  uint64_t only() const;

  std::map<uint64_t, std::vector<std::string>> urls_by_cluster;
  // The URLs before the first that answered which have timed out, and are not of nodes that its cluster knows.
  std::vector<std::string> in_doubt;
};

// Names the only cluster in the credentials, unless it is in doubt, so that another refuses their calls. Throws a
// Failure.
net::Credentials for_one_cluster(const std::vector<std::string>& urls, net::Credentials credentials);

}  // namespace kestrel::cli
