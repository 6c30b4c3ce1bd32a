// What a Node says of itself, and which calls it refuses.
#include <spdlog/spdlog.h>

#include "store/replica/node.h"

namespace kestrel::store {
namespace {

constexpr Duration kSlowSync = 250ms;

template <typename... Args>
tl::unexpected<Error> refusal(Code code, std::chrono::milliseconds retry_after, fmt::format_string<Args...> format,
                              Args&&... args) {
  return tl::unexpected{Error{code, fmt::format(format, std::forward<Args>(args)...), retry_after}};
}

tl::unexpected<Error> unavailable(const std::string& url, const std::string& state) {
  return refusal(Code::kUnavailable, 500ms, "the ingest node {} is {}", url, state);
}

std::string disk_warning(uint64_t free_bytes, const Budgets& budgets, Duration sync_time) {
  if (free_bytes >= 3 * budgets.reserve_bytes) {
    return sync_time < kSlowSync ? "" : fmt::format("its disk is slow: a sync takes {} ms", to_ms(sync_time));
  }
  return fmt::format("its disk has only {} MiB free{}; free some space", free_bytes >> 20,
                     free_bytes < budgets.reserve_bytes ? ", so it refuses batches" : "");
}

// A node that has been removed will not finish its own.
std::vector<Rescue> live_rescues(const Roster& roster) {
  std::vector<Rescue> rescues = roster.rescues();
  std::erase_if(rescues, [&](const Rescue& rescue) {
    return !rescue.is_finished && !roster.membership().lists(rescue.successor.writer);
  });
  return rescues;
}

}  // namespace

Result<> Node::check_reached(Phase phase) const {
  const bool removed = phase == Phase::kCounting && !roster_.membership().lists(roster_.self().id);
  if (phase_ >= phase && !removed) return {};
  return unavailable(options_.url, state());
}

Result<> Node::check_is_fit() const {
  return storage_.hangs() || !blobs_.failure().empty() ? unavailable(options_.url, state())
                                                       : check_reached(Phase::kCounting);
}

Result<> Node::check_may_append(const Entry& batch) const {
  const Budgets& budgets = options_.budgets;
  if (batch.bytes().size() > Entry::kMaxBytes) {
    return error(Code::kInvalidArgument, "a batch of {} bytes exceeds {}; split it", batch.bytes().size(),
                 Entry::kMaxBytes);
  }
  if (Result<> counts = check_is_fit(); !counts) return counts;
  if (!peers_.hears_quorum()) {
    return refusal(Code::kUnavailable, 500ms, "the ingest node {} cannot reach a majority of the {} ingest nodes",
                   options_.url, roster_.membership().voters.size());
  }
  if (storage_.is_congested() || writer_.is_congested()) {
    return refusal(Code::kResourceExhausted, 200ms, "probes are arriving faster than the ingest nodes can store them");
  }
  if (free_bytes_ < budgets.reserve_bytes) {
    return refusal(Code::kResourceExhausted, 5s, "the disk of the ingest node {} has only {} MiB free", options_.url,
                   free_bytes_ >> 20);
  }
  if (uncovered_bytes_ > std::min(budgets.probe_bytes, free_bytes_)) {
    return refusal(Code::kResourceExhausted, 2s, "{} MiB of probes are waiting for a snapshot", uncovered_bytes_ >> 20);
  }
  return {};
}

void Node::report_status() {
  if (phase_ >= Phase::kJoining) {
    roster_.save_sequences();
    leave_note();
  }
  uncovered_bytes_ = logs_.uncovered_bytes();
  free_bytes_ = disk_.free_bytes();
  logs_.note_free_bytes(free_bytes_ - std::min(free_bytes_, storage_.unwritten_bytes()));
  blobs_.note_probe_bytes(logs_.bytes());
  const bool was_whole = !status_ || status_->missing == 0;
  status_ = std::make_shared<const ReplicaStatus>(ReplicaStatus{
      .counts = check_is_fit().has_value(),
      .state = state(),
      .cluster = roster_.cluster(),
      .era = roster_.era(),
      .hears_majority = phase_ >= Phase::kJoining && peers_.hears_quorum(),
      .hears_all = phase_ == Phase::kCounting && peers_.hears_all_voters(),
      .members = urls_of(roster_.membership().everyone()),
      .voters = urls_of(roster_.membership().all_voters()),
      .epochs = epochs(),
      .rebuilt_in = roster_.rebuilt_in(),
      .is_changing_members = !roster_.membership().next_voters.empty(),
      .backlog = logs_.backlog(),
      .probe_bytes = logs_.bytes(),
      .blob_bytes = blobs_.bytes(),
      .free_bytes = free_bytes_,
      .disk_warning = disk_warning(free_bytes_, options_.budgets, storage_.usual_sync_time()),
      .sync_wait = writer_.sync_wait(),
      .lacks_journal = lacks_journal_,
      .anchor_warning = anchor_warning(),
      .oldest_snapshot = catalog_.oldest_id(),
      .maps = catalog_.maps(),
      .newest_on_disk = catalog_.newest(pb::STAGE_ACCEPTED),
      .naming_witnesses = naming_witnesses(),
      .joined_with_snapshot = joined_with_snapshot_,
      .history_cut_to = catalog_.history_cut_to(),
      .gaps = logs_.gaps(),
      .rescues = live_rescues(roster_),
      .log_ends = logs_.synced_ends(),
      .open_logs = phase_ == Phase::kCounting ? roster_.open_logs() : std::nullopt,
      .open_logs_until = std::min(scope_.now(), peers_.quorum_heard()) + 3 * kStatusPeriod,
      .left_behind = forks_.next_to_rescue(),
      .fork_warning = forks_.warning(),
      .missing = phase_ == Phase::kCounting ? missing_.id() : 0,
      .has_rival = roster_.eras().has_rival(),
      .least_target = roster_.missing().least_target(),
  });
  if (const Result<> whole = status_->check_whole(); whole.has_value() != was_whole && !ended_) {
    whole ? spdlog::info("the store goes on") : spdlog::error("{}", whole.error().message);
  }
  listener_.on_status(status_);
}

// A peer that catches up from this node relies on its grants naming the peer's epoch from then on. An order that
// a majority has just confirmed must name the era that they told of.
void Node::report_news() {
  ReplicaStatus status = status_ ? *status_ : ReplicaStatus{.state = state()};
  status.epochs = epochs();
  status.era = roster_.era();
  listener_.on_status(std::make_shared<const ReplicaStatus>(std::move(status)));
}

std::map<std::string, uint64_t> Node::epochs() const {
  std::map<std::string, uint64_t> epochs;
  for (const Member& member : roster_.membership().everyone()) epochs[member.url] = roster_.seen(member.id).epoch;
  return epochs;
}

net::Task<Result<pb::ManifestNames>> Node::on_committed_ids(pb::Nothing&) {
  pb::ManifestNames names = co_await snapshots_.committed_ids();
  if (missing_.id() != 0) names.set_may_lack_some(true);
  co_return names;
}

std::string Node::survey_state() const {
  if (roster_.outdated())
    return "waiting for ingest nodes with sound disks, as its own is an old copy or has lost writes";
  if (roster_.cluster() == 0) {
    return roster_.other_owner().empty()
               ? "blank, and waiting for `kestrel init` or for its cluster's other nodes"
               : fmt::format("holding the data of {}, and waiting for its own cluster", roster_.other_owner());
  }
  if (options_.restarts_cautiously) return "waiting for enough other ingest nodes, as --cautious-restart asks";
  return is_cautious() ? unvouched_state() : "waiting for a majority of ingest nodes";
}

std::string Node::unvouched_state() const {
  return fmt::format(
      "{}. If they cannot come, start it once with --trust-disk, which may lose confirmed data if its volume was "
      "restored",
      lacks_named_ ? "waiting for the other ingest nodes, as query nodes have seen later data than its disk holds"
                   : "waiting for the other ingest nodes or most voting query nodes of the last snapshot that it "
                     "knows, as nothing else shows that its disk is current");
}

std::string Node::anchor_warning() const {
  if (phase_ == Phase::kOpening) return "";
  if (!anchor_failure_.empty()) return anchor_failure_;
  if (options_.trusts_disk) return "--trust-disk is on, so a restored volume can lose data unnoticed; take it out";
  if (anchor_ && anchor_->shares_volume)
    return "the anchor may be on the data's disk, so after a reboot only other nodes can vouch for that";
  return anchor_ || has_anchor_in_memory_ ? "" : "there is no anchor, as /dev/shm cannot be used; give --anchor";
}

void Node::set_state(std::string state) {
  if (state != state_) spdlog::info("store: {} is {}", options_.url, state);
  state_ = std::move(state);
}

std::string Node::state() const {
  if (storage_.hangs()) return "waiting for its disk, which does not finish a write";
  if (const std::string failure = blobs_.failure(); !failure.empty()) return "unable to write to its disk: " + failure;
  if (phase_ >= Phase::kJoining && !roster_.membership().lists(roster_.self().id)) return "no longer a member";
  if (phase_ == Phase::kCounting && !peers_.hears_quorum()) return "cut off from a majority of ingest nodes";
  if (phase_ == Phase::kCounting && missing_.id() != 0) return "stopped, as the store has lost confirmed data";
  if (phase_ >= Phase::kJoining && !logs_.has_room())
    return "waiting for a snapshot to cover the probes that it holds, as its disk is full";
  if (phase_ == Phase::kCounting && !snapshots_.holds_history())
    return "checking its older snapshots, and copying those that it lacks";
  return state_;
}

}  // namespace kestrel::store
