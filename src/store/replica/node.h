// An ingest node's part of the store. It starts in these steps:
//
//   Open      It reads every entry, and checks that each names the one before it. Probes that are in a snapshot are
//             dropped unread. If the disk is behind its anchor, has lost writes or is a copy, the first write says
//             so (disk_check.h).
//   Survey    Before it vouches for anything, it asks its peers which cluster lists it and how far they saw its disk
//             get. It waits here until something outside its volume vouches for the disk (vouching.h).
//   Join      It takes a new epoch, and has peers sync that epoch before they say what they hold. These are its
//             *witnesses*. With a sound disk it needs a majority, itself included. With a lost disk it needs enough
//             sound peers that every majority contains one. Copies count as sound if every voter is a witness.
//   Catch up  It fetches the witnesses' manifests, the newest blobs, and the logs up to their highest ends.
//   Count     It takes part in majorities.
//   Cut off   It announces its own log's cutoff (logs.h), and catches up again with a majority that has synced that.
//   Serve     It opens its epoch with an empty entry, and takes batches. It reports `serving` once it also has every
//             older blob that any member has.
//
// Epochs make it safe to lose a disk. A node's vote, such as "I have synced this batch", counts only while no later
// epoch of that node is known. Any majority that includes an old vote of the restarted node also includes one of its
// witnesses. If that witness voted before the join, the node fetches the data from it while catching up. If it voted
// after the join, its reply carries the new epoch, which cancels the old vote. So a vote whose data was lost never
// completes a majority, and a writer's earlier process can acknowledge nothing more.
#pragma once

#include "base/random.h"
#include "store/replica/copier.h"
#include "store/replica/forks.h"
#include "store/replica/member_change.h"
#include "store/replica/missing_snapshots.h"
#include "store/replica/reads.h"
#include "store/replica/recovery.h"
#include "store/replica/snapshots.h"
#include "store/replica/survivors.h"
#include "store/replica/writer.h"

namespace kestrel::store {

// One start of a replica, from opening the disk until something makes it start again. It puts the parts together, takes
// them through the phases, and decides which batches to refuse.
class Node {
 public:
  enum class Phase {
    kOpening,    // Says nothing.
    kSurveying,  // Says hello.
    kJoining,    // Has a new epoch and talks to its peers, and is part of no quorum until it has caught up.
    kCounting,
  };

  // How to begin.
  struct Start {
    // Sets the table aside.
    bool afresh = false;
    // With `afresh`: the cluster to belong to.
    std::optional<pb::Roster> roster;
    Duration delay{0};
    // Why, for the status.
    std::string cause;
    // The cluster that the disk has been found to belong to in this process, if any.
    uint64_t confirmed = 0;
    // Something has vouched for the disk in this process.
    bool is_vouched_for = false;
  };

  struct Listener {
    virtual ~Listener() = default;
    // The node is of no more use. It must be destroyed, but not from within this call.
    virtual void restart(Start start) = 0;
    virtual void on_published(const ManifestPtr& manifest) = 0;
    virtual void on_status(std::shared_ptr<const ReplicaStatus> status) = 0;
    // What other nodes have named. Each stays until the status shows whether it is missing.
    virtual std::set<Named> all_named() = 0;
    // What Replica::note_witnesses() was last given.
    virtual std::optional<SnapshotId> witnesses_saw() = 0;
    virtual void on_looked_for(const Named& named) = 0;
    virtual std::set<SnapshotId> in_use() = 0;
  };

  Node(net::Loop& loop, Disk& disk, const ReplicaOptions& options, Random& random, Listener& listener, Start start);

  void append(Entry batch, Writer::Done done);
  net::Task<> spread_progress(Callback<void()> done);

  // Fails with `unavailable`, and what the node is doing, unless it has reached this phase.
  Result<> check_reached(Phase phase) const;
  // The same for a peer's request, whose header it takes in.
  Result<> admit(const pb::Header& header);

  net::Task<Result<pb::HelloReply>> on_hello(pb::Nothing&);
  net::Task<Result<pb::Nothing>> on_init(pb::InitRequest& request);
  net::Task<Result<pb::Nothing>> on_salvage(pb::Nothing&);
  net::Task<Result<pb::ManifestNames>> on_committed_ids(pb::Nothing&);

  void settle_left_behind(SnapshotId id, SnapshotId back_in, bool is_kept);

  // The part that has a given handler.
  template <typename Part>
  Part& part() {
    return std::get<Part&>(
        std::tie(*this, scope_, peers_, copier_, reads_, snapshots_, recovery_, survivors_, member_change_));
  }

 private:
  static constexpr Duration kStatusPeriod = 250ms;
  static constexpr Duration kTrimPeriod = 2s;

