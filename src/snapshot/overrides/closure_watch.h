#pragma once

#include "cluster/leadership.h"
#include "snapshot/calendar.h"
#include "snapshot/spreading/bulletin.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

// Looks out between rounds for closures that have been set, or have come to their start, since the newest snapshot. A
// closure has its region planned again, which in a large one leaves little time to wait for the next round too.
//
// Belongs to its loop, and borrows its arguments.
class ClosureWatch {
 public:
  ClosureWatch(net::Loop& loop, store::StoreClient& store, const Bulletin& bulletin, const Calendar& calendar,
               const cluster::Leadership& leadership, Duration period);

  // Whether to start a round now. It says so a few times in a row, and then once in two periods.
  bool take_early_round();
  // Why an order may have come since the newest snapshot, or an override may have come to its start or end. Empty if
  // neither has. It looks for those only after a snapshot that allows a rest.
  std::string_view news() const;

 private:
  net::Task<> run();
  // Returns whether there is more to read.
  net::Task<bool> look(SnapshotPtr newest);

  store::StoreClient& store_;
  const Bulletin& bulletin_;
  const Calendar& calendar_;
  const cluster::Leadership& leadership_;
  const Duration period_;
  // A snapshot's manifest, with the orders that have been read since.
  pb::Manifest skimmed_;
  // The snapshot that was last found to lack a closure.
  std::optional<SnapshotId> lacking_;
  // What the last look found, and when one last read to the end.
  std::string_view found_;
  Instant looked_at_ = Instant::min();
  Instant not_before_ = Instant::min();
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
