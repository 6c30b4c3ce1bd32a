#pragma once

#include <deque>
#include <set>
#include <vector>

#include "cluster/directory.h"
#include "ingest/history.h"
#include "ingest/workers.h"
#include "map/map.h"
#include "simulation/world/faulty_disk.h"
#include "simulation/world/vote_copies.h"
#include "snapshot/service/witnessed_orders.h"
#include "store/replica.h"

namespace kestrel::ingest {

class Owners;

// The production pipeline in a simulated world: ingest nodes, two traffic nodes, a query node's feed, and a sender
// whose drivers go east along one street through every region. The leader places the regions, until the test does.
class SimulatedCluster {
 public:
  static constexpr double kFreeFlowKmh = 36;

  struct Traffic {
    bool sending = true;
    double kmh = kFreeFlowKmh;
    Duration lateness{0};
    std::string vehicle;
    // Whether a batch that fails goes to the next node, or is lost.
    bool tries_twice = false;
  };

  // While one lives, `map` and `next_map` give every profile the same streets.
  struct AllProfiles {
    AllProfiles() { is_on = true; }
    ~AllProfiles() { is_on = false; }

    static inline bool is_on = false;
  };

  // While one lives, leaders take each region for as large as a metro, so they rest for as long as they may.
  struct Continent {
    Continent() { is_on = true; }
    ~Continent() { is_on = false; }

    static inline bool is_on = false;
  };

  // While one lives, the ingest node and the traffic node that have the same number say that they share a machine.
  struct SharedMachines {
    SharedMachines() { is_on = true; }
    ~SharedMachines() { is_on = false; }

    static inline bool is_on = false;
  };

  // Runs one job at a time, in the order given.
  struct Core {
    Duration each_job{0};
    Instant free_at;
  };

  // One node's workers.
  struct Jobs {
    // If it is set, jobs wait for it before their delays begin.
    Core* core = nullptr;
    Duration delay{0};
    // So much more for those of an owner's first seconds.
    Duration starting_delay{0};
    // So much more for those of owners that have caught up.
    Duration live_delay{0};
    // So much more for those of followers.
    Duration following_delay{0};
    size_t started = 0;
    // So many of the next throw.
    int throwing = 0;
    // Whether they throw as they are handed over, on the loop.
    bool throw_at_start = false;
    std::set<Workers::Pace> paces;
  };

  // Returns once the cluster is initialized. With `backup_hash`, it then waits to be sent that backup.
  explicit SimulatedCluster(uint64_t seed, size_t ingest_count = 3, Duration period = timers::kSnapshotPeriod,
                            std::optional<uint64_t> backup_hash = {}, FeatureLevel first_level = kOwnFeatureLevel);
  ~SimulatedCluster() { world.shut_down(); }

  static const map::Map& map();
  // The same streets in other regions, and so with other numbers. Every node has it.
  static const map::Map& next_map();
  // The street without its last block. Only the ingest nodes have it, so a switch to it can be ordered but never ends.
  static const map::Map& shorter_map();
  // An eastbound segment of the street.
  static SegmentId street(size_t block, const map::Map& on = map());

  // From now on, spreads the regions over those of these traffic nodes that the leader takes to be alive. Each is
  // followed by the next of them.
  void assign(const std::vector<simulation::Machine*>& owners);
  // From now on, places both maps and says whether the query nodes are ready for the one that is not served.
  void place_both_maps(bool ready);

  // One that holds a lease and stages every snapshot at once, so that snapshots come into service.
  // Its folder is empty at each start, unless it keeps that.
  simulation::Machine& add_voting_query_node(bool keeps_folder = false);
  static std::shared_ptr<const store::ReplicaStatus> store_status(simulation::Machine& ingest_node);
  // The newest snapshot to which that node has heard of a switch.
  static SnapshotId switched_to(simulation::Machine& voting_node);
  static bool has_read_a_fix(simulation::Machine* traffic_node);
  void cut_sender_from(const simulation::Machine& node) { world.network().block_calls(*sender_, node); }

  // What the query node has.
  snapshot::SnapshotPtr newest() const;
  const map::Map& newest_map() const;
  // The segment is one of that map.
  map::Speed speed(SegmentId segment);
  std::string degraded_reason() const;
  simulation::Machine& publisher() const;
  size_t regions_sealed_by(const simulation::Machine& machine) const;
  // As `status` lists them.
  static std::vector<std::string> problems_of(simulation::Machine& traffic_node);
  static void publish_early(simulation::Machine& ingest_node);
  // The nodes that take themselves for the leader.
  std::vector<simulation::Machine*> leaders() const;
  // The URL of the one whose view a traffic node has.
  static std::string leader_of(simulation::Machine& traffic_node);
  static const Owners& owners_on(simulation::Machine& traffic_node);
  static size_t regions_owned_by(simulation::Machine& traffic_node);
  Duration longest_wait(Instant since) const { return history.longest_wait(since, world.now()); }

  template <typename In, typename Out>
  Result<Out> call(const simulation::Machine& node, const net::Method<In, Out>& method, const In& request) {
    std::optional<Result<Out>> outcome;
    net::call(*sender_, node.url(), method, request, 10s, [&](Result<Out> reply) { outcome = std::move(reply); });
    KESTREL_CHECK(world.run_until([&] { return outcome.has_value(); }, 11s));
    return *outcome;
  }

  simulation::World world;
  std::vector<simulation::Machine*> ingest;
  std::deque<simulation::FaultyDisk> disks;
  std::vector<simulation::Machine*> traffic;
  simulation::Machine* query = nullptr;
  // By URL: the ingest nodes that have been given the wrong map for their next start.
  std::map<std::string, map::Map> wrong_maps;
  std::map<const simulation::Machine*, Jobs> jobs;
  // The traffic nodes that say that they have been told to stop.
  std::set<const simulation::Machine*> stopping;
  // The next `assign` leaves it with no room anywhere.
  RegionId unplaced;
  // While set, the voting query nodes stage nothing.
  bool holds_up_staging = false;
  // For the ingest nodes' next starts.
  bool restarts_cautiously = false;
  // What nodes report from their next starts on. The cluster's level follows only if it has a voting query node.
  FeatureLevel level;
  // What a voting query node has in its data folder.
  struct QueryFolder {
    bool is_kept = false;
    snapshot::pb::Witnessed witnessed;
    snapshot::WitnessedOrders orders;
  };
  std::deque<QueryFolder> query_folders;
  // By an ingest node's URL. They stay when its disk is replaced, so only the store can tell that it has been.
  std::map<std::string, simulation::VoteCopies> votes;
  Traffic drivers;
  // As many more.
  Traffic riders{.sending = false};
  History history;

 private:
  struct IngestNode;
  struct TrafficNode;
  struct QueryNode;
  struct VotingNode;
  class Sender;

  cluster::DirectoryOptions directory_options(const simulation::Machine& machine, cluster::pb::Role role) const;
  cluster::ClusterView with_assignments(const cluster::ClusterView& view) const;

  simulation::SimulatedLog log_{world};
  const Duration period_;
  std::vector<std::string> ingest_urls_;
  std::optional<std::vector<simulation::Machine*>> owners_;
  std::optional<bool> other_map_ready_;
  simulation::Machine* sender_ = nullptr;
};

}  // namespace kestrel::ingest
