// An override starts and ends only with a new seal, so a region whose seals have stopped gets out of date.
#pragma once

#include <deque>

#include "snapshot/snapshot.h"

namespace kestrel::snapshot {

// For each region, from when its seal lacks a start or an end that is long due. Instant::max() if it never will, or if
// no seal's age is known. Vendors' speeds do not count, as they have an age.
IdVector<RegionId, Instant> find_overdue(const Snapshot& snapshot);

// For a publisher that has not got to the newest orders, in a manifest that builds on `before`. It has all that were
// acknowledged before `complete`, if that is known. Every region then counts as lacking a closure from that time.
void note_unread_orders(std::optional<Stamp> complete, const pb::Manifest& before, Duration period,
                        pb::Manifest& manifest);

// A node may go on answering from an earlier snapshot, as while it is slow to stage the newest. This tells those
// snapshots, which are in order, from when they lack a closure that only the newest has.
void note_missed_closures(const Snapshot& newest, const std::deque<SnapshotPtr>& earlier);

}  // namespace kestrel::snapshot
