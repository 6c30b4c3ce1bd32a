#pragma once

#include <functional>

#include "base/process.h"
#include "cluster/launch/plan.h"
#include "net/scope.h"

namespace kestrel::cluster {

struct LaunchHooks {
  // The store's one-time init. It is run until it has once succeeded for the data folder, and never after.
  std::function<net::Task<Result<bool>>(net::Scope&, std::vector<std::string> ingest_urls)> init_store;
  // The URLs of the store's members, which `kestrel members set` may have changed.
  std::function<net::Task<Result<std::vector<std::string>>>(net::Scope&, std::vector<std::string> ingest_urls)>
      list_members;
  // Calls can be answered, and cluster.json is written.
  std::function<void(const pb::LocalCluster&)> on_ready;
};

// Runs a cluster on this machine until a stop signal comes, and then ends its processes. One that dies is not
// restarted. Throws a Failure, with the end of its log, if one dies before the cluster is ready.
void run_local_cluster(const LaunchOptions& options, const LaunchHooks& hooks, StopSignals& signals);

}  // namespace kestrel::cluster
