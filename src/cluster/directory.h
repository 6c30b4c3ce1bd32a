#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/timers.h"
#include "cluster/leadership.h"
#include "cluster/view_source.h"
#include "net/cluster_id.h"
#include "net/router.h"

namespace kestrel::cluster {

struct DirectoryOptions {
  // An ingest node's URL must be spelled as in `ingest_urls`.
  pb::Node self;
  std::vector<std::string> ingest_urls;
  // The map that the node was started with, and the number of segments in each of its regions. Reports tell of others.
  std::string map_id;
  std::vector<uint32_t> region_segments;
  Duration snapshot_period = timers::kSnapshotPeriod;
  // What the period grows to while all is calm. If empty, the leader goes by the cost of staging.
  std::optional<Duration> calm_period;
  std::shared_ptr<const net::ClusterId> cluster = std::make_shared<net::ClusterId>(0);
  FeatureLevel level = kOwnFeatureLevel;
  // What a query node served before it restarted. The leader gives that back.
  pb::Share last_share;
};

// A node's link to the cluster: it sends the node's report to the leader five times a second, and keeps the view
// that comes back. If none does, the last view stands. It serves GetView, Status and Drain, and on an ingest node it
// also stands for leader.
//
// Every method may be called from any thread. Destroy it on its loop, or after that has stopped.
class Directory : public ViewSource {
 public:
  // Give it a loop that is never busy for long: a node that is silent for a second and a half counts as dead.
  Directory(net::Loop& loop, net::Router& router, DirectoryOptions options);
  ~Directory();

  const pb::Node& self() const;
  const std::vector<std::string>& ingest_urls() const;
  const pb::Share& last_share() const;
  const Leadership& leadership() const { return leadership_; }

  // `reporter` adds a role's part to each report. It runs on the directory's loop, must not block, and is never
  // removed.
  void add_reporter(std::function<void(pb::Report&)> reporter);
  // Names members of the store, which `ingest_urls` may lack. It runs on the directory's loop.
  void learn_members_from(std::function<std::vector<std::string>()> members);
  // Sends a report without waiting for the next turn, as when a snapshot has just been staged.
  void report_now();

 private:
  class Link;
  Leadership leadership_;
  std::unique_ptr<Link> link_;
};

}  // namespace kestrel::cluster
