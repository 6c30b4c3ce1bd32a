#include "query/call_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel::query {

Result<Instant> CallQueue::admit(Urgency urgency, Instant deadline) {
  const Instant now = loop_.now();
  if (!is_in_turn_) start_turn(now);
  has_unsent_matching_ |= urgency == Urgency::kMatching;
  if (urgency == Urgency::kMatching || waiting_.empty()) return judge(urgency, turn_start_, deadline, now);
  // A trip is judged when its turn comes, unless the queue is so long that even its refusals do not keep up.
  const Duration grace = urgency == Urgency::kOrdinary ? Shedder::kLongestWait : 0ms;
  return judge(urgency, waiting_.front().since + grace, deadline, now);
}

Result<Instant> CallQueue::judge(Urgency urgency, Instant waiting_since, Instant deadline, Instant now) const {
  if (now >= deadline) return error(Code::kDeadlineExceeded, "the call waited on this node until its deadline");
  return shedder_.admit(urgency, now - waiting_since, now).map([now] { return now; });
}

// What is posted runs once the loop has done all that is ready now.
void CallQueue::start_turn(Instant now) {
  is_in_turn_ = true;
  turn_start_ = slice_end_ = now;
  if (waiting_.empty()) shedder_.note_caught_up(now);
  loop_.post([this] { end_turn(); });
}

void CallQueue::end_turn() {
  is_in_turn_ = false;
  send_if_due(loop_.now());
  const Instant now = loop_.now();
  shedder_.note_turn(turn_start_, now);
  if (waiting_.empty()) return;
  const Duration length = std::clamp(now - slice_end_, kSlice, kLongestSlice);
  if (!is_in_turn_) start_turn(now);
  run_slice(now, length);
  send_if_due(slice_end_);
}

void CallQueue::send_if_due(Instant now) {
  const Duration wait = waiting_.empty() ? 0s : now - waiting_.front().since;
  loop_.hold_writes(!waiting_.empty());
  if (!std::exchange(has_unsent_matching_, false) && now - last_sent_ < std::min(wait / kHoldsInAWait, kLongestHold)) {
    return;
  }
  last_sent_ = now;
  loop_.flush();
}

void CallQueue::run_slice(Instant now, Duration length) {
  for (const Instant end = now + length; now < end && !waiting_.empty(); now = loop_.now()) {
    const Waiting call = std::move(waiting_.front());
    waiting_.pop_front();
    try {
      call.work(judge(Urgency::kOrdinary, call.since, call.deadline, now));
    } catch (const std::exception& problem) {
      spdlog::error("a call failed: {}", problem.what());  // Dropping its work answers the caller.
    }
  }
  slice_end_ = now;
}

}  // namespace kestrel::query
