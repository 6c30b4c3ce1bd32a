#include "snapshot/service/electorate.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/hash.h"
#include "net/http.h"

namespace kestrel::snapshot {
namespace {

void add_former(pb::Electorate& electorate, const pb::VoterGroup& group, SnapshotId last) {
  auto& former = *electorate.mutable_former();
  const auto same = std::ranges::find_if(former, [&](const auto& other) { return has_same_voters(group, other); });
  pb::VoterGroup& kept = same != former.end() ? *same : (*former.Add() = group);
  kept.set_last_snapshot(std::max(kept.last_snapshot(), last));
}

std::string first_line(const std::string& path) {
  std::ifstream file{path};
  std::string line;
  std::getline(file, line);
  return line;
}

}  // namespace

Instant median_of(const pb::VoterGroup& group, const InstantOf& instant_of) {
  std::vector<Instant> instants;
  for (const pb::Voter& voter : group.voters()) instants.push_back(instant_of(voter));
  std::ranges::sort(instants);
  return instants.at((instants.size() - 1) / 2);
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
}

void renew(pb::Electorate& electorate, std::span<const pb::VoterGroup> groups, SnapshotId id, SnapshotId in_service) {
  for (const pb::VoterGroup& group : electorate.current()) add_former(electorate, group, id - 1);
  electorate.mutable_current()->Assign(groups.begin(), groups.end());
  const auto is_needless = [&](const pb::VoterGroup& group) {
    return group.last_snapshot() < in_service ||
           std::ranges::any_of(groups, [&](const pb::VoterGroup& other) { return has_same_voters(group, other); });
  };
  auto& former = *electorate.mutable_former();
  former.erase(std::remove_if(former.begin(), former.end(), is_needless), former.end());
}

pb::Voter this_voter(const std::string& name, const std::string& url) {
  pb::Voter voter;
  voter.set_name(name);
  voter.set_url(url);
  std::error_code unreadable;
  const std::string pid_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", unreadable);
  const std::string boot = first_line("/proc/sys/kernel/random/boot_id");
  if (unreadable || boot.empty()) return voter;
  voter.mutable_process()->set_boot(hash64(boot));
  voter.mutable_process()->set_pid_namespace(hash64(pid_namespace));
  voter.mutable_process()->set_pid(getpid());
  return voter;
}

bool has_ended(const pb::Voter& voter, const pb::Voter& witness) {
  const pb::Process& theirs = voter.process();
  const pb::Process& ours = witness.process();
  if (theirs.pid() == 0 || ours.pid() == 0) return false;
  if (theirs.boot() != ours.boot()) {
    // A node at a loopback address was on this machine, which has booted since.
    const Result<net::Address> address = net::Address::parse(voter.url());
    return address && address->is_loopback();
  }
  if (theirs.pid_namespace() != ours.pid_namespace()) return false;
  if (kill(theirs.pid(), 0) != 0) return errno == ESRCH;
  return first_line(fmt::format("/proc/{}/stat", theirs.pid())).find(") Z ") != std::string::npos;
}

}  // namespace kestrel::snapshot
