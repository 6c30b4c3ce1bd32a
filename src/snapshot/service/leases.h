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
// An ingest node speaks for earlier lives at its URL, though one may still run beyond a cut. Each majority that such a
// life could be part of has a node that the later one caught up from. That node's grant names the later epoch, and so
// makes no lease together with the earlier life's.
//
// Nodes exchange what they know in *notes*. That knowledge only grows and no switch is undone. So notes may be lost,
// late or repeated, and any node can finish a switch that another began. A *life* is one run of a node's process.
#pragma once

#include <map>
#include <string>

#include "base/timers.h"
#include "snapshot/service/departures.h"
#include "snapshot/service/electorate.h"
#include "snapshot/service/timetable.h"

namespace kestrel::snapshot {

using timers::kLease;

// By URL: the latest start in the store that an ingest node knows of.
using Epochs = std::map<std::string, uint64_t>;

class Leases {
 public:
  Leases(pb::Voter self, bool is_query_node, Instant now);

  pb::Note request(Instant now) const;
  pb::Note reply_to(const pb::Note& request, Instant now);
  void hear_reply(const pb::Note& reply, Instant request_sent, Instant now);

  // The snapshot must be committed.
  void begin(const pb::Switch& to, Instant now);
  void raise_target(SnapshotId id) { target_ = std::max(target_, id); }
  // Takes in the voters that it records as gone.
  void note_gone(const pb::Electorate& electorate, Instant now);
  // For a life that an operator declares gone, or for this node's own, which then grants no more.
  void add_left(uint64_t life, Instant now);
  // Asks in its notes whether these voters are gone.
  void miss(std::span<const pb::Voter> voters, Instant now);
  // Whether the store counts this node as the member at its URL. The epochs must be renewed before each reply.
  void set_member(bool is_member, Epochs epochs, Instant now);

  Timetable timetable(Instant now) const;
  const pb::Voter& self() const { return self_; }
  bool is_gone(const pb::Voter& voter) const { return departures_.known_since(voter.life()).has_value(); }
  bool has_left(const pb::Voter& voter) const { return departures_.has_left(voter.life()); }
  // Whether it is gone, and its last grant has ended.
  bool is_spent(const pb::Voter& voter, Instant now) const;
  // The known switches, from the one to the snapshot in service onwards.
  const std::map<SnapshotId, pb::Electorate>& switches() const { return switches_; }
  SnapshotId newest() const { return switches_.empty() ? 0 : switches_.rbegin()->first; }
  // Whether the newest switch lacks only the query nodes' consent.
  bool awaits_query_nodes() const;
  // The end of the ingest nodes' lease on the newest switch's snapshot.
  Instant ingest_lease_until() const { return lease_until(newest(), false); }

 private:
  // For each snapshot, the instant by which the leases on all older snapshots have ended. An instance tracks those
  // given by one voter, by the ingest nodes, or by anyone.
  class Clearances {
   public:
    void add(SnapshotId id, Instant by);
    void add(const pb::Clearance& heard, Instant now);
    void write_newest(pb::Clearance& into, Instant now) const;
    // Keeps only the newest of those that have passed.
    void trim(Instant now);
    // Instant::max() if it is not known.
    Instant of(SnapshotId id) const;
    SnapshotId newest() const { return by_.empty() ? 0 : by_.rbegin()->first; }
    // Both the ids and the instants ascend.
    const std::map<SnapshotId, Instant>& all() const { return by_; }

   private:
    std::map<SnapshotId, Instant> by_;
  };

  // What one life has granted.
  struct Grants {
    // By the epochs that they name at the other URLs, and then by snapshot.
    std::map<Epochs, std::map<SnapshotId, Instant>> until;
    // Its own, from its reply to the latest request.
    uint64_t epoch = 0;
    Instant asked = Instant::min();
  };

  void hear(const pb::Note& note, Instant now);
  void settle(Instant now);
  void stop_granting_before(SnapshotId id, Instant now);
  // By when the voter's grants on snapshots before `id` have ended. Instant::max() if it is not known.
  Instant stopped(const pb::Voter& voter, bool is_query_node, SnapshotId id) const;
  void clear(Clearances& clearances, bool by_query_nodes);
  // Counts only those of the voter's grants that name no later epochs than these.
  Instant granted_until(const pb::Voter& voter, SnapshotId id, const Epochs& beside) const;
  // The epochs of those voters of whom another's grant names a later one.
  Epochs superseded_in(const pb::VoterGroup& group) const;
  Instant lease_until(const pb::VoterGroup& group, SnapshotId id) const;
  Instant lease_until(SnapshotId id, bool from_query_nodes_too) const;

  const pb::Voter self_;
  const bool is_query_node_;
  SnapshotId target_ = 0;
  std::map<SnapshotId, pb::Electorate> switches_;
  Clearances of_ingest_nodes_;
  Clearances of_all_;
  std::map<uint64_t, Clearances> of_life_;
  // By URL. The store lets only one node be the member there, and a restarted node waits out its last life's grants.
  std::map<std::string, Clearances> of_member_;
  Departures departures_;
  // The grants that this node holds, by the grantor's life.
  std::map<uint64_t, Grants> grants_;

  // As a grantor.
  bool is_member_ = false;
  Instant counts_since_ = Instant::max();
  Instant stands_in_from_ = Instant::min();
  uint64_t epoch_ = 0;
  Epochs others_epochs_;
  SnapshotId granting_ = 0;
  SnapshotId previous_ = 0;
  Instant older_until_;
  Instant granted_until_ = Instant::min();
};

}  // namespace kestrel::snapshot
