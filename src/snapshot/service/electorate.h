// Who gives the leases on a snapshot, as its manifest says.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/features.h"
#include "base/ids.h"
#include "snapshot/service/service.pb.h"

namespace kestrel::snapshot {

// Only so many query nodes vote, so that each node's traffic is the same in a cluster of any size.
constexpr size_t kMostQueryVoters = 9;
// Below it a node of 0.10.0 may run in a voter's folder, and end its life without erasing its vote.
constexpr FeatureLevel kKeptVotesLevel = 3;

using VoterTest = std::function<bool(const pb::Voter&)>;
using InstantOf = std::function<Instant(const pb::Voter&)>;

// The instant that speaks for a group, which must not be empty: the least of query nodes', and the lower median of
// ingest nodes'. For the ends of grants, it is the end of the group's lease. For the times at which voters stop, it is
// the first instant at which the group can give no lease.
Instant deciding_instant(const pb::VoterGroup& group, const InstantOf& instant_of);

// The current groups, and then the former ones.
std::vector<const pb::VoterGroup*> groups_of(const pb::Electorate& electorate);
// It has no voters if there is none.
const pb::VoterGroup& current_group(const pb::Electorate& electorate, bool of_query_nodes);
bool names(const pb::VoterGroup& group, uint64_t life);
bool has_same_urls(const pb::VoterGroup& a, const pb::VoterGroup& b);
bool has_same_voters(const pb::VoterGroup& a, const pb::VoterGroup& b);

// Adds the groups of snapshot `id` to those that a switch must stop.
void succeed(pb::Electorate& electorate, const pb::Electorate& earlier, SnapshotId id);

struct Renewal {
  SnapshotId id = 0;
  FeatureLevel level = 0;
  SnapshotId in_service = 0;
  // The earliest sitting that is not known to be retired.
  SnapshotId confirmed_from = 0;
};
// Makes `groups` the current ones of the next snapshot, in a new sitting if they differ or the last is retired. Forgets
// those that the switch to the snapshot in service has stopped.
void renew(pb::Electorate& electorate, std::span<const pb::VoterGroup> groups, Renewal next);

void forget_former(pb::Electorate& electorate, const std::function<bool(const pb::VoterGroup&)>& is_needless);
// Records which of the electorate's voters are gone and which have left, besides those that it has on record.
void record_gone(pb::Electorate& electorate, const VoterTest& is_gone, const VoterTest& has_left);
// Whether it names that life as a voter, and not as gone.
bool counts_on(const pb::Electorate& electorate, uint64_t life);

}  // namespace kestrel::snapshot