  net::Task<> run(Start start);
  net::Task<> open(const Start& start);
  // Gives this start's epoch, or nothing if the disk must make way for another cluster's.
  net::Task<std::optional<uint64_t>> survey();
  // Asks the seeds and the members.
  net::Task<std::vector<Result<pb::HelloReply>>> ask_peers();
  // Whether the node must not take itself for a witness.
  bool is_cautious() const { return options_.restarts_cautiously || (!is_vouched_for_ && roster_.trusted()); }
  // Lets the query nodes vouch for the disk, given what the peers hold.
  void heed_witnesses(const std::vector<Result<pb::HelloReply>>& replies);
  // The voting query nodes may have been replaced while this node was down.
  net::Task<> learn_witnesses_from(std::string url);
  ManifestPtr naming_witnesses() const;
  // Gives their replies, if they and this node allow it.
  net::Task<Result<std::vector<Result<pb::HelloReply>>>> ask_for_salvage();
  // Makes the receipts of all that a stopped store lacks fail for good.
  void write_off_lost_batches();
  // Gives up every era that the roster has. One that only query nodes know may be of a store that still runs, so it
  // stops the new era, and the operator is told.
  void begin_era(uint64_t lane);
  net::Task<> stop_if_outvoted();
  // Of two salvaged stores that can reach each other, one stops even if no query node tells it of the other.
  net::Task<> stop_for_rivals();
  net::Task<> sync_anchor();
  net::Task<> keep_anchor_synced();
  void start_sifting();
  // For as long as the node waits, drops what it has set aside as far as a peer's snapshot covers it.
  net::Task<> sift_old_tables();
  net::Task<> join(uint64_t epoch);
  net::Task<> catch_up(std::string doing, Duration patience, bool is_first = false);
  net::Task<> close_earlier_epochs();
  net::Task<> look_for_named_snapshots();
  void restart(Start start);

  void tick();
  void trim();
  // So that the probes in snapshots can leave the table even if it is damaged, and no peer runs.
  void leave_note();
  void report_status();
  void report_news();
  std::map<std::string, uint64_t> epochs() const;
  void set_state(std::string state);
  std::string state() const;
  std::string survey_state() const;
  std::string unvouched_state() const;
  std::string anchor_warning() const;
  Result<> check_is_fit() const;
  bool is_empty() const;
  Result<> check_may_append(const Entry& batch) const;

  Disk& disk_;
  const ReplicaOptions& options_;
  Random& random_;
  Listener& listener_;
  const uint64_t nonce_ = random_();
  const Instant made_;
  Phase phase_ = Phase::kOpening;
  bool ended_ = false;
  bool lacks_journal_ = false;
  bool is_in_memory_ = false;
  std::optional<AnchorFacts> anchor_;
  bool has_anchor_in_memory_ = false;
  bool is_vouched_for_ = false;
  // Other nodes have named data that neither this node nor the peers that answer hold.
  bool lacks_named_ = false;
  // The newest manifest that sound peers have given while this node waited, and when it may ask them again.
  ManifestPtr newest_of_peers_;
  Instant next_manifest_call_ = Instant::min();
  // This says why the anchor's last sync failed, if it did.
  std::string anchor_failure_;
  bool joined_with_snapshot_ = false;
  uint64_t confirmed_ = 0;
  // A seed has called as a member of another cluster.
  bool is_claimed_ = false;
  // Every voter was heard at the last trim.
  bool heard_all_ = false;
  std::string state_;
  std::set<std::string> seeds_;
  // By the URL that was asked, at the last asking.
  std::map<std::string, pb::Roster> answers_;
  // As of the last status.
  std::shared_ptr<const ReplicaStatus> status_;
  Coverage noted_;
  uint64_t uncovered_bytes_ = 0;
  uint64_t free_bytes_ = 0;

  // The parts only keep the scope while they are made. It comes last, so that its work ends before they do.
  Storage storage_;
  Roster roster_{storage_, options_.url};
  Logs logs_{scope_, storage_, roster_, options_.budgets};
  Catalog catalog_{scope_, storage_, options_.budgets};
  MemberLinks peers_{scope_, roster_, logs_};
  Blobs blobs_{scope_, disk_, peers_, options_.budgets};
  Writer writer_{scope_, storage_, roster_, peers_, logs_};
  Copier copier_{scope_, storage_, roster_, peers_, logs_};
  Reads reads_{scope_, roster_, peers_, logs_};
  Snapshots snapshots_{scope_, storage_, roster_, peers_, catalog_, blobs_};
  Recovery recovery_{scope_, storage_, roster_, peers_, logs_, catalog_, blobs_};
  MissingSnapshots missing_{roster_, peers_, logs_, catalog_, snapshots_};
  Forks forks_{scope_, storage_, roster_, logs_, catalog_, snapshots_, missing_};
  Survivors survivors_{scope_, storage_, roster_, logs_, catalog_, blobs_};
  MemberChange member_change_{scope_, roster_, peers_, missing_, random_};
  net::Scope scope_;
};

}  // namespace kestrel::store
