#pragma once

#include <mutex>
#include <set>

#include "cluster/view_source.h"
#include "snapshot/service/staging_wait.h"
#include "snapshot/service/vote_keeper.h"
#include "snapshot/service/voter_choice.h"

namespace kestrel::snapshot {

// Both are for ingest nodes. Repeat the first until nothing is unsaved.
constexpr net::Method<pb::ForgetVotersRequest, pb::ForgetVotersResponse> kForgetVoters{
    "/kestrel.snapshot.pb.Service/ForgetVoters", net::Access::kAdmin};
constexpr net::Method<pb::HandOverRequest, pb::HandOverResponse> kHandOver{"/kestrel.snapshot.pb.Service/HandOver",
                                                                           net::Access::kView};

// An ingest node's part in keeping one snapshot in service. It gives grants, names the snapshot that query nodes are to
// stage, and begins the switch once they have. Every ingest node does all of it, so nothing waits for a leader.
//
// Belongs to its loop, apart from the constructor, status() and resign().
class Switcher {
 public:
  // They are called on the loop.
  struct Hooks {
    // The URLs of the store's voters, sorted.
    std::function<std::vector<std::string>()> members;
    // Whether this node counts in the store, and hears a majority there.
    std::function<bool()> is_member;
    // Empty while the store is not open.
    std::function<Epochs()> epochs;
    // Whether it is a member, and `committed` has the newest snapshot that its store has.
    std::function<bool()> is_up_to_date;
    // A committed snapshot, or for id 0 the newest. Null if it is not known.
    std::function<SnapshotPtr(SnapshotId)> committed;
    // Asks for the next snapshot early, because the electorate of the newest is out of date.
    std::function<void()> hurry;
    // Another node names this snapshot, so it was committed. That is how the store learns of one that it has lost.
    std::function<void(SnapshotId, const store::pb::Era&)> hear_of = [](SnapshotId, const store::pb::Era&) {};
    // Likewise for an order that it has confirmed.
    std::function<void(const pb::StoredOrder&)> hear_of_order = [](const pb::StoredOrder&) {};
    // A query node has sent this note, and those two have had all that it names of that cluster.
    std::function<void(const pb::Note&, uint64_t)> hear_witness = [](const pb::Note&, uint64_t) {};
    // The store's id, or 0.
    std::function<uint64_t()> cluster = [] { return 0; };
    // Whether the store is known to have built on all of those, but for orders after this snapshot. No switch to it
    // begins otherwise.
    std::function<bool(SnapshotId)> is_whole = [](SnapshotId) { return true; };
    // The newest that it is known to lack, or 0.
    std::function<SnapshotId()> missing = [] { return 0; };
    // Earlier snapshots may lack what has been brought back after a stop. No switch to one begins.
    std::function<SnapshotId()> least_target = [] { return 0; };
    // store::ReplicaStatus explains this value.
    std::function<uint64_t()> rebuilt_in = [] { return 0; };
    std::function<bool()> is_changing_members = [] { return false; };
  };

  struct Status {
    // Whether this node would know of a newer snapshot in service. All that rests on that asks here.
    bool is_sure(Instant now) const { return now < sure_until; }

    // Null if there is none, no ingest node hears a query node, or this node has yet to hear of it.
    SnapshotPtr in_service;
    // The same, but also for query nodes that are silent. Null if there is none, and empty if it is not known.
    std::optional<SnapshotPtr> in_use;
    // The last to have come into service, whether or not it is in use. 0 if it is not known.
    SnapshotId last_in_service = 0;
    // From this instant on, a newer snapshot may be in service without this node knowing.
    Instant sure_until = Instant::min();
    // The snapshot of the newest switch that has begun, and the one to stage for the next.
    SnapshotId switching_to = 0;
    SnapshotId target = 0;
    // Those that are on their way into service, as far as this node has them.
    std::vector<SnapshotPtr> coming;
    // The highest that a query node has served in another cluster, as before a restore. Callers may have it as a floor.
    SnapshotId foreign = 0;
    // Each node knows the instant of a switch only as well as its notes were prompt. From this instant on, another may
    // take the one under way to be over. With none under way, it is `sure_until`.
    Instant unswitched_until = Instant::min();
    // Whether newer snapshots will not be in service soon.
    bool is_stalled = false;
    // The newest that any node may have given for a receipt during a stall, until that or a later one is in service.
    SnapshotPtr given_in_stall;
    // Why, or what else an operator should know.
    std::string problem;
  };

