#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "api/front.h"
#include "base/process.h"
#include "base/scope_exit.h"
#include "ingest/ingest_role.h"
#include "ingest/traffic_role.h"
#include "net/server.h"
#include "node/arrival.h"
#include "node/callers_file.h"
#include "node/drain_mark.h"
#include "node/last_share.h"
#include "node/map_keeper.h"
#include "node/map_server.h"
#include "node/symptoms.h"
#include "node/vitals.h"
#include "node/witness.h"
#include "snapshot/service/process.h"
#include "store/cluster_finder.h"
#include "web/live_map.h"

namespace kestrel::node {

struct NodeOptions {
  cluster::pb::Role role = cluster::pb::QUERY;
  std::string name;
  std::string machine;
  std::string zone;
  // The map of a new cluster. Any other says which map it has, and the node fetches that. If there is no such file,
  // and no map in the data folder, the cluster's map is fetched: to it, unless that is large.
  std::filesystem::path map;
  uint64_t whole_map_bytes = LargeMapOptions{}.whole_bytes;
  // The URL that others reach this node at. If empty, the one that it listens on.
  std::string advertise;
  std::vector<std::string> ingest_urls;
  // For the role's work.
  int threads = 2;
  // The most segments that a query node is given; 0 for no limit.
  uint64_t max_segments = 0;
  // As in ingest::TrafficOptions.
  bool follows_none = false;
  // Only in the demo: the simulator that takes the live map's orders.
  std::string simulator_url;
  // How long a node that is leaving fails /ready before it closes its port, for load balancers to notice.
  // HAProxy's stock checks take 6 s.
  Duration stop_delay = 10s;
  // If set, it names the server's callers.
  std::filesystem::path callers_file;
  net::ServerOptions server;
  // Only the role's own are used, and their credentials, threads and voter come from above.
  ingest::IngestOptions ingest;
  query::QueryOptions query;
};

// One running node: a server, a link to the cluster, one role, and the public APIs.
class Node {
 public:
  // Serves until it is destroyed. Throws a Failure that names the cause if it cannot start.
  explicit Node(NodeOptions options);
  ~Node();

  // Hands the node's work to others and finishes the calls under way, so that destroying it fails none. Blocks for a
  // bounded time. One more signal ends the stop delay.
  void leave(StopSignals& signals);

 private:
  void start_role(NodeOptions& options);
  snapshot::SnapshotPtr newest_heard() const;
  void serve_monitoring();
  void complete_report(cluster::pb::Report& report);
  Vitals vitals() const;
  bool is_ready() const { return vitals().reasons_not_ready().empty(); }
  void hand_over_regions() const;
  void resign();

  const std::shared_ptr<net::ClusterId> cluster_;
  const Duration stop_delay_;
  const Duration degraded_after_;
  std::atomic<bool> stopping_{false};
  mutable std::mutex report_mutex_;
  std::optional<cluster::pb::Report> last_report_;
  Arrival arrival_;
  OwnersArrival owners_arrival_;
  SymptomCounter symptoms_;

  // May be null.
  const std::unique_ptr<CallersFile> callers_file_;
  net::Router router_;
  net::Server server_;
  std::vector<net::Loop*> loops_;
  MapFolder map_folder_;
  net::LoopThread directory_thread_;
  cluster::Directory directory_;
  // Only an ingest node writes to its anchor. Any other holds it, so that the vote beside it is in a fit place.
  const std::unique_ptr<AnchorFile> held_anchor_;
  snapshot::ThisVoter this_voter_;
  std::optional<ingest::IngestRole> ingest_;
  std::optional<ingest::TrafficRole> traffic_;
  std::optional<query::QueryRole> query_;
  // A save reports to the role's loop, so the saving must end first.
  const ScopeExit<std::function<void()>> end_saving_{[this] {
    if (this_voter_.votes() != nullptr) this_voter_.votes()->finish();
  }};
  std::optional<Witness> witness_;
  std::optional<DrainMark> drain_mark_;
  std::optional<ShareWriter> share_writer_;
  std::optional<store::ClusterFinder> cluster_finder_;
  std::optional<MapServer> map_server_;
  std::optional<MapKeeper> map_keeper_;
  std::optional<api::Front> front_;
  std::optional<web::LiveMap> live_map_;
};

}  // namespace kestrel::node
