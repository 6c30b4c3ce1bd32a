#pragma once

#include "snapshot/service/query_nodes.h"

namespace kestrel::snapshot {

// An ingest node's wait for the query nodes to stage the target. It says when enough of them have, and when the target
// should be given up. That is once nothing has advanced for a while, so that slow staging is never thrown away.
class StagingWait {
 public:
  explicit StagingWait(Instant now) : since_(now), advanced_(now), advanced_elsewhere_(now) {}

  SnapshotId target() const { return target_; }
  // Starts over, unless that is the target already.
  void aim_at(SnapshotId target, Instant now);
  // Call it often, until the switch to the target begins.
  void observe(Spread spread, const QueryNodes& nodes, Instant now);
  // Ingest nodes tell each other of work that they see, so that one that hears few query nodes does not give up for
  // all.
  void write(pb::Note& note, Instant now) const;
  void hear(const pb::Note& note, Instant now);

  bool is_over(Instant now) const;
  bool is_in_vain(Instant now) const;

 private:
  static constexpr Duration kLeastAllowance = 60s;

  SnapshotId target_ = 0;
  Instant since_;
  Instant advanced_;
  Instant advanced_elsewhere_;
  Spread spread_ = Spread::kNowhere;
  // When the target first reached each degree of spread.
  std::map<Spread, Instant> reached_;
  // For how long a node counts as staging, since one that hangs looks the same. It is twice what the last target took.
  Duration allowance_ = kLeastAllowance;
  Duration took_ = 0s;
};

}  // namespace kestrel::snapshot
