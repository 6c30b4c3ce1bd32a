// The rules that keep answers from ever going back to an older snapshot. They do no I/O.
//
// A query node answers from a snapshot only while it holds a *lease* on it. Each snapshot names two groups of voters:
// the ingest nodes, and some query nodes. A voter gives *grants*, which last for kLease. A node holds a lease while it
// has grants from a majority of the ingest nodes, or from all of the query nodes that vote.
//
// A *switch* to a newer snapshot makes the voters stop granting on older ones. The ingest nodes stop first, so that the
// query nodes can go on alone if the ingest nodes fail. The switch is *cleared* once so many voters' old grants have
// expired that no group can still give a lease. So any one query voter lets it go on. From then on no node can answer
// from an older snapshot, and only then may an answer name the new one.
//
// A query node grants only while it has a *seat*, which the ingest nodes must keep confirming (seats.h).
//
// Nodes exchange what they know in *notes*. That knowledge only grows and no switch is undone. So notes may be lost,
// late or repeated, and any node can finish a switch that another began.
//
// Manifests name each voter by its *life*, which a restart in the same folder *resumes*. No life grants below what it
// has promised in any of its runs. An ingest node's disk has each promise before it is told (vote_keeper.h). A query
// node promises only after most ingest nodes have, so their next grants show how far it can have got.
#pragma once

#include <map>
#include <string>

#include "base/timers.h"
#include "snapshot/service/gone_voters.h"
#include "snapshot/service/seats.h"
#include "snapshot/service/timetable.h"
#include "snapshot/service/vote.h"

namespace kestrel::snapshot {

using timers::kLease;
// Within this a node has heard of any switch that is under way, and its peers' next notes have come.
constexpr Duration kNewsSpreadIn = 2 * kLease;

class Leases {
 public:
  static constexpr Vote kAnyPromise{.snapshot = UINT64_MAX, .sitting = UINT64_MAX};

  Leases(pb::Voter self, bool is_query_node, Instant now);

  // Call it first, if an earlier process had this life. It then grants nothing while it is *resuming*, which an ingest
  // node must be told to end.
  void resume(const Vote& vote, Instant now);
  bool is_resuming() const { return is_resuming_; }
  void end_resuming() { is_resuming_ = false; }
  // The last life is then gone.
  void begin_life(uint64_t life, Instant now);
  // The snapshot and the sitting that the disk must have before this node may say all that it knows.
  Vote vote() const;
  void promise_up_to(const Vote& saved, Instant now);
  // Whether a committed manifest says that votes are kept.
  bool may_keep_vote() const { return may_keep_vote_; }
  // pb::Note explains this flag.
  bool may_have_forgotten() const { return !is_query_node_ && (is_resuming_ || granting_ > newest()); }

  pb::Note request(Instant now) const;
  pb::Note reply_to(const pb::Note& request, Instant now);
  void hear_reply(const pb::Note& reply, Instant request_sent, Instant now);

  // The snapshot must be committed.
  void begin(const pb::Switch& to, Instant now);
  // The era is that of its manifest.
  void raise_target(SnapshotId id, const store::pb::Era& era);
  const store::pb::Era& target_era() const { return target_era_; }
  // pb::Note explains the least target. This class only passes it on.
  void set_least_target(SnapshotId id) { least_target_ = id; }
  // Takes in its sitting, and the voters that it records as gone.
  void note_committed(const pb::Electorate& electorate, Instant now);
  // For a life whose end an operator vouches for, or for this node's own, which then grants no more.
  void add_left(uint64_t life, Instant now);
  // For a life whose grants can no longer be part of a lease.
  void add_gone(uint64_t life, Instant now);
  // Asks in its notes whether these voters are gone.
  void miss(std::span<const pb::Voter> voters, Instant now);
  // Whether the store counts this node as the member at its URL. The epochs must be renewed before each reply.
  void set_member(bool is_member, Epochs epochs, Instant now);
  // A store that has lost snapshot `missing` was restored unseen, perhaps with its nodes' votes. So a resumed life
  // grants nothing older than what may have been in service. 0 is no stop.
  void set_store_stopped(SnapshotId missing, Instant now);
  // The query node at `url` was told to stage this before it restarted. So it may have served it, unless it was heard
  // to be still staging it when the store had stopped, after which no switch begins.
  void note_witnessed(const std::string& url, SnapshotId id);

