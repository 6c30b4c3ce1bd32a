#include "store/replica/member_change.h"

namespace kestrel::store {
namespace {

constexpr Duration kConfirmTimeout = 3s;
constexpr Duration kCatchUpTimeout = 10s;
constexpr Duration kLearnerWait = 5s;
constexpr Duration kChangeCheckPeriod = 100ms;

}  // namespace

net::Task<Result<pb::Nothing>> MemberChange::on_change(pb::Members& wanted) {
  const Result<Members> members = parse_members({wanted.urls().begin(), wanted.urls().end()});
  if (!members) co_return error_of(members);
  // It could drop the one node that has the data. That one may also have to be added again.
  const auto stays = [&](const Member& voter) { return std::ranges::count(*members, voter) > 0; };
  if (missing_.id() != 0 && !std::ranges::all_of(roster_.membership().all_voters(), stays)) {
    co_return error(Code::kFailedPrecondition,
                    "the store has lost confirmed data; first bring back the ingest node that has it, or run `kestrel "
                    "members salvage --accept-data-loss`");
  }
  const uint64_t ballot = draw_ballot();

  Result<> done = co_await take_over(ballot, wanted.has_seen_ballot() ? wanted.seen_ballot() : UINT64_MAX);
  // A handover is never undone, because some nodes may already count on the new set alone.
  if (done && !roster_.membership().next_voters.empty()) done = co_await hand_over(ballot);
  if (done) done = co_await admit_learners(ballot, *members);
  if (done && roster_.membership().voters != *members) {
    const Membership joint{.voters = roster_.membership().voters, .next_voters = *members};
    done = co_await step_to(ballot, joint);
    if (done) done = co_await hand_over(ballot);
  }
  co_return done.map([] { return pb::Nothing{}; });
}

// Random low bits keep two leaders' ballots apart, even if one has lost its disk.
uint64_t MemberChange::draw_ballot() { return ((roster_.highest_ballot() >> 32) + 1) << 32 | random_() >> 32; }

net::Task<Result<>> MemberChange::take_over(uint64_t ballot, uint64_t seen_ballot) {
  roster_.raise_ballot(ballot);
  const Result<> promised = co_await confirm(ballot);
  if (!promised) co_return promised;
  if (roster_.membership().version.ballot > seen_ballot)
    co_return error(Code::kUnavailable, "the ingest nodes have been changed since this change was asked for");
  co_return co_await step_to(ballot, roster_.membership());
}

net::Task<Result<>> MemberChange::admit_learners(uint64_t ballot, const Members& wanted) {
  Membership learning{.voters = roster_.membership().voters, .learners = wanted};
  std::erase_if(learning.learners,
                [&](const Member& member) { return std::ranges::count(learning.voters, member) > 0; });
  const Result<> admitted = co_await step_to(ballot, learning);
  if (!admitted || learning.voters == wanted) co_return admitted;

  // Going on without the new nodes, or without a majority of the wanted ones, would stop all acknowledgements.
  const Membership target{.voters = wanted};
  for (const Instant deadline = scope_.now() + kLearnerWait;;) {
    MemberSet ready;
    for (const Member& member : wanted) {
      if (peers_.is_up(member.id) && peers_.view_of(member.id).counts) ready.insert(member.id);
    }
    const auto late =
        std::ranges::find_if(learning.learners, [&](const Member& member) { return !ready.contains(member.id); });
    if (late == learning.learners.end() && target.is_quorum(ready)) co_return admitted;
    if (scope_.now() > deadline) {
      co_return error(Code::kUnavailable, "{} is not up or has not caught up",
                      late == learning.learners.end() ? "a majority of the wanted nodes" : late->url);
    }
    co_await scope_.sleep(kChangeCheckPeriod);
  }
}

net::Task<Result<>> MemberChange::hand_over(uint64_t ballot) {
  const Membership final{.voters = roster_.membership().next_voters};
  pb::CatchUpRequest request;
  const auto caught_up = co_await peers_.poll(wire::kCatchUp, request, kCatchUpTimeout, peers_.quorum());
  if (!caught_up && is_silence(caught_up.error().code) && peers_.hears_quorum()) {
    co_return error(
        Code::kUnavailable,
        "enough ingest nodes are up, but some have not finished copying the stored data; see `kestrel members list`");
  }
  if (!caught_up) co_return error_of(caught_up);
  co_return co_await step_to(ballot, final);
}

net::Task<Result<>> MemberChange::step_to(uint64_t ballot, Membership membership) {
  if (const Result<> leads = check_leads(ballot); !leads) co_return leads;
  membership.version = {ballot, roster_.membership().version.step + 1};
  roster_.set_membership(std::move(membership));
  co_return co_await confirm(ballot);
}

net::Task<Result<>> MemberChange::confirm(uint64_t ballot) {
  pb::ShareRequest request;
  const auto confirmed = co_await peers_.poll(wire::kShare, request, kConfirmTimeout, peers_.quorum());
  if (!confirmed) co_return error_of(confirmed);
  co_return check_leads(ballot);
}

Result<> MemberChange::check_leads(uint64_t ballot) const {
  if (roster_.highest_ballot() == ballot) return {};
  return error(Code::kAborted, "another change of the ingest nodes has taken over");
}

}  // namespace kestrel::store
