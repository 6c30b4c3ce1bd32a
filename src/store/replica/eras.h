// Only an operator's later era excuses missing data.
//
// Other nodes name the snapshots and orders that they have seen confirmed, each with its era (era.h). The store judges
// such a claim by its era alone:
//
//   Given up  An operator has begun a later era that lists it, so the claim is ignored.
//   Live      The store must have the data, and stops if it has not (missing_snapshots.h).
//   Unknown   It is a *rival*. The store has gone back to before that era, or another node was salvaged too. It stops
//             until a member brings the era back, or an operator gives it up.
//
// Usually one era is live. Two are if a loss was accepted on two members at once.
#pragma once

#include <set>

#include "base/ids.h"
#include "store/wire.h"

namespace kestrel::store {

// What a node knows of its cluster's eras, by their ids. The sets only grow, so they merge in any order.
class Eras {
 public:
  void describe(pb::Roster& roster) const;
  // True if there was news.
  bool merge(const pb::Eras& other);

  // The one that new manifests and orders name.
  uint64_t current() const;
  bool is_first() const { return begun_.empty(); }
  bool is_given_up(uint64_t era) const { return given_up_.contains(era); }
  bool knows(uint64_t era) const { return era == 0 || begun_.contains(era) || given_up_.contains(era); }
  bool has_rival() const;
  // Whether each side has begun an era that the other has not.
  bool has_parted_from(const pb::Eras& other) const;
  // The snapshots up to this id are from before the last era began.
  SnapshotId began_after() const { return began_after_; }

  // The news that begins `era`, and gives up all that this node has heard of.
  pb::Eras begin(uint64_t era, SnapshotId after) const;

 private:
  // All but the first era, whose id is 0.
  std::set<uint64_t> begun_;
  std::set<uint64_t> given_up_;
  std::set<uint64_t> rivals_;
  SnapshotId began_after_ = 0;
};

}  // namespace kestrel::store
