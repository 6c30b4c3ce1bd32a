// The first step of every start. Before a node writes or says anything, it asks the others what they remember of it.
#pragma once

#include "store/replica/roster.h"

namespace kestrel::store {

struct Verdict {
  enum class Kind {
    kUndecided,     // Too few nodes answered.
    kOwnCluster,    // The disk belongs here.
    kOtherCluster,  // The disk is blank or another's, and `roster` is that of the cluster that lists this node.
  };

  Kind kind = Kind::kUndecided;
  // For kOwnCluster: the furthest that anyone has seen this node get. A disk that is behind it is an old copy.
  Progress remembered;
  // The one with the newest membership.
  pb::Roster roster;
};

// A cautious node does not take its own disk's word, and so must hear a peer from every majority.
Verdict judge(const Roster& own, const std::vector<Result<pb::HelloReply>>& replies, bool is_cautious = false);

// A disk is a majority by itself if it is from a cluster of one, and so it must not be believed merely because the
// node's real peers are slow to start. True if most of `seeds` have belonged to the disk's cluster, or have answered
// and lay no claim to this node.
bool are_seeds_accounted_for(const Roster& own, const std::vector<std::string>& seeds,
                             const std::map<std::string, pb::Roster>& answers, bool is_cautious);

// Whether a cluster that this node is in, or that lists it, can work without an operator. This node is no help until
// something has vouched for its disk.
bool is_majority_up(const Roster& own, bool is_vouched_for, const std::vector<Result<pb::HelloReply>>& replies);

// The present eras of the other stores of this cluster that still confirm data.
std::set<uint64_t> find_working_rivals(const Roster& own, const std::vector<Result<pb::HelloReply>>& replies);

// The URL of the node whose snapshots cover most, if that is more than `covered`. Whatever is known against its
// disk, only a node that is being rebuilt and has yet to copy its newest snapshot is passed over.
std::optional<std::string> find_node_ahead(const Roster& own, Coverage covered,
                                           const std::vector<Result<pb::HelloReply>>& replies);

}  // namespace kestrel::store
