#pragma once

#include <map>
#include <optional>

#include "cluster/control/controller.h"
#include "net/scope.h"

namespace kestrel::cluster {

// The leader that a node follows, and when it last heard from it.
struct Allegiance {
  bool is_orphaned(Instant now) const { return term == 0 || now - heard > timers::kLeaderSilent; }

  uint64_t term = 0;
  std::string leader;
  Instant heard;
  // What the leader last said of itself.
  bool is_fit = false;
  // When it was last fit, or else first heard from.
  Instant fit_at;
  // When it last said that it was resting.
  Instant rested_at = Instant::min();
};

// An ingest node's part in electing the leader. A node is *fit* if it could publish snapshots: it has no problem, is
// not stopping, and hears a majority of the ingest nodes. Candidates try to take over in turn, the fit ones first, in
// three cases:
//
//   - The leader is silent, and one more node of any role misses it too. So placement needs no majority.
//   - The candidate is fit, and the leader is either unfit or commits no snapshots.
//   - The candidate is fit, and the leader's heartbeats are often late while most of its peers' are not. Every seal and
//   view
//     crosses the leader's link, so a poor one would cost more than a lost leader.
//
// Two leaders at once do no harm. Their views only guide where work is sent, and the store refuses manifests of the
// lower term. The leader with the lower term steps down when it hears from the other. But an unfit leader always
// gives way to a fit one, which then raises its term.
class Candidate {
 public:
  // Borrows all that it is given.
  Candidate(net::Loop& loop, const DirectoryOptions& options, const Allegiance& allegiance, const ViewSource& views,
            Leadership& leadership);

  // Null unless this node is the leader.
  Controller* controller() { return controller_ ? &*controller_ : nullptr; }

  // Takes this node's own report, and returns whether the node is fit.
  bool examine_self(const pb::Report& report, size_t ingest_nodes);
  // Notes any node's heartbeat. The leader also has an answer to it.
  std::optional<Result<pb::HeartbeatResponse>> hear(const pb::HeartbeatRequest& heartbeat);

 private:
  void tick();
  void defend_term(Instant now);
  // Empty if the leader is to stay.
  std::string_view reason_to_take_over(Instant now) const;
  void note_heartbeat(const std::string& name, Instant now);
  bool has_leader_a_poor_link(Instant now) const;
  int place_in_line(Instant now) const;
  bool is_present(const Member& member, Instant now) const;
  uint64_t next_term() const;

  const DirectoryOptions& options_;
  const Allegiance& allegiance_;
  const ViewSource& views_;
  Leadership& leadership_;
  KnownNodes roster_;
  std::optional<Controller> controller_;
  uint64_t term_ = 0;
  uint64_t highest_term_ = 0;
  Instant wanted_since_;
  Instant last_tick_ = wanted_since_;

  size_t ingest_nodes_;
  bool hears_majority_ = false;
  std::optional<Instant> fit_since_;
  bool is_resting_ = false;
  // The highest term in the store, and since when that has been above this node's own.
  uint64_t stored_term_ = 0;
  Instant outranked_since_;
  // The newest snapshot, the time of that snapshot or of a later change of leader, and the number of changes of leader
  // since the snapshot.
  SnapshotId snapshot_ = 0;
  uint64_t followed_term_ = 0;
  Instant progressed_;
  int leaders_tried_ = 0;

  struct Beat {
    Instant heard;
    // The share of the last seconds that lay in gaps between heartbeats.
    double late_share = 0;
  };
  // The key is the node's name.
  std::map<std::string, Beat> beats_;
  // If it is leading that makes a node late, the lead must not go round and round.
  Instant relieves_from_ = Instant::min();

  net::Scope scope_;
};

}  // namespace kestrel::cluster
