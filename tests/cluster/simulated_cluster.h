// Real directories and controllers on simulated machines, with make-believe roles and callers.
#pragma once

#include <deque>

#include "cluster/directory.h"
#include "cluster/view_follower.h"
#include "simulation/world/world.h"

namespace kestrel::cluster {

struct Shape {
  int ingest = 3;
  int traffic = 2;
  int query = 8;
  int regions = 40;
  // Query nodes are dealt round this many machines; 0 gives each its own.
  int machines = 0;
  uint64_t max_segments = 0;
  // With 40 regions, the map has 4.28 times as many segments.
  uint32_t largest_metro = 4'000'000;
  uint32_t largest_region = UINT32_MAX;
  // Each ingest node has itself first in its list of them.
  bool self_first = false;
  // The nodes of each role are dealt round these zones, which have a letter each.
  std::string zones;
  // Of each traffic and ingest node, or 0 if they report none.
  uint64_t owner_bytes = 0;
  // Of each ingest node, if that differs.
  std::optional<uint64_t> ingest_bytes;
  // If set, a query node loads its regions in turn, at this pace.
  Duration loading_a_segment{};
  // The cluster is at the feature level of followers, which have their copies at once.
  bool has_followers = false;
};

// What a test can set on a node, and what callers have put on it.
struct Conditions {
  // How long the node takes to stage a snapshot. That comes into service one lease after the usual time.
  Duration staging = 300ms;
  bool matcher_stuck = false;
  // Its owners go on reading probes, even while they make no seal.
  bool reads_on = false;
  // When it last was not stuck.
  Instant matched_at;
  std::string problem;
  bool stopping = false;
  std::string warning;
  std::string state_format;
  bool follows_none = false;
  // Otherwise it is still copying each region that it follows.
  bool has_copies = true;
  Duration follower_lag{};
  // How far behind the regions that it owns are, although they advance, and how much further some are.
  Duration behind{};
  std::map<RegionId, Duration> behind_in;
  // While set, no region that it owns has caught up, and only those in `replaying` have matched anything.
  bool is_restoring = false;
  // The same holds for these regions in any case.
  std::set<RegionId> restoring;
  std::set<RegionId> replaying;
  std::map<RegionId, uint64_t> backlog;
  std::map<RegionId, double> load;
  double hops_per_second = 0;
  // What its process takes, and what is left on its machine.
  float cores = 0;
  std::optional<float> idle_cores;
  // The load of an owner. That of calls is made anew at each step.
  std::map<RegionId, double> matching;
  // What a query node has written down for its next start.
  pb::Share share;
  enum class Disk { kOpening, kUnconfirmed, kConfirmed } disk = Disk::kConfirmed;
};

class SimulatedCluster {
 public:
  static constexpr Duration kSnapshotPeriod = 5s;

  SimulatedCluster(uint64_t seed, const Shape& shape);
  ~SimulatedCluster() { world.shut_down(); }

  void add_node(pb::Role role, int index);
  simulation::Machine& machine(const std::string& name) const { return *world.machine_at(url_of(name)); }
  simulation::Machine& controller() const { return *world.machine_at(view().controller()); }
  // Every machine but the client's.
  const std::vector<simulation::Machine*>& machines() const { return machines_; }
  void cut_off(const std::vector<simulation::Machine*>& side);

  // Query nodes are on average `busyness` busy, with `hot_share` of that in one region and the rest by size.
  void offer_load(double busyness, double hot_share = 0, RegionId hot = RegionId{0});

  // The threads that each region keeps busy.
  void offer_loads(std::vector<double> loads) { demand_ = std::move(loads); }

  // The client's.
  const ClusterView& view() const { return *client_view_; }
  ViewPtr view_of(const std::string& name) const;
  SnapshotId newest_snapshot() const { return world.now().time_since_epoch() / kSnapshotPeriod; }
  enum class Owners { kWorking, kMayBeStarting };
  // Every region has an owner and three replicas, or as many as there can be, on running nodes that hold it.
  bool is_whole(Owners owners = Owners::kWorking) const;
  // The busiest query node's load over the mean.
  double imbalance() const;
  // The sizes of the teams that serve every region, ascending.
  std::vector<size_t> whole_teams() const;
  size_t replicas_on(const std::string& name) const;

  template <typename In, typename Out>
  Result<Out> call(const std::string& name, const net::Method<In, Out>& method, const In& request) {
    std::optional<Result<Out>> result;
    net::call(*client_, url_of(name), method, request, 5s, [&](Result<Out> got) { result = std::move(got); });
    world.run_until([&] { return result.has_value(); }, 6s);
    return *result;
  }

  simulation::World world;
  std::map<std::string, Conditions> conditions;
  // If set, callers spread their calls evenly over the nodes, and each call is this much work.
  Duration spread_call{};
  // What a segment takes on its owner.
  uint64_t bytes_per_segment = 100;
  // No snapshot is committed after the first time. Up to the second, a leader says that it rests.
  Instant commits_until = Instant::max();
  Instant rests_until = Instant::min();
  // The highest in which a node could have published.
  uint64_t term = 0;
  // What the store holds. A leader commits to it at once.
  std::set<std::string> drained;
  // The URLs of the store's members, if the nodes know them.
  std::vector<std::string> members;
  // Regions that nodes have begun to load or to own.
  uint64_t moves = 0;
  // The segments of the regions that query nodes have loaded, and of those that were not in a node's last share.
  uint64_t loaded_segments = 0;
  uint64_t fetched_segments = 0;
  // Times that the client would have sent a call to a running node that does not hold the region.
  uint64_t misrouted = 0;

 private:
  class Program;

  static std::string url_of(const std::string& name) { return "http://" + name + ":1"; }
  bool is_held_by(RegionId region, const pb::Node& node) const;
  void send_calls();

  simulation::SimulatedLog log_{world};
  Shape shape_;
  DirectoryOptions options_;
  std::vector<double> demand_;
  std::vector<simulation::Machine*> machines_;
  simulation::Machine* client_;
  ViewPtr client_view_ = std::make_shared<ClusterView>();
};

}  // namespace kestrel::cluster
