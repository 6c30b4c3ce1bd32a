#include "snapshot/service/electorate.h"

#include <algorithm>
#include <set>

namespace kestrel::snapshot {
namespace {

bool names(const pb::VoterGroup& group, uint64_t life) {
  return std::ranges::count(group.voters(), life, &pb::Voter::life) > 0;
}

// Whether a switch that has stopped one group has stopped the other.
bool stops_too(const pb::VoterGroup& one, const pb::VoterGroup& other) {
  if (!one.of_query_nodes() || !other.of_query_nodes()) return has_same_voters(one, other);
  return std::ranges::all_of(one.voters(), [&](const pb::Voter& voter) { return names(other, voter.life()); });
}

template <typename Test>
void erase_former(pb::Electorate& electorate, Test test) {
  auto& former = *electorate.mutable_former();
  former.erase(std::remove_if(former.begin(), former.end(), test), former.end());
}

// Groups that add nothing are left out, so that few pile up while no switch is possible.
void add_former(pb::Electorate& electorate, const pb::VoterGroup& group, SnapshotId last) {
  const auto covers_it = [&](const auto& other) { return other.last_snapshot() >= last && stops_too(other, group); };
  if (std::ranges::any_of(electorate.former(), covers_it)) return;
  erase_former(electorate, [&](const auto& other) { return other.last_snapshot() <= last && stops_too(group, other); });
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

void renew(pb::Electorate& electorate, std::span<const pb::VoterGroup> groups, SnapshotId id, SnapshotId in_service) {
  for (const pb::VoterGroup& group : electorate.current()) add_former(electorate, group, id - 1);
  electorate.mutable_current()->Assign(groups.begin(), groups.end());
  const auto is_needless = [&](const pb::VoterGroup& group) {
    return group.last_snapshot() < in_service ||
           std::ranges::any_of(groups, [&](const pb::VoterGroup& other) { return has_same_voters(group, other); });
  };
  erase_former(electorate, is_needless);
}

void forget_spent(pb::Electorate& electorate, const VoterTest& is_spent) {
  const InstantOf stops = [&](const pb::Voter& voter) { return is_spent(voter) ? Instant::min() : Instant::max(); };
  erase_former(electorate, [&](const auto& group) { return deciding_instant(group, stops) == Instant::min(); });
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
