#include "query/engine/call_line.h"

#include <algorithm>

namespace kestrel::query {
namespace {

// After a stall of 300 ms at 70% load, calls wait over 50 ms for 530 ms.
constexpr Duration kOverloadAfter = 700ms;
// A stall loses its first calls all at once. Losses that go on for this long, with no such gap, will not end alone.
constexpr Duration kLastingLoss = 50ms;
// No caller gives up sooner for the line's sake, so it is not looked for.
constexpr Duration kLeastPatience = 20ms;
// A line that has had no new call for this long is the rest of a burst.
constexpr Duration kEndOfBurst = 50ms;
// A batch job may keep this many in flight for good, and get every answer.
constexpr size_t kFewPlainCalls = 512;
// A line of so few calls and so little work is no burden, however few calls have been answered lately.
constexpr size_t kShortLine = 256;
constexpr Duration kLittleWork = 20ms;
// A prompt line that never empties means that its pools are queueing. So it slowly loses connections until it does.
constexpr size_t kMostPromptCalls = 128;
constexpr Duration kLongestPromptSpell = 20ms;
constexpr int kPromptCallsForABenching = 64;
// While there is no more than one refusal for so much work on answers, refusals cost little. They then leave early, and
// free their connections for their pools' other calls.
constexpr Duration kWorkForAnEarlyRefusal = 200us;
constexpr Duration kEarlyRefusalAfter = 25ms;
// Where all nodes are equally busy, fewer calls are passed on than come in. A node that gets more keeps a part of its
// time for its own callers.
constexpr int kMostPassedInARow = 3;
constexpr Duration kCountingPeriod = 100ms;

template <typename T>
T take_first(std::deque<T>& calls) {
  T first = std::move(calls.front());
  calls.pop_front();
  return first;
}

template <typename T>
T take_last(std::deque<T>& calls) {
  T last = std::move(calls.back());
  calls.pop_back();
  return last;
}

}  // namespace

tl::unexpected<Error> CallLine::expired() {
  return error(Code::kDeadlineExceeded, "the call waited on this node until its deadline");
}

tl::unexpected<Error> CallLine::overloaded() {
  return tl::unexpected{Error{Code::kResourceExhausted, "this node is overloaded; slow down or add query nodes", 1s}};
}

bool CallLine::is_crowded() const { return std::ssize(plain_) * kLongestWait > kEnoughPlainCalls * plain_patience_; }

bool CallLine::is_short(size_t turns, size_t most) const { return turns < most && cost_of(turns) <= kLittleWork; }

// It goes by the line's length. The oldest call's wait would stay long until the whole line had drained.
bool CallLine::has_room_for(size_t turns) const {
  return !is_overloaded_ || is_short(turns, kShortLine) ||
         static_cast<double>(turns) <= served_per_second_ * to_seconds(rules_.wait_in_overload);
}

void CallLine::push(const Context& context, Work work, Instant now) {
  last_pushed_ = now;
  is_losing_ |= backlog() > std::max(context.deadline - context.arrived, kLeastPatience);
  (context.is_passed_on ? passed_ : place_for(*context.session, now))
      .push_back({is_calm() ? now : context.arrived, context.arrived, context.deadline, context.session, context.call,
                  context.withdrawal, std::move(work)});
}

CallLine::Calls& CallLine::place_for(net::Session& caller, Instant now) {
  if (!caller.carries_one_call_at_a_time()) return sharing_;
  bool& is_benched = caller.restraints.is_benched;
  is_benched &= is_overloaded_;
  if (!is_overloaded_ || is_benched) return plain_;
  if (prompt_.empty()) prompt_since_ = now;
  const bool is_lasting = now - prompt_since_ > kLongestPromptSpell;
  is_benched = !is_short(turns_until_empty(prompt_), kMostPromptCalls) ||
               (is_lasting && ++lasting_prompt_calls_ % kPromptCallsForABenching == 0);
  return is_benched ? plain_ : prompt_;
}

void CallLine::review(Duration unseen_wait, bool holds, Instant now) {
  // Behind a long line of plain calls, more wait in their pools.
  const bool are_pools_waiting = plain_.size() > kFewPlainCalls;
  const Duration wait = std::max(oldest_wait(now), unseen_wait);
  const bool has_caught_up = wait < kShortWait && !are_pools_waiting;
  is_losing_ &= !has_caught_up;
  if (is_calm()) plain_patience_ = kLongestWait;
  const bool is_fed = !rules_.is_patient || now - last_pushed_ < kEndOfBurst;
  const bool is_behind = is_losing_ || (is_fed && (are_pools_waiting || wait > rules_.long_wait));
  behind_since_ = is_behind ? std::min(behind_since_, now) : Instant::max();
  is_overloaded_ = is_overloaded_ ? holds || !has_caught_up : now - kOverloadAfter >= behind_since_;
}

bool CallLine::is_plain_refusal_due(Instant now) const {
  const bool may_be_early = is_overloaded_ && work_since_refusal_ >= kWorkForAnEarlyRefusal;
  return plain_.size() > kMostPlainCalls ||
         wait_in(plain_, now) > (may_be_early ? kEarlyRefusalAfter : plain_patience_);
}

// A plain caller that gives up closes its connection, and a new one costs as much as three refusals. So the limit falls
// quickly and rises slowly. Only a call that has waited just as long as it may says anything, and a stall's calls do
// not.
void CallLine::learn_patience(const Waiting& refused, Instant now) {
  const Duration beyond = now - refused.since - plain_patience_;
  if (beyond < 0s || beyond > plain_patience_ / 10) return;
  const bool has_left = refused.session->presence_of(refused.call) != net::Presence::kWaiting;
  plain_patience_ += has_left ? -plain_patience_ / 3 : plain_patience_ / 2000;
  plain_patience_ = std::clamp(plain_patience_, kEarlyRefusalAfter, kLongestWait);
}

// For calls that are not benched. They hold no connection up, so while the line is calm they also wait out the matching
// calls that a stall has left.
Duration CallLine::longest_wait() const { return is_calm() ? kLongestWait + kLittleWork : kLongestWait; }

bool CallLine::is_refusal_due(Instant now) const {
  return limits_waits() && (is_plain_refusal_due(now) || std::max({wait_in(passed_, now), wait_in(sharing_, now),
                                                                   wait_in(prompt_, now)}) > longest_wait());
}

bool CallLine::refuse_one_if_due(Instant now) {
  if (!limits_waits()) return false;
  if (is_plain_refusal_due(now)) {
    work_since_refusal_ = std::max<Duration>(work_since_refusal_ - kWorkForAnEarlyRefusal, 0s);
    plain_.front().session->restraints.is_benched = true;
    learn_patience(plain_.front(), now);
    take_first(plain_).work(overloaded());
    return true;
  }
  for (Calls* calls : {&passed_, &sharing_, &prompt_}) {
    if (wait_in(*calls, now) <= longest_wait()) continue;
    const Waiting call = take_first(*calls);
    call.work(now >= call.deadline ? expired() : overloaded());
    return true;
  }
  return false;
}

// Unless the line is calm, the two kinds of connection take turns. A benched call has spent most of its time in its
// caller's pool, so only the newest is of use.
CallLine::Waiting CallLine::take_next(Instant now) {
  if (!passed_.empty() && (passed_in_a_row_ < kMostPassedInARow || (sharing_.empty() && !has_plain_calls()))) {
    passed_in_a_row_ = std::min(passed_in_a_row_ + 1, kMostPassedInARow);
    const bool is_stale = is_losing_ && !is_overloaded_ && wait_in(passed_, now) > rules_.wait_in_overload;
    return is_stale ? take_last(passed_) : take_first(passed_);
  }
  passed_in_a_row_ = 0;
  const bool prefers_plain =
      is_calm() ? std::max(wait_in(plain_, now), wait_in(prompt_, now)) > wait_in(sharing_, now) : !took_plain_last_;
  took_plain_last_ = sharing_.empty() || (prefers_plain && has_plain_calls());
  if (!took_plain_last_) return is_losing_ && !is_overloaded_ ? take_last(sharing_) : take_first(sharing_);
  if (!prompt_.empty()) return take_first(prompt_);
  if (is_calm()) return take_first(plain_);
  plain_.back().session->restraints.is_benched = false;
  return take_last(plain_);
}

// A caller that may have gone gets the benefit of the doubt only while that costs the others little.
Result<> CallLine::check_is_wanted(const Waiting& call, Instant now) const {
  if (now >= call.deadline) return expired();
  if (call.withdrawal.is_withdrawn()) return abandoned();
  if (now - call.arrived < kLeastPatience) return {};
  const net::Presence presence = call.session->presence_of(call.call);
  if (presence == net::Presence::kGone) return abandoned();
  if (presence == net::Presence::kUnknown && (!is_calm() || backlog() > kLittleWork)) return overloaded();
  return {};
}

void CallLine::note_loss(Instant now) {
  if (now - std::exchange(last_loss_, now) > kLastingLoss) first_loss_ = now;
  is_losing_ |= now - first_loss_ >= kLastingLoss;
}

bool CallLine::run_next(Instant now) {
  const Waiting call = take_next(now);
  if (const Result<> wanted = check_is_wanted(call, now); !wanted) {
    if (now - call.arrived >= kLeastPatience) note_loss(now);
    call.work(error_of(wanted));
    return false;
  }
  call.work(now);
  return true;
}

void CallLine::note_cost(Duration cost, Instant now) {
  // A stall in the middle of a call says nothing of the next one's cost.
  constexpr Duration kLeastJump = 100us;
  usual_cost_ += (std::min(cost, 4 * usual_cost_ + kLeastJump) - usual_cost_) / 32;
  work_since_refusal_ = std::min(work_since_refusal_ + usual_cost_, kWorkForAnEarlyRefusal + 8 * usual_cost_);
  ++served_;
  passed_served_ += passed_in_a_row_ > 0 ? 1 : 0;
  if (now - counted_since_ < kCountingPeriod) return;
  const double own = static_cast<double>(served_ - std::exchange(passed_served_, 0));
  turns_for_own_call_ = std::min<double>(static_cast<double>(served_) / std::max(own, 1.0), 1 + kMostPassedInARow);
  served_per_second_ = static_cast<double>(std::exchange(served_, 0)) / to_seconds(now - counted_since_);
  counted_since_ = now;
}

}  // namespace kestrel::query
