// A team's copies beyond one of each region. See journal/plans-that-rest.md.
#pragma once

#include "cluster/control/copies/ledger.h"
#include "cluster/control/copies/team_draft.h"

namespace kestrel::cluster {

// Under a steady load the plan stops changing: the demand stands still, and each change lowers the plan's cost under
// it. A further copy is kept only while it pays, and for as long afterwards as it would cost to load again.
class FurtherCopies {
 public:
  // One step, for the team that the ledger is turned to.
  void step(Ledger& ledger);

 private:
  bool watch_demand(const Ledger& ledger);
  void keep_promises(Ledger& ledger);
  void drop_unpaid(Ledger& ledger) const;
  void carry_out(Ledger& ledger, const TeamDraft& draft);

  DemandWatch watch_;
  Instant planned_at_;
  // The copies for which members are making room.
  std::vector<std::pair<const Member*, RegionId>> promised_;
};

}  // namespace kestrel::cluster
