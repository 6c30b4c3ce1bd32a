#include "ingest/query_witnesses.h"

#include <algorithm>
#include <ranges>

#include "snapshot/format.h"
#include "snapshot/service/electorate.h"

namespace kestrel::ingest {
namespace {

using snapshot::pb::Note;
using snapshot::pb::Voter;

std::string host_of(const std::string& url) { return net::Address::parse(url).value_or(net::Address{}).host; }

bool has_folder_of(const Note& note, uint64_t cluster) {
  return note.witnessed().snapshot() != 0 && note.witnessed().cluster() == cluster;
}

bool goes_on_from(const Voter& now, const Voter& then) {
  const auto& claims = now.process().claims();
  return now.life() == then.life() || std::ranges::find_first_of(claims, then.process().claims()) != claims.end();
}

}  // namespace

QueryWitnesses::QueryWitnesses(const std::string& self_url, std::string machine)
    : host_(host_of(self_url)), machine_(std::move(machine)) {}

bool QueryWitnesses::is_elsewhere(const Voter& voter) const {
  const auto note = notes_.find(voter.name());
  const bool shares_machine = !machine_.empty() && note != notes_.end() && note->second.staging().machine() == machine_;
  return !shares_machine && host_of(voter.url()) != host_;
}

std::optional<SnapshotId> QueryWitnesses::hear(const Note& note, const store::ManifestPtr& newest, uint64_t cluster) {
  if (newest && std::exchange(manifest_, newest) != newest) {
    const auto manifest = snapshot::from_stored(*newest);
    if (manifest) voters_ = snapshot::current_group(manifest->electorate(), /*of_query_nodes=*/true);
  }
  notes_[note.sender().name()] = note;
  return count(cluster);
}

std::optional<SnapshotId> QueryWitnesses::count(uint64_t cluster) const {
  const auto& voters = voters_.voters();
  int heard = 0, heard_elsewhere = 0;
  SnapshotId seen_elsewhere = 0;
  for (const Note& note : notes_ | std::views::values) {
    const auto voter = std::ranges::find(voters, note.sender().name(), &Voter::name);
    const bool is_witness = voter != voters.end() ? has_folder_of(note, cluster) || goes_on_from(note.sender(), *voter)
                                                  : voters.empty() && has_folder_of(note, cluster);
    if (!is_witness) continue;
    ++heard;
    if (!is_elsewhere(note.sender())) continue;
    ++heard_elsewhere;
    seen_elsewhere = std::max({seen_elsewhere, note.target(), note.witnessed().snapshot()});
  }
  if (2 * heard <= voters.size()) return std::nullopt;
  // A cluster on one host has nothing better to ask.
  const int elsewhere = std::ranges::count_if(voters, [this](const Voter& voter) { return is_elsewhere(voter); });
  if (elsewhere == 0 || 2 * heard_elsewhere > elsewhere) return UINT64_MAX;
  return heard_elsewhere == 0 ? std::nullopt : std::optional{seen_elsewhere};
}

}  // namespace kestrel::ingest
