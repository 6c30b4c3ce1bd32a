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

using InstantOf = std::function<Instant(const pb::Voter&)>;

// The lower median of the voters' instants. The group must not be empty. For the ends of grants, it is the last instant
// at which a majority still grants. For the times at which voters stop, it is the first instant at which no majority
// can grant.
Instant median_of(const pb::VoterGroup& group, const InstantOf& instant_of);

// The current groups, and then the former ones.
std::vector<const pb::VoterGroup*> groups_of(const pb::Electorate& electorate);
bool has_same_voters(const pb::VoterGroup& a, const pb::VoterGroup& b);

// Adds the groups of snapshot `id` to those that a switch must stop.
void succeed(pb::Electorate& electorate, const pb::Electorate& earlier, SnapshotId id);
// Makes `groups` the current ones of snapshot `id`, and forgets those that the switch to `in_service` has stopped.
void renew(pb::Electorate& electorate, std::span<const pb::VoterGroup> groups, SnapshotId id, SnapshotId in_service);

// Describes a node that runs in this process. Its `life` is not set yet.
pb::Voter this_voter(const std::string& name, const std::string& url);
// Whether `witness`, a voter in this process, can see for certain that the other's process has ended.
bool has_ended(const pb::Voter& voter, const pb::Voter& witness);

}  // namespace kestrel::snapshot
