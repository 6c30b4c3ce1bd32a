// The nodes on the old side of a fork (forks.h) cannot see it, but the query nodes go on naming the last snapshot that
// they were given. A snapshot that was committed is *missing* if a majority has nothing as new, or if a later manifest
// has not built on it. The store is then *stopped*, which the roster records, until one of these:
//
//   - A peer brings the manifests back, and nothing has passed over them.
//   - A snapshot has the orders that a peer gave again, from the manifest that it kept.
//   - An operator gives them up.
//
// They also name the last order that was acknowledged, which no snapshot may have had. It is missing if it lies in a
// gap of its log, or beyond what a majority has. That stops the store too, until a snapshot has it or an operator gives
// it up. Snapshots are committed meanwhile, so the roster also keeps the peer that brings it back from serving those.
//
// Each claim names its era, and nothing else decides whether an operator has given it up (eras.h).
#pragma once

#include "store/replica/snapshots.h"

namespace kestrel::store {

class MissingSnapshots {
 public:
  MissingSnapshots(Roster& roster, MemberLinks& peers, const Logs& logs, const Catalog& catalog, Snapshots& snapshots)
      : roster_(roster), peers_(peers), logs_(logs), catalog_(catalog), snapshots_(snapshots) {}

  // The one for which the store is stopped, or that a missing order followed, or 0. A store that is stopped for a rival
  // era alone gives its newest.
  SnapshotId id() const;
  // Whether it is beyond the newest manifest, so that the next will build on it if a peer brings it.
  bool is_ahead() const;

  // Finds out which of these are missing, with one poll for all orders. Fails if that takes a majority, and none
  // answers.
  net::Task<Result<>> look_for(std::set<Named> all);
  // A round that was under way may have published in spite of the stop.
  void look_again();

  // The snapshot `back_in` has all orders of the lost ones up to `through`, which has read the stretches in `news`.
  void settle(const Manifest& through, pb::Missing news, SnapshotId back_in);
  // Begins an era, which gives up all that is missing and whatever else is not in the store.
  void give_up(uint64_t era);

 private:
  // A round that was under way as the store stopped takes the newest id beyond the missing one. The stop must last
  // until look_again() has recorded that.
  bool is_being_passed_over() const;
  // Needs to have learnt all that a majority knows, unless the claim's snapshot and era are both here.
  void look_for_snapshot(const Named& named);
  // Below feature level 3, a node that runs on beside a new `init` names its snapshots with no era and no cluster. One
  // that is absent from a store which cannot have lost anything is from the cluster before.
  bool is_from_before_init(const Named& named) const;
  bool is_brought_back(const Named& named, const Receipt& order) const;
  // An order counts as there if it is within `held`, or a published snapshot has it.
  bool lacks_order(const Named& named, const Coverage& held) const;
  void note_order(const Named& named, SnapshotId back_in);
  SnapshotId newest_published() const;

  Roster& roster_;
  MemberLinks& peers_;
  const Logs& logs_;
  const Catalog& catalog_;
  Snapshots& snapshots_;
  // The roster has only the latest.
  std::set<Named> orders_;
};

}  // namespace kestrel::store
