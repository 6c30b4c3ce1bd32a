#pragma once

#include <mutex>
#include <set>

#include "cluster/view_source.h"
#include "snapshot/service/lease_holder.h"
#include "snapshot/service/query_nodes.h"

namespace kestrel::snapshot {

// An ingest node's part in keeping one snapshot in service. It gives grants, names the snapshot that query nodes are to
// stage, and begins the switch once they have. Every ingest node does all of it, so nothing waits for a leader.
//
// Belongs to its loop, apart from the constructor and status().
class Switcher {
 public:
  // They are called on the loop.
  struct Hooks {
    // The ingest nodes' URLs, sorted.
    std::function<std::vector<std::string>()> members;
    // A committed snapshot, or for id 0 the newest. Null if it is not known.
    std::function<SnapshotPtr(SnapshotId)> committed;
    // Asks for the next snapshot early, because the voters that the newest one names should be replaced.
    std::function<void()> hurry;
  };

  struct Status {
    // Null if there is none, no query node is heard, or this node has yet to hear of it.
    SnapshotPtr in_service;
    // Whether newer snapshots will not be in service soon.
    bool is_stalled = false;
    // Why, if an operator should know.
    std::string problem;
    // If most voting query nodes are silent, their names. Newer snapshots wait for them.
    std::vector<std::string> lost_voters;
  };

  // Borrows `views`.
  Switcher(net::Loop& loop, net::Router& router, const pb::Voter& self, const cluster::ViewSource& views, Hooks hooks);

  // Names the voters in a manifest that is about to be committed. It must hold the electorate of those before it.
  void enrol(pb::Manifest& manifest) const;
  Status status() const;

 private:
  struct Peer {
    pb::Voter voter;
    // When the last note that it answered was sent.
    Instant asked = Instant::min();
  };
  // The wait for the query nodes to stage one snapshot.
  struct Wait {
    SnapshotId target = 0;
    Instant since;
    // When the target first reached each degree of spread.
    std::map<Spread, Instant> reached;
    std::optional<Instant> roll_call;
  };

  void tick();
  void choose_target(const Timetable& table);
  void await_staging();
  void begin_if_all_answer();
  void send_notes(const std::set<std::string>& urls);
  void after_hearing();
  void look_around();
  void find_gone();
  std::vector<pb::VoterGroup> wanted_groups(const pb::Electorate& before) const;
  void update_status();
  std::vector<std::string> lost_majority(const pb::Electorate& electorate) const;
  bool is_silent(const std::string& url) const;

  const cluster::ViewSource& views_;
  const Hooks hooks_;
  const Instant started_;
  Leases leases_;
  QueryNodes query_nodes_;
  std::map<std::string, Peer> peers_;
  std::map<uint64_t, Instant> gone_;
  Wait wait_;
  Duration patience_;
  // What the other voters were last told at once.
  std::pair<SnapshotId, bool> told_{0, false};
  Instant next_hurry_;
  // When this node last knew of no snapshot that was not in service, or of a switch.
  Instant progressed_;

  mutable std::mutex mutex_;
  Status status_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
