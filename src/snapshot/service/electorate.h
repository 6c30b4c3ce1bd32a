// Who gives the leases on a snapshot, as its manifest says.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "snapshot/service/service.pb.h"

namespace kestrel::snapshot {

// Only so many query nodes vote, so that each node's traffic is the same in a cluster of any size.
constexpr size_t kMostQueryVoters = 9;

using VoterTest = std::function<bool(const pb::Voter&)>;
using InstantOf = std::function<Instant(const pb::Voter&)>;

// The instant that speaks for a group, which must not be empty: the least of query nodes', and the lower median of
// ingest nodes'. For the ends of grants, it is the end of the group's lease. For the times at which voters stop, it is
// the first instant at which the group can give no lease.
Instant deciding_instant(const pb::VoterGroup& group, const InstantOf& instant_of);

// The current groups, and then the former ones.
std::vector<const pb::VoterGroup*> groups_of(const pb::Electorate& electorate);
bool has_same_voters(const pb::VoterGroup& a, const pb::VoterGroup& b);

// Adds the groups of snapshot `id` to those that a switch must stop.
void succeed(pb::Electorate& electorate, const pb::Electorate& earlier, SnapshotId id);
// Makes `groups` the current ones of snapshot `id`, and forgets those that the switch to `in_service` has stopped.
void renew(pb::Electorate& electorate, std::span<const pb::VoterGroup> groups, SnapshotId id, SnapshotId in_service);

// Forgets the former groups that can give no lease, because of the voters that `is_spent` says have no grant left, and
// will give none.
void forget_spent(pb::Electorate& electorate, const VoterTest& is_spent);
// Records which of the electorate's voters are gone and which have left, besides those that it has on record.
void record_gone(pb::Electorate& electorate, const VoterTest& is_gone, const VoterTest& has_left);
// Whether it names that life as a voter, and not as gone.
bool counts_on(const pb::Electorate& electorate, uint64_t life);

}  // namespace kestrel::snapshot
