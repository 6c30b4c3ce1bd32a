#pragma once

#include <map>
#include <string>

#include "cluster/view.h"
#include "snapshot/service/electorate.h"
#include "snapshot/snapshot.h"

namespace kestrel::snapshot {

// How far a snapshot has spread over the replicas of the region that has least of it.
enum class Spread {
  kNowhere,
  // A region that has no replica still lacks it, and every other has it somewhere.
  kWhereServed,
  kOneReplica,
  kMostReplicas,
  kAllReplicas,
};

// The query nodes that an ingest node hears from, and what they have staged.
class QueryNodes {
 public:
  void hear(const pb::Note& note, Instant now) { nodes_[note.sender().url()] = {note.sender(), note.staging(), now}; }
  void forget_silent(Instant since);
  bool empty() const { return nodes_.empty(); }
  bool hears(const std::string& url) const { return nodes_.contains(url); }

  Spread spread_of(const Snapshot& snapshot, const cluster::ClusterView& view) const;
  // Those that should vote, on as many machines as there are. It replaces no more of `before` than it must.
  pb::VoterGroup choose_voters(const pb::VoterGroup& before, const cluster::ClusterView& view) const;

 private:
  struct Node {
    pb::Voter voter;
    pb::Staging staging;
    Instant heard;
  };

  std::map<std::string, Node> nodes_;
};

}  // namespace kestrel::snapshot
