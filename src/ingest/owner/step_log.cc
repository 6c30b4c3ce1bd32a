#include "ingest/owner/step_log.h"

#include "base/hash.h"
#include "ingest/owner/checkpoint_format.h"

namespace kestrel::ingest {
namespace {

// The store keeps the batches that they name for no longer.
constexpr Duration kStepsKept = 45s;
// This counts from the parcel's last fetch.
constexpr Duration kParcelKept = 10s;
constexpr Duration kStepLogTick = 1s;

net::Task<> reply_when_done(GetPartCall call, net::Future<Result<pb::GetPartReply>> packing) {
  const Result<pb::GetPartReply> packed = co_await packing;
  call.reply(packed);
}

}  // namespace

StepLog::StepLog(net::Loop& loop, Workers& workers) : workers_(workers), scope_(loop) {
  scope_.every(kStepLogTick, [this] { tidy(); });
}

StepLog::~StepLog() {
  waiting_.insert(waiting_.end(), copiers_.begin(), copiers_.end());
  for (const FollowCall& call : waiting_) call.reply(error(Code::kNotFound, "the node has given up the region"));
}

void StepLog::set_present(const snapshot::pb::SealRequest& request, Instant arrived) {
  present_.set_stamp_ms(request.stamp_ms());
  present_.set_unix_ms(request.unix_ms());
  *present_.mutable_timeline() = request.timeline();
  *present_.mutable_selection() = request.selection();
  present_at_ = arrived;
}

Instant StepLog::copy_wanted_until() const {
  Instant until = Instant::min();
  for (const FollowCall& call : copiers_) until = std::max(until, call.deadline());
  return until;
}

bool StepLog::is_handing_over() const {
  return is_next_copy_for_owner() ||
         std::ranges::any_of(entries_, [](const Entry& one) { return one.is_for_owner && one.recorded.parcel; });
}

void StepLog::drop_late_copiers() {
  std::erase_if(copiers_, [this](const FollowCall& call) { return call.deadline() <= scope_.now(); });
}

void StepLog::add(std::vector<Recorded> steps) {
  if (steps.empty()) return;
  if (lineage_ == 0) lineage_ = hash64(present_.SerializeAsString(), scope_.now().time_since_epoch().count()) | 1;
  drop_late_copiers();
  for (Recorded& step : steps) {
    const bool is_copy = step.step.has_copy_parts();
    // It is as large as the state.
    if (is_copy && copiers_.empty()) step.parcel.reset();
    entries_.push_back({std::move(step), scope_.now(), scope_.now()});
    if (!is_copy || copiers_.empty()) continue;
    entries_.back().is_for_owner = copiers_.front().request().to_own();
    reply(copiers_.front(), end() - 1);
    copiers_.pop_front();
  }
  for (const FollowCall& call : std::exchange(waiting_, {})) reply(call, call.request().next());
}

void StepLog::follow(const FollowCall& call) {
  const pb::FollowRequest& request = call.request();
  if (request.lineage() == 0) return copiers_.push_back(call);
  if (request.lineage() != lineage_ || request.next() < first_ || request.next() > end())
    return call.reply(error(Code::kOutOfRange, "the owner no longer has the steps since its copy"));
  request.next() < end() ? reply(call, request.next()) : waiting_.push_back(call);
}

void StepLog::refuse_copies_after(Duration wait) {
  for (; !copiers_.empty() && scope_.now() - copiers_.front().exchange().arrived() >= wait; copiers_.pop_front())
    copiers_.front().reply(error(Code::kUnavailable, "the node has stopped matching"));
}

void StepLog::reply(const FollowCall& call, uint64_t from) const {
  pb::FollowReply reply;
  reply.set_lineage(lineage_);
  reply.set_first(from);
  for (uint64_t step = from; step < end(); ++step) *reply.add_steps() = entries_[step - first_].recorded.step;
  snapshot::pb::SealRequest& present = *reply.mutable_present() = present_;
  present.set_stamp_ms(present.stamp_ms() + to_ms(scope_.now() - present_at_));
  present.set_unix_ms(present.unix_ms() + to_ms(scope_.now() - present_at_));
  call.reply(reply);
}

void StepLog::get_part(const GetPartCall& call) {
  const pb::GetPartRequest& request = call.request();
  const bool is_kept = request.lineage() == lineage_ && request.step() >= first_ && request.step() < end();
  Entry* const entry = is_kept ? &entries_[request.step() - first_] : nullptr;
  const std::shared_ptr<const Serializer> parcel = is_kept ? entry->recorded.parcel : nullptr;
  if (!parcel || request.part() >= parcel->parts())
    return call.reply(error(Code::kOutOfRange, "the owner no longer has that part of its state"));
  entry->fetched = scope_.now();
  // A copy is as large as the state, and only the caller who asked for it fetches it.
  if (++entry->parts_fetched == entry->recorded.step.copy_parts()) entry->recorded.parcel.reset();
  auto job = [parcel, part = request.part()]() -> Result<pb::GetPartReply> {
    pb::GetPartReply reply;
    reply.set_blob(encode_part(*parcel, part));
    return reply;
  };
  // A large copy takes seconds of several threads, and no seal waits for a follower's.
  const bool can_wait = entry->recorded.step.has_copy_parts() && !entry->is_for_owner;
  const Workers::Pace pace = can_wait ? Workers::Pace::kFollowing : Workers::Pace::kStarting;
  scope_.spawn(reply_when_done(call, workers_.run(scope_.loop(), std::move(job), pace)));
}

void StepLog::tidy() {
  drop_late_copiers();
  for (const FollowCall& call : std::exchange(waiting_, {})) reply(call, call.request().next());
  for (; !entries_.empty() && scope_.now() - entries_.front().made > kStepsKept; ++first_) entries_.pop_front();
  for (Entry& entry : entries_) {
    if (scope_.now() - entry.fetched > kParcelKept) entry.recorded.parcel.reset();
  }
}

}  // namespace kestrel::ingest
