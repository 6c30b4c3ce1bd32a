#include "store/replica/recovery.h"

namespace kestrel::store {
namespace {

constexpr Duration kWitnessTimeout = 3s;
constexpr Duration kStall = 2s;
constexpr Duration kRecoveryCheckPeriod = 10ms;

}  // namespace

Recovery::Recovery(net::Scope& scope, Storage& storage, const Roster& roster, MemberLinks& peers, Logs& logs,
                   Catalog& catalog, Blobs& blobs)
    : scope_(scope), storage_(storage), roster_(roster), peers_(peers), logs_(logs), catalog_(catalog), blobs_(blobs) {}

net::Task<Result<>> Recovery::catch_up(Duration patience, bool is_cautious) {
  pb::ShareRequest request;
  *request.mutable_summary() = catalog_.summary();
  request.set_list_blobs(true);
  const MemberLinks::Goal goal = [=, this](const auto& headers) { return are_enough_witnesses(headers, is_cautious); };
  const auto witnesses = co_await peers_.poll(wire::kShare, request, kWitnessTimeout, goal, patience);
  if (!witnesses) co_return error(Code::kUnavailable, "too few ingest nodes with sound disks are up");

  Coverage ends;
  std::set<BlobHash> blobs;
  for (const pb::ShareReply& witness : *witnesses) {
    has_met_sound_disk_ |= witness.header().roster().trusted();
    catalog_.merge(witness.catalog());
    ends.extend(Coverage{witness.header().ends()});
    blobs.insert(witness.blobs().begin(), witness.blobs().end());
  }
  for (const pb::ShareReply& witness : *witnesses) {
    if (witness.catalog().continues_at() == 0) continue;
    const Result<> fetched = co_await fetch_catalog(witness.header());
    if (!fetched) co_return fetched;
  }
  Result<> done = co_await fetch_live_blobs(blobs);
  if (done) done = co_await wait_for_logs(ends);
  co_await storage_.synced();
  co_return done;
}

net::Task<Result<pb::PeerReply>> Recovery::on_catch_up(pb::CatchUpRequest&) {
  Result<> done = co_await catch_up(kPatience);
  if (done) done = co_await fetch_history();
  co_return done.map([] { return pb::PeerReply{}; });
}

// A node with a sound disk is its own witness, and needs a quorum. One without needs a witness from every quorum that
// it may have been part of. Copied folders are taken at their word only if no voter is left that could know better.
bool Recovery::are_enough_witnesses(const std::vector<const pb::Header*>& headers, bool is_cautious) const {
  MemberSet all;
  MemberSet trusted;
  MemberSet trusted_or_copied;
  for (const pb::Header* header : headers) {
    if (!peers_.still_stands(*header)) continue;
    all.insert(sender_of(*header));
    if (header->roster().trusted()) trusted.insert(sender_of(*header));
    if (header->roster().trusted() || roster_.is_unrefuted_copy(header->roster()))
      trusted_or_copied.insert(sender_of(*header));
  }
  const Membership& membership = roster_.membership();
  const bool has_quorum = !roster_.trusted() || membership.is_quorum(trusted);
  trusted.erase(roster_.self().id);
  if (has_quorum && ((roster_.trusted() && !is_cautious) || membership.meets_every_quorum(trusted))) return true;
  return std::ranges::all_of(membership.all_voters(), [&](const Member& voter) { return all.contains(voter.id); }) &&
         membership.meets_every_quorum(trusted_or_copied);
}

// Each page is kept, so the next attempt goes on from where this one fails.
net::Task<Result<>> Recovery::fetch_catalog(const pb::Header& witness) {
  const Member member{witness.roster().url()};
  while (true) {
    co_await storage_.synced();
    pb::ShareRequest request;
    *request.mutable_summary() = catalog_.summary();
    const Result<pb::ShareReply> page = co_await peers_.call(member, wire::kShare, request, kWitnessTimeout);
    if (!page) co_return error_of(page);
    catalog_.merge(page->catalog());
    if (!peers_.still_stands(witness)) co_return error(Code::kUnavailable, "{} has started again", member.url);
    if (page->catalog().continues_at() == 0) co_return Result<>{};
  }
}

net::Task<Result<>> Recovery::fetch_live_blobs(const std::set<BlobHash>& on_offer) {
  const std::vector<BlobHash> live = catalog_.live_blobs();
  for (const BlobHash blob : live) {
    if (!on_offer.contains(blob)) continue;
    const Result<> held = co_await blobs_.hold(blob);
    if (!held) co_return held;
  }
  co_return Result<>{};
}

// What no node has, or this one has no room for, must not hold up a change of members.
net::Task<Result<>> Recovery::fetch_history() {
  const std::vector<BlobHash> named = catalog_.named_blobs();
  for (const BlobHash blob : named) {
    if (blobs_.has(blob)) continue;
    const Result<> held = co_await blobs_.hold(blob);
    if (!held && held.error().code == Code::kUnavailable) co_return held;
  }
  co_return Result<>{};
}

// The Copier does the work.
net::Task<Result<>> Recovery::wait_for_logs(const Coverage& ends) {
  Coverage reached;
  for (Instant moved = scope_.now(); reached != ends;) {
    if (scope_.now() - moved > kStall)
      co_return error(Code::kUnavailable, "the ingest node that has the newest probes went silent");
    co_await scope_.sleep(kRecoveryCheckPeriod);
    Coverage synced = logs_.synced_ends();
    synced.intersect(ends);
    if (std::exchange(reached, synced) != synced) moved = scope_.now();
  }
  co_return Result<>{};
}

}  // namespace kestrel::store
