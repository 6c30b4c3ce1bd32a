// The leases that keep one snapshot in service, with stand-ins for the store, the leader and staging.
#pragma once

#include <ostream>
#include <set>

#include "simulation/world/vote_copies.h"
#include "snapshot/service/switcher.h"

namespace kestrel::simulation {

using Machines = std::vector<Machine*>;

enum class ServiceBug {
  kNone,
  kLeaseIgnored,
  kServedEarly,
  // Voters are taken for gone because they are silent, or because another node has their URL.
  kSilenceIsProof,
  kUrlIsProof,
  kFormerVotersForgotten,
  // A group is forgotten a seat's life after the manifest that retires it, or so is one of 0.8.0.
  kSeatsEndFromCommit,
  kOldSeatsExpire,
  // These keep snapshots from moving on.
  kSeatsNeverExpire,
  kFoldersProveNothing,
  kFarewellsUnsaid,
  // A vote is taken to be saved before it is, or a folder is restored with its anchor.
  kVotesUnsynced,
  kAnchorsRestored,
  // The store does not say that another disk has been the member meanwhile.
  kRebuildsUnseen,
};

// Query nodes keep no vote without an anchor, and no node does with --cautious-restart.
enum class VotesKept { kByAll, kByIngestNodes, kByNone };

inline void PrintTo(ServiceBug bug, std::ostream* out) { *out << static_cast<int>(bug); }

class ServiceCluster {
 public:
  // What outlasts a node's process.
  struct Host {
    std::string advertised;
    uint64_t folder = 0;
    // The ingest nodes, as it last heard of them.
    std::vector<std::string> members;
    // The newest snapshot that an ingest node knows of from its start until it reaches a majority.
    SnapshotId on_disk = 0;
    // If set, how long each snapshot takes to stage.
    std::optional<Duration> staging_time;
    // It fails to stage any snapshot up to this one.
    SnapshotId lost_up_to = 0;
    // An ingest node that neither leads nor hears of new manifests, as a follower may for a while.
    bool lags = false;
    // Its store is stopped, so it commits nothing.
    bool is_stopped = false;
    SnapshotId missing = 1;
    // What a query node finds in its folder when it starts.
    snapshot::pb::Witnessed witnessed;
    // So many more of its runs know nothing of seats, as those of 0.8.0.
    uint64_t old_runs = 0;
    std::string zone;
    VoteCopies votes;
    uint64_t rebuilt_in = 0;
    // It has taken part in a change of members, and has not heard how that ended.
    bool is_changing_members = false;
  };

  ServiceCluster(uint64_t seed, size_t ingest_nodes, size_t query_nodes, ServiceBug bug = ServiceBug::kNone,
                 VotesKept kept = VotesKept::kByAll);
  ~ServiceCluster() { world.shut_down(); }

  // It is no member until set_members() makes it one.
  Machine* add_ingest_node();
  // With `url`, it claims another's URL, though calls to that URL still go to the other.
  Machine* add_query_node(const std::string& url = {});
  // Does nothing, as the store would, unless majorities of the old and the new members reach each other.
  bool set_members(const Machines& wanted);
  // As on SIGTERM. The process has ended when this returns.
  void stop(const Machines& nodes);
  void wipe(Machine& node);
  // These cut the node's power. The first puts back an earlier state of one of its two volumes, and the second puts it
  // on another machine, with whatever that has.
  void restore_volume(Machine& node, const Host& earlier);
  void move_to(Machine& node, const Host& other);
  // What `kestrel members forget` does. It takes no time, and so waits for nothing.
  static void forget_voters(Machine& through);
  // Starts every node anew as one of 0.8.0. Each is upgraded at one of its next few starts.
  void go_back_to_old_release(uint64_t most_old_runs);
  // Each clock becomes as fast or as slow as the leases allow.
  void let_clocks_drift();

  void cut(const Machines& from, const Machines& to);
  void block_calls(const Machines& from, const Machines& to);
  void part(const Machines& some);
  // Mends the links among these nodes alone.
  void join(const Machines& some);
  void heal();

  static bool runs(const Machine* node) { return node->is_up() && !node->is_paused(); }
  Machines everyone() const;
  Host& host(const Machine& node) { return hosts_.at(node.url()); }
  // The machine that the voter ran on, and whether that still has the folder that it had.
  Machine& machine_of(const snapshot::pb::Voter& voter) const { return *world.machine_at(voter.name()); }
  bool has_folder_of(const snapshot::pb::Voter& voter) const;
  bool said_farewell(const snapshot::pb::Voter& voter) const;

  static snapshot::Timetable timetable_of(Machine& node);
  static snapshot::Timetable::Slot slot_of(Machine& node);
  static bool has_joined(Machine& node);
  // The share of the time in which each of the nodes is sure of a snapshot, at least.
  double sure_share(const Machines& nodes, Duration length);
  // Whether the node comes to be sure of a snapshot that is yet to be committed.
  bool moves_on(Machine& node, Duration patience = 25s);
  static snapshot::Switcher::Status status(Machine& ingest_node);
  // Whether its status says that snapshots wait for seats to expire.
  static bool awaits_seats(Machine& ingest_node);
  // Those for which its status asks for an operator.
  static std::vector<std::string> named_as_lost(Machine& ingest_node);
  SnapshotId newest() const { return committed_.size(); }
  const snapshot::pb::Electorate& electorate() const { return committed_.back()->manifest.electorate(); }
  Machines query_voters() const;
  // Besides what clients saw, any moment at which one node was sure of a snapshot and another could name a newer.
  std::vector<std::string> violations() const;

  World world;
  Machines ingest;
  Machines members;
  Machines query;
  std::set<std::string> drained;
  SnapshotId highest_seen = 0;
  // That is more than the store would allow. A member beyond a cut could then keep the voters there seated for ever.
  bool commits_across_cuts = true;

 private:
  struct IngestNode;
  struct QueryNode;
  struct Client;
  class Votes;

  template <typename Program>
  Machine* add(const std::string& url, const std::string& advertised);
  snapshot::pb::Voter voter_on(const Machine& machine);
  bool are_linked(const Machine* one, const Machine* other) const;
  bool reaches_majority(const Machine* node, const Machines& of) const;
  void note(const Machine& machine, const snapshot::Timetable& table);
  void spread_news();
  void publish_later();
  void publish();
  void plant_bug_in(snapshot::pb::Electorate& electorate, const Machine& leader);

  const ServiceBug bug_;
  const VotesKept kept_;
  std::map<std::string, Host> hosts_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::set<std::pair<std::string, std::string>> blocks_;
  // Each process has a number, which its voter bears as `run`.
  uint64_t processes_ = 0;
  std::map<uint64_t, uint64_t> folder_of_process_;
  // By URL: the last folder that counted in the store.
  std::map<std::string, uint64_t> counted_folders_;
  std::set<uint64_t> farewells_;
  std::vector<snapshot::SnapshotPtr> committed_;
  std::vector<Instant> committed_at_;
  bool is_hurried_ = false;
  std::vector<std::string> went_back_;
  std::map<SnapshotId, Instant> nameable_from_;
  std::map<SnapshotId, Instant> sure_until_;
};

}  // namespace kestrel::simulation
