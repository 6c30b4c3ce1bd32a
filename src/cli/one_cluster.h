// Keeps a command that makes many calls to one cluster, though an address may pass to another.
#pragma once

#include <string>
#include <vector>

#include "net/security.h"

namespace kestrel::cli {

// The cluster that answers at `urls`, or 0 if none does. Fails if two do.
Result<uint64_t> cluster_at(const std::vector<std::string>& urls, const net::Credentials& credentials);

// Names that cluster, if any, in the credentials, so that another refuses their calls. Throws a Failure.
net::Credentials for_one_cluster(const std::vector<std::string>& urls, net::Credentials credentials);

}  // namespace kestrel::cli