  // Borrows `views`, and `votes`, which may be null.
  Switcher(net::Loop& loop, net::Router& router, const pb::Voter& self, const cluster::ViewSource& views, Hooks hooks,
           VoteDisk* votes = nullptr);

  // Names the voters in a manifest that is about to be committed. It must hold the electorate of those before it.
  void enrol(pb::Manifest& manifest) const {
    *manifest.mutable_electorate() = next_electorate(manifest, manifest.id());
  }
  Status status() const;
  // For a node that is leaving. It stops granting for good and says so, unless it stays a member whose vote is needed.
  void resign();

 private:
  void ask_store();
  void tick();
  void choose_target(const Timetable& table);
  void await_staging();
  void begin_if_enough_answer();
  void send_notes(const std::set<std::string>& urls);
  void tell_store_of(const pb::Note& note);
  void after_hearing();
  void look_around();
  void note_superseded(const pb::Electorate& electorate);
  void hurry_if_out_of_date();

  // Like the hook, but it keeps a target for as long as staging takes.
  SnapshotPtr committed(SnapshotId id) const;
  // Those of the switches under way, of the target and of the newest snapshot.
  std::vector<pb::VoterGroup> known_groups() const;
  std::vector<pb::Voter> silent_voters() const;
  bool is_silent(const pb::Voter& voter) const { return contacts_.is_silent(voter, scope_.now()); }
  // Whether enough of the group have answered since then, or are gone, for it to stop giving leases.
  bool can_stop(const pb::VoterGroup& group, Instant since) const;
  // Whether most members have said since then that their stores allow a switch to it. One of them knows of any stop
  // that a majority has recorded, even if this node was paused throughout.
  bool do_members_allow(SnapshotId target, Instant since) const;
  bool can_switch_to(const Snapshot& snapshot, Instant since) const;
  bool will_stop(const pb::Voter& voter, const pb::VoterGroup& group, Instant since) const;

  // That of snapshot `id`, if it has the manifest's level and follows its electorate.
  pb::Electorate next_electorate(const pb::Manifest& manifest, SnapshotId id) const;
  pb::Electorate electorate_with(const pb::VoterGroup& query_nodes, const pb::Manifest& manifest, SnapshotId id) const;
  pb::VoterGroup wanted_ingest_nodes(const pb::Electorate& before) const;
  pb::VoterGroup wanted_query_nodes(const pb::Electorate& before) const;

  Result<pb::ForgetVotersResponse> forget_voters(const pb::ForgetVotersRequest& request);
  Result<pb::HandOverResponse> hand_over(const pb::HandOverRequest& request) const;
  // Whether any ingest node hears one. This node may be cut off from them alone.
  bool is_a_query_node_up() const;
  void update_status();
  // Whether it is known that no query node answers, given the last snapshot to have come into service.
  bool is_unused(SnapshotId id) const;
  // The last instant after which most of these ingest nodes have answered.
  Instant majority_answered(const pb::VoterGroup& ingest_nodes) const;
  // The same, but only with replies that have all that their senders' lives have heard of switches.
  Instant majority_informed(const pb::VoterGroup& ingest_nodes) const;
  // For an operator, if no newer snapshot can come into service for voters that do not answer. Else empty.
  std::string describe_lost_voters() const;

  const cluster::ViewSource& views_;
  const Hooks hooks_;
  const Instant started_;
  Leases leases_;
  VoteKeeper keeper_;
  SnapshotId foreign_ = 0;
  Contacts contacts_;
  QueryNodes query_nodes_;
  // This is when any ingest node last heard from a query node, as far as this one knows.
  Instant query_node_heard_ = Instant::min();
  StagingWait wait_;
  std::map<SnapshotId, SnapshotPtr> targets_;
  SnapshotPtr last_served_;
  // By URL: when the latest note was sent whose reply allowed its target, and that target.
  std::map<std::string, std::pair<Instant, SnapshotId>> allowed_;
  // When the voters were last asked whether they are there for a switch to the target.
  std::optional<Instant> roll_call_;
  // What the other voters were last told at once.
  std::pair<SnapshotId, bool> told_{0, false};
  // For how long it has found no query node that could vote, leaving out any time in which it was paused itself.
  Duration without_candidates_ = 0s;
  Instant next_hurry_;
  // When this node last knew of no snapshot that was not in service, or of a switch.
  Instant progressed_;
  Instant last_stalled_ = Instant::min();
  // Until then members of 0.10.0 may give grants for which a switch would not wait.
  Instant held_back_until_ = Instant::min();
  bool has_resigned_ = false;

  mutable std::mutex mutex_;
  Status status_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
