#include "query/call_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel::query {
namespace {

// A turn with no more than these is long only if the thread has been stalled.
constexpr size_t kFewMatchingCalls = 256;
constexpr double kRoundsRemembered = 8;

tl::unexpected<Error> expired() {
  return error(Code::kDeadlineExceeded, "the call waited on this node until its deadline");
}

tl::unexpected<Error> overloaded() {
  return tl::unexpected{Error{Code::kResourceExhausted, "this node is overloaded; slow down or add query nodes", 1s}};
}

}  // namespace

Result<Instant> CallQueue::admit(Urgency urgency, Instant deadline) {
  const Instant now = loop_.now();
  if (!is_in_turn_) start_turn(now);
  has_unsent_matching_ |= urgency == Urgency::kMatching;
  ++round_.calls;
  matching_in_turn_ += urgency == Urgency::kMatching ? 1 : 0;
  if (now >= deadline) return expired();
  if (!has_room_for(urgency, now)) return overloaded();
  return now;
}

bool CallQueue::has_room_for(Urgency urgency, Instant now) const {
  if (urgency == Urgency::kBulk) return !shedder_.is_overloaded();
  if (urgency == Urgency::kOrdinary) return takes_newest() || shedder_.has_room_behind(waiting_.size());
  if (matching_in_turn_ <= kFewMatchingCalls) return true;
  // Too many matching calls make each turn longer than the last. After a stall the turns get shorter.
  const Duration long_turn = shedder_.long_wait();
  const Duration turn = now - slice_end_;
  return turn <= long_turn || !(shedder_.is_overloaded() || (last_turn_ > long_turn && turn > last_turn_));
}

// An overload is not seen at once. Until it is, a refusal in time saves the caller from giving up its connection.
Result<Instant> CallQueue::take_from_queue(const Waiting& call, Instant now) {
  if (now >= call.deadline) return expired();
  if (now - call.since > longest_wait()) return overloaded();
  shedder_.note_served(now);
  return now;
}

// What is posted runs once the loop has done all that is ready now.
void CallQueue::start_turn(Instant now) {
  is_in_turn_ = true;
  turn_start_ = slice_end_ = now;
  matching_in_turn_ = 0;
  if (waiting_.empty() && now - turn_end_ >= client::Shedder::kShortWait) {
    last_turn_ = 0s;
    shedder_.note_wait(0s, now);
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
  shedder_.note_wait(std::max(oldest_wait(now), last_turn_), now);
  const Duration length = slice_length(now);
  if (waiting_.empty()) return;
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
  if (calls > 0) plain_share_ += ((calls <= *reads ? 1 : 0) - plain_share_) / kRoundsRemembered;
  // Plain HTTP/1.1 calls share no reads. Reading that takes very long is mostly matching calls, which need the time.
  const bool gathers = is_behind && calls > *reads && reading < shedder_.long_wait();
  return gathers ? std::clamp(kSliceToReadingWhenBehind * reading, kSlice, kLongestSliceWhenBehind)
                 : std::clamp(reading, kSlice, kLongestSlice);
}

void CallQueue::send_if_due(Instant now) {
  const Duration wait = takes_newest() ? 0s : oldest_wait(now);
  loop_.hold_writes(!waiting_.empty());
  if (!std::exchange(has_unsent_matching_, false) && now - last_sent_ < std::min(wait / kHoldsInAWait, kLongestHold)) {
    return;
  }
  last_sent_ = now;
  loop_.flush();
}

void CallQueue::run_slice(Instant now, Duration length) {
  for (const Instant end = now + length; now < end && !waiting_.empty(); now = loop_.now()) {
    const bool is_newest = takes_newest() && oldest_wait(now) <= longest_wait();
    const Waiting call = std::move(is_newest ? waiting_.back() : waiting_.front());
    is_newest ? waiting_.pop_back() : waiting_.pop_front();
    try {
      call.work(take_from_queue(call, now));
    } catch (const std::exception& problem) {
      spdlog::error("a call failed: {}", problem.what());  // Dropping its work answers the caller.
    }
  }
  slice_end_ = now;
}

}  // namespace kestrel::query
