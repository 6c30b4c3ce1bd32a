#pragma once

#include <filesystem>
#include <memory>

#include "cluster/directory.h"
#include "ingest/intake/probe_counts.h"
#include "map/library.h"
#include "net/router.h"
#include "snapshot/service/vote.h"
#include "snapshot/snapshot.h"
#include "snapshot/weights/forecast_seals.h"
#include "store/replica.h"
#include "traffic/usual_setting.h"

namespace kestrel::ingest {

struct IngestOptions {
  // The node's data folder.
  std::filesystem::path data;
  // A file of base/anchor.h that outlasts a reboot, or empty for none. The node keeps another in memory.
  std::filesystem::path anchor;
  // store::ReplicaOptions explains these two options.
  bool restarts_cautiously = false;
  bool trusts_disk = false;
  // The node presents these when it calls other nodes.
  net::Credentials credentials;
  // The cluster's secret before the one in `credentials`, if that has just been changed.
  std::string previous_secret;
  Duration snapshot_period = timers::kSnapshotPeriod;
  // cluster::DirectoryOptions explains this option.
  std::optional<Duration> calm_period;
  size_t least_segments_for_forecasts = snapshot::kLeastSegmentsForForecasts;
  store::Budgets budgets;
  // So many threads work on the regions that this node adopts.
  int threads = 2;
  snapshot::pb::Voter voter;
  snapshot::VoteDisk* votes = nullptr;
  // The operator's own labels for cars.
  std::vector<std::string> car_labels;
  traffic::UsualSettings usual;
  // The node is given no regions that would take it beyond this, whatever is free.
  uint64_t max_memory = UINT64_MAX;
};

// All that an ingest node does: it holds a replica of the majority store, serves PushProbes, CheckReceipt, the override
// calls and snapshots, publishes while it is the leader, and adopts regions that no traffic node advances.
//
// It runs on threads of its own. Make it before the server starts, and destroy it after the server and the directory's
// loop have stopped.
class IngestRole {
 public:
  // Throws a Failure if the data folder or the anchor cannot be used.
  IngestRole(const map::Library& maps, net::Router& router, cluster::Directory& directory,
             const IngestOptions& options);
  ~IngestRole();

  // Null until one is known to be committed.
  snapshot::SnapshotPtr newest_snapshot() const;
  std::shared_ptr<const store::ReplicaStatus> store_status() const;
  ProbeCounts probe_counts() const;
  // Whether it would refuse a batch that another ingest node may take: it is catching up, lacks the map, or has a full
  // disk. A node that is only cut off is not unfit, since it could reach no other.
  bool is_unfit() const;
  // If it is the leader, it starts a round now, so that no snapshot is late while its successor takes over.
  void publish_early();
  // It stops giving leases for good, and tells the other ingest nodes.
  void resign();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::ingest
