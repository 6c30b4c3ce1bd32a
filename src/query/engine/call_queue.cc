#include "query/engine/call_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "query/engine/glance.h"

namespace kestrel::query {
namespace {

// A turn with no more than these is long only if the thread has been stalled.
constexpr size_t kFewMatchingCalls = 256;
// A batch job may keep this many in flight for good, and get every answer.
constexpr size_t kFewPlainCalls = 512;
// A line this long is no burden, however few calls have been answered lately.
constexpr size_t kShortLine = 256;
// So a channel's rest is at its longest when the line is, in an overload.
constexpr int kRestToWait = 2;
// However long the line is.
constexpr Duration kLeastRest = 50ms;
// A prompt line that never empties means that its pools are queueing. So it slowly loses connections until it does.
constexpr size_t kMostPromptCalls = 128;
constexpr Duration kLongestPromptSpell = 20ms;
constexpr int kPromptCallsForABenching = 64;

template <typename T>
T take_first(std::deque<T>& line) {
  T first = std::move(line.front());
  line.pop_front();
  return first;
}

template <typename T>
T take_last(std::deque<T>& line) {
  T last = std::move(line.back());
  line.pop_back();
  return last;
}

tl::unexpected<Error> expired() {
  return error(Code::kDeadlineExceeded, "the call waited on this node until its deadline");
}

tl::unexpected<Error> overloaded() {
  return tl::unexpected{Error{Code::kResourceExhausted, "this node is overloaded; slow down or add query nodes", 1s}};
}

}  // namespace

Result<Instant> CallQueue::admit(net::Session& caller, Urgency urgency, Instant deadline) {
  const Instant now = loop_.now();
  const bool has_room = note_arrival(caller, urgency, deadline, now);
  if (now >= deadline) return expired();
  return has_room ? Result<Instant>{now} : overloaded();
}

bool CallQueue::note_arrival(net::Session& caller, Urgency urgency, Instant deadline, Instant now) {
  if (!is_in_turn_) start_turn(now);
  has_unsent_matching_ |= urgency == Urgency::kMatching;
  ++round_.calls;
  matching_in_turn_ += urgency == Urgency::kMatching ? 1 : 0;
  net::Restraints& restraints = caller.restraints;
  restraints.yields = urgency != Urgency::kMatching && !caller.multiplexed.load(std::memory_order_relaxed);
  restraints.is_among_too_many = plain_.size() > kEnoughPlainCalls;
  const bool has_room = has_room_for(caller, urgency, now);
  if (caller.is_http2 && urgency == Urgency::kMatching) channels_.note_matching(restraints, now);
  if (caller.is_http2 && urgency == Urgency::kOrdinary) hold_back(caller, !has_room, deadline, now);
  return has_room;
}

const net::Response* CallQueue::turn_away(net::Session& channel, const net::Request& request) {
  static const net::Response refusal = net::error_response(overloaded().value());
  if (has_room_to_share(channel) || !is_surely_no_matching_call(request)) return nullptr;
  note_arrival(channel, Urgency::kOrdinary, Instant::max(), loop_.now());
  return &refusal;
}

CallQueue::Line& CallQueue::line_for(net::Session& caller, Instant now) {
  if (!caller.carries_one_call_at_a_time()) return sharing_;
  bool& is_benched = caller.restraints.is_benched;
  is_benched &= shedder_.is_overloaded();
  if (!shedder_.is_overloaded() || is_benched) return plain_;
  if (prompt_.empty()) prompt_since_ = now;
  const bool is_lasting = now - prompt_since_ > kLongestPromptSpell;
  is_benched =
      prompt_.size() >= kMostPromptCalls || (is_lasting && ++lasting_prompt_calls_ % kPromptCallsForABenching == 0);
  return is_benched ? plain_ : prompt_;
}

void CallQueue::hold_back(net::Session& caller, bool is_refused, Instant deadline, Instant now) {
  net::Restraints& channel = caller.restraints;
  if (!channel.turn_away) {
    channel.turn_away = [this, &caller](const net::Request& request) { return turn_away(caller, request); };
  }
  channels_.note_trip(channel, now);
  Duration rest = std::min(kRestToWait * (wait_ - client::Shedder::kShortWait), (deadline - now) / 3);
  // After a stall, the calls that gather must still get through the line in time.
  if (!shedder_.is_overloaded()) rest = std::min(rest, kLongestWait + kLeastRest - wait_in(sharing_, now));
  if (rest > 0s && channel.rests_until <= turn_start_) channels_.begin_rest(channel, rest, now);
  if (!is_refused) return;
  const bool had_shut_some = channels_.has_shut_some();
  channels_.note_refusal(channel, now);
  if (!had_shut_some) review_channels();
}

void CallQueue::review_channels() {
  if (!channels_.has_shut_some()) return;
  loop_.after(net::Channels::kReviewPeriod, [this] {
    const Instant now = loop_.now();
    const bool is_idle = !is_in_turn_ && now - turn_end_ >= kSlice;
    channels_.review(is_idle || wait_ < client::Shedder::kShortWait, now);
    review_channels();
  });
}

// An overload is not over while callers are shut out.
void CallQueue::note_wait(Duration wait, Instant now) {
  shedder_.note_wait(channels_.has_shut_some() ? std::max(wait, client::Shedder::kShortWait) : wait, now);
}

bool CallQueue::has_room_to_share(const net::Session& caller) const {
  if (channels_.is_next_trip_stale(caller.restraints) && shedder_.is_overloaded()) return false;
  return sharing_.size() < kShortLine || shedder_.has_room_behind(sharing_.size());
}

bool CallQueue::has_room_for(const net::Session& caller, Urgency urgency, Instant now) const {
  if (urgency == Urgency::kBulk) return !shedder_.is_overloaded();
  if (urgency == Urgency::kOrdinary) {
    return caller.carries_one_call_at_a_time() || has_room_to_share(caller);
  }
  if (matching_in_turn_ <= kFewMatchingCalls) return true;
  // Too many matching calls make each turn longer than the last. After a stall the turns get shorter.
  const Duration long_turn = shedder_.long_wait();
  const Duration turn = now - slice_end_;
  return turn <= long_turn || !(shedder_.is_overloaded() || (last_turn_ > long_turn && turn > last_turn_));
}

bool CallQueue::is_plain_refusal_due(Instant now) const {
  const bool may_be_early = shedder_.is_overloaded() && answers_since_refusal_ >= kAnswersForAnEarlyRefusal;
  return plain_.size() > kMostPlainCalls || wait_in(plain_, now) > (may_be_early ? kEarlyRefusalAfter : kLongestWait);
}

// In an overload the two kinds take turns. A benched call has spent most of its time in its caller's pool, so only the
// newest is of use.
CallQueue::Waiting CallQueue::take_next(Instant now) {
  const bool is_overloaded = shedder_.is_overloaded();
  const bool prefers_plain = is_overloaded
                                 ? !took_plain_last_
                                 : std::max(wait_in(plain_, now), wait_in(prompt_, now)) > wait_in(sharing_, now);
  took_plain_last_ = sharing_.empty() || (prefers_plain && has_plain_calls());
  if (!took_plain_last_) return take_first(sharing_);
  if (!prompt_.empty()) return take_first(prompt_);
  if (!is_overloaded) return take_first(plain_);
  plain_.back().caller->is_benched = false;
  return take_last(plain_);
}

void CallQueue::end_one_call(Instant now) {
  if (is_plain_refusal_due(now)) {
    answers_since_refusal_ = 0;
    plain_.front().caller->is_benched = true;
    return take_first(plain_).work(overloaded());
  }
  const Waiting call = take_next(now);
  if (now >= call.deadline) return call.work(expired());
  if (now - call.since > kLongestWait) return call.work(overloaded());
  ++answers_since_refusal_;
  shedder_.note_served(now);
  channels_.note_answer();
  call.work(now);
}

// What is posted runs once the loop has done all that is ready now.
void CallQueue::start_turn(Instant now) {
  is_in_turn_ = true;
  turn_start_ = slice_end_ = now;
  matching_in_turn_ = 0;
  if (is_empty() && now - turn_end_ >= client::Shedder::kShortWait) {
    last_turn_ = wait_ = 0s;
    note_wait(0s, now);
  }
  loop_.post([this] { end_turn(); });
}

void CallQueue::end_turn() {
  is_in_turn_ = false;
  send_if_due(loop_.now());
  const Instant now = loop_.now();
  turn_end_ = now;
  last_turn_ = now - turn_start_;
  // Calls have waited in the sockets, where they cannot be seen, for as long as the turn took.
  // And behind a long line of plain calls, more wait in their pools.
  const Duration wait_in_pools = plain_.size() > kFewPlainCalls ? kLongestWait : 0s;
  note_wait(std::max({oldest_wait(now), last_turn_, wait_in_pools}), now);
  wait_ = std::max(wait_in(sharing_, now), round_.reading + (now - slice_end_));
  const Duration length = slice_length(now);
  if (is_empty()) return;
  if (!is_in_turn_) start_turn(now);
  run_slice(now, length);
  send_if_due(slice_end_);
}

// Reading comes first, as matching calls may be among the unread.
Duration CallQueue::slice_length(Instant now) {
  round_.reading += now - slice_end_;
  const std::optional<size_t> reads = loop_.end_round();
  if (!reads) return kSlice;
  const auto [reading, calls] = std::exchange(round_, {});
  const bool is_behind = shedder_.is_overloaded() || oldest_wait(now) > shedder_.long_wait();
  // Plain HTTP/1.1 calls share no reads. Reading that takes very long is mostly matching calls, which need the time.
  const bool gathers = is_behind && calls > *reads && reading < shedder_.long_wait();
  return gathers ? std::clamp(kSliceToReadingWhenBehind * reading, kSlice, kLongestSliceWhenBehind)
                 : std::clamp(reading, kSlice, kLongestSlice);
}

void CallQueue::send_if_due(Instant now) {
  const Duration wait = has_plain_calls() ? 0s : wait_in(sharing_, now);
  loop_.hold_writes(!is_empty());
  if (!std::exchange(has_unsent_matching_, false) && now - last_sent_ < std::min(wait / kHoldsInAWait, kLongestHold)) {
    return;
  }
  last_sent_ = now;
  loop_.flush();
}

void CallQueue::run_slice(Instant now, Duration length) {
  for (const Instant end = now + length; now < end && !is_empty(); now = loop_.now()) {
    try {
      end_one_call(now);
    } catch (const std::exception& problem) {
      spdlog::error("a call failed: {}", problem.what());  // Dropping its work answers the caller.
    }
  }
  slice_end_ = now;
}

}  // namespace kestrel::query
