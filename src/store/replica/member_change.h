#pragma once

#include "base/random.h"
#include "store/replica/member_links.h"
#include "store/replica/missing_snapshots.h"

namespace kestrel::store {

// Changes the set of ingest nodes by joint consensus, so that the quorums of each step overlap those of the next. First
// the new nodes copy the data as learners, with no vote. Then every operation needs a majority of both the old and the
// new set, while each node catches up as at a start. Once both majorities have caught up, only the new set counts.
//
// Any node may lead a change. As in Paxos it takes a higher ballot, and builds on the newest membership that a quorum
// knows. It stops with `aborted` when it hears of a higher ballot, so two changes at once cannot split the cluster.
// Ballots and memberships travel in every header.
//
// A request that was long on its way must not undo a later change. So it names the ballot that its sender saw, and is
// refused if there has been a change since. A sender that is still waiting then looks again.
class MemberChange {
 public:
  MemberChange(net::Scope& scope, Roster& roster, MemberLinks& peers, const MissingSnapshots& missing, Random& random)
      : scope_(scope), roster_(roster), peers_(peers), missing_(missing), random_(random) {}

  // If it fails, the cluster works on in whichever step it had reached, and the next change starts from there.
  net::Task<Result<pb::Nothing>> on_change(pb::Members& wanted);

  uint64_t draw_ballot();

 private:
  net::Task<Result<>> take_over(uint64_t ballot, uint64_t seen_ballot);
  net::Task<Result<>> admit_learners(uint64_t ballot, const Members& wanted);
  net::Task<Result<>> hand_over(uint64_t ballot);

  net::Task<Result<>> step_to(uint64_t ballot, Membership membership);
  // Has a quorum sync this node's roster, and takes in theirs.
  net::Task<Result<>> confirm(uint64_t ballot);
  Result<> check_leads(uint64_t ballot) const;

  net::Scope& scope_;
  Roster& roster_;
  MemberLinks& peers_;
  const MissingSnapshots& missing_;
  Random& random_;
};

}  // namespace kestrel::store
