#include "snapshot/service/electorate.h"

#include <algorithm>
#include <set>

namespace kestrel::snapshot {
namespace {

bool expires_no_sooner(const pb::VoterGroup& one, const pb::VoterGroup& other) {
  return one.sitting() == 0 || (other.sitting() != 0 && one.sitting() >= other.sitting());
}

// Whether the other group can give no lease once the one has stopped, or its seats have expired.
bool stops_too(const pb::VoterGroup& one, const pb::VoterGroup& other) {
  if (!one.of_query_nodes() || !other.of_query_nodes()) return has_same_voters(one, other);
  return expires_no_sooner(one, other) &&
         std::ranges::all_of(one.voters(), [&](const pb::Voter& voter) { return names(other, voter.life()); });
}

// Below level 1 a node of 0.8.0 may lead, and drop a group too soon. A voter of 0.8.0 may be beyond a cut at any level.
bool can_expire(const pb::VoterGroup& group, FeatureLevel level) {
  return level >= 1 && group.of_query_nodes() && std::ranges::all_of(group.voters(), &pb::Voter::knows_seats);
}

// Groups that add nothing are left out, so that few pile up while no switch is possible.
void add_former(pb::Electorate& electorate, const pb::VoterGroup& group, SnapshotId last) {
  const auto covers_it = [&](const auto& other) { return other.last_snapshot() >= last && stops_too(other, group); };
  if (std::ranges::any_of(electorate.former(), covers_it)) return;
  forget_former(electorate,
                [&](const auto& other) { return other.last_snapshot() <= last && stops_too(group, other); });
  (*electorate.add_former() = group).set_last_snapshot(last);
}

}  // namespace

Instant deciding_instant(const pb::VoterGroup& group, const InstantOf& instant_of) {
  std::vector<Instant> instants;
  for (const pb::Voter& voter : group.voters()) instants.push_back(instant_of(voter));
  std::ranges::sort(instants);
  return instants.at(group.of_query_nodes() ? 0 : (instants.size() - 1) / 2);
}

std::vector<const pb::VoterGroup*> groups_of(const pb::Electorate& electorate) {
  std::vector<const pb::VoterGroup*> groups;
  for (const pb::VoterGroup& group : electorate.current()) groups.push_back(&group);
  for (const pb::VoterGroup& group : electorate.former()) groups.push_back(&group);
  return groups;
}

const pb::VoterGroup& current_group(const pb::Electorate& electorate, bool of_query_nodes) {
  const auto found = std::ranges::find(electorate.current(), of_query_nodes, &pb::VoterGroup::of_query_nodes);
  return found == electorate.current().end() ? pb::VoterGroup::default_instance() : *found;
}

bool names(const pb::VoterGroup& group, uint64_t life) {
  return std::ranges::count(group.voters(), life, &pb::Voter::life) > 0;
}

bool has_same_urls(const pb::VoterGroup& a, const pb::VoterGroup& b) {
  return std::ranges::equal(a.voters(), b.voters(), {}, &pb::Voter::url, &pb::Voter::url);
}

bool has_same_voters(const pb::VoterGroup& a, const pb::VoterGroup& b) {
  return std::ranges::equal(a.voters(), b.voters(), [](const pb::Voter& one, const pb::Voter& other) {
    return one.url() == other.url() && one.life() == other.life();
  });
}

void succeed(pb::Electorate& electorate, const pb::Electorate& earlier, SnapshotId id) {
  for (const pb::VoterGroup& group : earlier.current()) add_former(electorate, group, id);
  for (const pb::VoterGroup& group : earlier.former()) add_former(electorate, group, group.last_snapshot());
  electorate.mutable_gone()->MergeFrom(earlier.gone());
  electorate.mutable_left()->MergeFrom(earlier.left());
}

void renew(pb::Electorate& electorate, std::span<const pb::VoterGroup> groups, Renewal next) {
  // A manifest that was only accepted may have begun a later sitting, which must be retired too.
  const auto is_earlier = [&](const pb::VoterGroup& group) { return group.sitting() < electorate.sitting(); };
  const bool goes_on = electorate.sitting() >= std::max<SnapshotId>(next.confirmed_from, 1) &&
                       std::ranges::all_of(electorate.former(), is_earlier) &&
                       std::ranges::equal(electorate.current(), groups, has_same_voters);
  if (!goes_on) electorate.set_sitting(next.id);
  electorate.set_keeps_votes(next.level >= kKeptVotesLevel);

  for (const pb::VoterGroup& group : electorate.current()) add_former(electorate, group, next.id - 1);
  electorate.mutable_current()->Assign(groups.begin(), groups.end());
  for (pb::VoterGroup& group : *electorate.mutable_current())
    group.set_sitting(can_expire(group, next.level) ? electorate.sitting() : 0);
  forget_former(electorate, [&](const pb::VoterGroup& group) {
    const auto is_same = [&](const pb::VoterGroup& now) {
      return has_same_voters(now, group) && stops_too(now, group);
    };
    return group.last_snapshot() < next.in_service || std::ranges::any_of(electorate.current(), is_same);
  });
}

// The test may look at the electorate, so that stays whole until every group is judged.
void forget_former(pb::Electorate& electorate, const std::function<bool(const pb::VoterGroup&)>& is_needless) {
  std::vector<pb::VoterGroup> kept;
  std::ranges::remove_copy_if(electorate.former(), std::back_inserter(kept), is_needless);
  electorate.mutable_former()->Assign(kept.begin(), kept.end());
}

void record_gone(pb::Electorate& electorate, const VoterTest& is_gone, const VoterTest& has_left) {
  const auto record = [&](google::protobuf::RepeatedField<uint64_t>& on_record, const VoterTest& test) {
    std::set<uint64_t> lives;
    for (const pb::VoterGroup* group : groups_of(electorate)) {
      for (const pb::Voter& voter : group->voters()) {
        if (std::ranges::count(on_record, voter.life()) > 0 || test(voter)) lives.insert(voter.life());
      }
    }
    on_record.Assign(lives.begin(), lives.end());
  };
  record(*electorate.mutable_gone(), is_gone);
  record(*electorate.mutable_left(), has_left);
}

bool counts_on(const pb::Electorate& electorate, uint64_t life) {
  const auto names_it = [life](const pb::VoterGroup& group) { return names(group, life); };
  return (std::ranges::any_of(electorate.current(), names_it) || std::ranges::any_of(electorate.former(), names_it)) &&
         std::ranges::count(electorate.gone(), life) == 0;
}

}  // namespace kestrel::snapshot
