// How an operator makes a Node the only ingest node, or gives up a lost snapshot.
#include <spdlog/spdlog.h>

#include "store/replica/node.h"
#include "store/replica/survey.h"

namespace kestrel::store {

net::Task<Result<pb::Nothing>> Node::on_salvage(pb::Nothing&) {
  if (roster_.cluster() == 0) co_return error(Code::kFailedPrecondition, "{} holds no cluster's data", options_.url);
  if (phase_ == Phase::kCounting && peers_.hears_quorum() && missing_.id() != 0) {
    spdlog::warn("store: an operator has given up snapshot {}", missing_.id());
    write_off_lost_batches();
    begin_era(roster_.era().lane());
    const Result<> told = co_await snapshots_.learn_newest();
    report_status();
    co_return told.map([] { return pb::Nothing{}; });
  }
  auto replies = co_await ask_for_salvage();
  if (!replies) co_return error_of(replies);
  const Result<> copied = co_await survivors_.copy_from(*replies);
  if (!copied) co_return error_of(copied);
  replies = co_await ask_for_salvage();  // A majority may have come back meanwhile.
  if (!replies) co_return error_of(replies);
  const Result<> is_first = co_await survivors_.take_precedence(*replies);
  if (!is_first) co_return error_of(is_first);
  // A change of members that this node has missed must not outrank the salvage.
  for (const Result<pb::HelloReply>& reply : *replies) {
    if (reply && reply->roster().cluster() == roster_.cluster()) roster_.raise_ballot(reply->roster().highest_ballot());
  }
  // The operator gives up what the other survivors know of too.
  for (const Result<pb::HelloReply>& reply : *replies) {
    if (!reply || reply->roster().cluster() != roster_.cluster()) continue;
    for (const uint64_t era : reply->roster().eras().begun()) roster_.note_rival(era);
  }
  const uint64_t ballot = member_change_.draw_ballot();
  roster_.raise_ballot(ballot);
  roster_.note_salvage(catalog_.newest_id());
  const Members members = roster_.membership().everyone();
  const size_t place = std::ranges::find(members, roster_.self()) - members.begin();
  begin_era(1 + place % (Era::kLanes - 1));
  confirmed_ = roster_.cluster();
  for (const std::string& seed : options_.seeds) roster_.note_known(seed);
  roster_.set_membership({.version = {ballot, 1}, .voters = {roster_.self()}});
  co_await storage_.synced();
  restart({.cause = "an operator made this the only ingest node", .is_vouched_for = true});
  co_return pb::Nothing{};
}

void Node::begin_era(uint64_t lane) {
  missing_.give_up((1 + random_.below(UINT64_MAX / Era::kLanes - 1)) * Era::kLanes + lane);
}

// Which start went on from an old disk is not known, and the gap before any other holds nothing that was acknowledged.
void Node::write_off_lost_batches() {
  for (const Gap& gap : logs_.gaps()) roster_.note_loss(gap);
  Coverage held = logs_.synced_ends();
  for (const Member& member : peers_.others_up()) held.extend(peers_.view_of(member.id).ends);
  for (const Member& member : peers_.others()) {
    if (peers_.is_up(member.id)) continue;
    const uint64_t next_epoch = std::max(roster_.seen(member.id).epoch + 1, epoch_at(scope_.loop().unix_ms()));
    roster_.note_loss({{next_epoch, 0}, held.of(member.id), member.id});
  }
  pb::Missing news;
  news.set_accepted(true);
  roster_.note_missing(news);
}

void Node::settle_left_behind(SnapshotId id, SnapshotId back_in, bool is_kept) {
  forks_.settle_left_behind(id, back_in, is_kept);
}

net::Task<Result<std::vector<Result<pb::HelloReply>>>> Node::ask_for_salvage() {
  std::vector<Result<pb::HelloReply>> replies = co_await ask_peers();
  if (const Result<> running = check_reached(Phase::kSurveying); !running) co_return error_of(running);
  if ((phase_ == Phase::kCounting && peers_.hears_quorum()) || is_majority_up(roster_, is_vouched_for_, replies) ||
      !find_working_rivals(roster_, replies).empty()) {
    co_return error(Code::kFailedPrecondition,
                    "a majority of ingest nodes is up, so there is nothing to salvage; if `kestrel status` shows one "
                    "of them waiting, salvage that one, or do as it says");
  }
  // The logs of another store do not go on from this one's.
  std::erase_if(replies, [this](const auto& reply) { return reply && roster_.is_of_rival(reply->roster()); });
  const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
  if (const auto ahead = find_node_ahead(roster_, newest ? newest->covered_everywhere() : Coverage{}, replies)) {
    co_return error(Code::kFailedPrecondition,
                    "{} has later snapshots; salvage that node, or stop it first to give up what it holds", *ahead);
  }
  co_return replies;
}

}  // namespace kestrel::store