  Timetable timetable(Instant now) const;
  const pb::Voter& self() const { return self_; }
  bool is_query_node() const { return is_query_node_; }
  bool is_member() const { return is_member_; }
  bool is_gone(const pb::Voter& voter) const { return gone_voters_.known_since(voter.life()).has_value(); }
  bool has_left(const pb::Voter& voter) const { return gone_voters_.has_left(voter.life()); }
  // Whether no lease rests on this former group of the electorate any more, or ever will.
  bool is_spent(const pb::VoterGroup& group, const pb::Electorate& electorate, Instant now) const;
  // The earliest that this ingest node still confirms.
  SnapshotId sitting() const { return retirements_.sitting(); }
  // The known switches, from the one to the snapshot in service onwards.
  const std::map<SnapshotId, pb::Electorate>& switches() const { return switches_; }
  SnapshotId newest() const { return switches_.empty() ? 0 : switches_.rbegin()->first; }
  // Whether the newest switch lacks only the query nodes' consent.
  bool awaits_query_nodes() const;
  // Whether the ingest nodes' lease is half over: on the newest switch's snapshot, or on one that is needed till then.
  bool needs_query_nodes(Instant now) const;

 private:
  bool has_promised() const { return is_query_node_ || granting_ <= most_promised_; }
  bool may_grant(SnapshotId id, Instant now) const;
  bool has_seat_on(SnapshotId id, Instant now) const;
  void grant(pb::Note& reply, Instant now);
  void hold_grant(const pb::Note& reply, Instant request_sent);
  void recall_promise(const pb::Note& reply, Instant request_sent, Instant now);
  void hear(const pb::Note& note, Instant now);
  void settle(Instant now);
  bool have_other_ingest_voters(SnapshotId one, SnapshotId other) const;
  void stop_granting_before(SnapshotId id, Instant now);
  // By when the voter's grants on snapshots before `id` have ended. Instant::max() if it is not known.
  Instant stopped(const pb::Voter& voter, bool is_query_node, SnapshotId id) const;
  // Instant::max() unless it is gone.
  Instant after_it_is_gone(const pb::Voter& voter, Duration on_its_clock) const;
  void clear(Clearances& clearances, bool by_query_nodes);
  Instant lease_until(SnapshotId id, bool from_query_nodes_too) const;

  pb::Voter self_;
  const bool is_query_node_;
  SnapshotId target_ = 0;
  store::pb::Era target_era_;
  SnapshotId least_target_ = 0;
  // This is the era of the newest switch.
  store::pb::Era newest_era_;
  std::map<SnapshotId, pb::Electorate> switches_;
  Clearances of_ingest_nodes_;
  Clearances of_all_;
  std::map<uint64_t, Clearances> of_life_;
  // The key is the URL. The store lets only one node be the member there, and a restarted node waits out its last
  // life's grants.
  std::map<std::string, Clearances> of_member_;
  GoneVoters gone_voters_;
  HeldGrants grants_;

  // The node keeps these as a grantor. Only a query node uses the first, and only an ingest node the second.
  Seats seats_;
  Retirements retirements_;
  bool is_member_ = false;
  SnapshotId missing_ = 0;
  SnapshotId witnessed_ = 0;
  // By URL: the targets of the nodes that have told all that they know of switches during this stop.
  std::map<std::string, SnapshotId> targets_in_stop_;
  Instant stopped_since_ = Instant::max();
  Instant counts_since_ = Instant::max();
  Instant stands_in_from_ = Instant::min();
  uint64_t epoch_ = 0;
  Epochs others_epochs_;
  bool may_keep_vote_ = false;
  bool has_resumed_ = false;
  bool is_resuming_ = false;
  // While a query node is resuming: the whole grants of the ingest nodes that count on it.
  HeldGrants since_start_;
  // No earlier run of this life has promised more.
  SnapshotId least_granted_ = 0;
  SnapshotId most_promised_ = UINT64_MAX;
  SnapshotId granting_ = 0;
  SnapshotId previous_ = 0;
  Instant older_until_;
  Instant granted_until_ = Instant::min();
};

}  // namespace kestrel::snapshot
