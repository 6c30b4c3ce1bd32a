#include "query/engine/call_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "query/engine/glance.h"

namespace kestrel::query {
namespace {

// Reading and refusing would otherwise take all the time. Calls that gather meanwhile share reads and writes.
constexpr int kSliceToReading = 3;
constexpr Duration kLongestSliceWhenBehind = 15ms;
// Reading that takes longer is mostly matching calls, which need the time.
constexpr Duration kLongReading = 50ms;
constexpr int kMatchingToOrdinary = 32;
constexpr int kHoldsInAWait = 6;
constexpr Duration kLongestHold = 3ms;
// So a channel's rest is at its longest when the line is, in an overload.
constexpr int kRestToWait = 2;
// However long the line is.
constexpr Duration kLeastRest = 50ms;
// A short line of dear calls often empties by chance, so their overload ends only this long after the last refusal.
constexpr Duration kMatchingOverloadLingers = 300ms;

}  // namespace

Result<bool> CallQueue::admit(const Context& context, Instant now) {
  const Urgency urgency = context.urgency;
  const bool has_room = note_arrival(*context.session, urgency, context.deadline, now);
  if (now >= context.deadline) return CallLine::expired();
  if (!has_room) return CallLine::overloaded();
  if (urgency == Urgency::kExempt || urgency == Urgency::kBulk) return true;
  // A call that has lain in its socket has newer ones behind it, and its caller may have gone.
  if (now - context.arrived >= CallLine::kShortWait) return false;
  if (urgency == Urgency::kMatching) return matching_.is_empty() && now - turn_start_ < kMatchingSlice;
  return is_empty() && now - turn_start_ < kSlice;
}

bool CallQueue::note_arrival(net::Session& caller, Urgency urgency, Instant deadline, Instant now) {
  if (!is_in_turn_) start_turn(now);
  ++round_.calls;
  net::Restraints& restraints = caller.restraints;
  const bool is_urgent = urgency >= Urgency::kMatching;
  has_unsent_matching_ |= is_urgent;
  has_unread_matching_ |= urgency == Urgency::kMatching && restraints.has_more_to_read;
  const bool may_be_held_back = !is_urgent || (urgency == Urgency::kMatching && matching_.is_overloaded());
  restraints.yields = may_be_held_back && !caller.multiplexed.load(std::memory_order_relaxed);
  restraints.crowding = matching_.is_crowded()   ? net::Crowding::kOfAllQueries
                        : ordinary_.is_crowded() ? net::Crowding::kOfTrips
                                                 : net::Crowding::kNone;
  const bool has_room = has_room_for(caller, urgency);
  if (!has_room && urgency == Urgency::kMatching) last_matching_refusal_ = now;
  if (!caller.is_http2 || urgency == Urgency::kBulk) return has_room;
  is_urgent ? channels_.note_matching(restraints, now) : channels_.note_trip(restraints, now);
  if (may_be_held_back) hold_back(caller, urgency, !has_room, deadline, now);
  return has_room;
}

bool CallQueue::has_room_for(const net::Session& caller, Urgency urgency) {
  if (urgency == Urgency::kBulk) return !is_overloaded();
  const CallLine& line = line_of(urgency);
  if (urgency == Urgency::kExempt || !line.is_overloaded() || caller.carries_one_call_at_a_time()) return true;
  return !channels_.is_next_trip_stale(caller.restraints) && line.has_room_to_share();
}

// This spares a refused call of an HTTP/2 connection even its Exchange.
const net::Response* CallQueue::turn_away(net::Session& channel, const net::Request& request) {
  static const net::Response refusal = net::error_response(CallLine::overloaded().value());
  if (!is_overloaded()) return nullptr;
  const Urgency urgency = urgency_at_a_glance(request);
  if (has_room_for(channel, urgency)) return nullptr;
  note_arrival(channel, urgency, Instant::max(), loop_.now());
  return &refusal;
}

void CallQueue::hold_back(net::Session& caller, Urgency urgency, bool is_refused, Instant deadline, Instant now) {
  net::Restraints& channel = caller.restraints;
  if (!channel.turn_away) {
    channel.turn_away = [this, &caller](const net::Request& request) { return turn_away(caller, request); };
  }
  channels_.note_pace(channel, now);
  const CallLine& line = line_of(urgency);
  Duration rest = std::min(kRestToWait * (wait_ - CallLine::kShortWait), (deadline - now) / 3);
  // After a stall, the calls that gather must still get through the line in time.
  if (!line.is_overloaded()) rest = std::min(rest, CallLine::kLongestWait + kLeastRest - line.sharing_wait(now));
  if (rest > 0s && channel.rests_until <= turn_start_) channels_.begin_rest(channel, rest, now);
  if (!is_refused) return;
  const bool had_shut_some = channels_.has_shut_some();
  channels_.note_refusal(channel, urgency == Urgency::kMatching, now);
  if (!had_shut_some) review_channels();
}

void CallQueue::review_channels() {
  if (!channels_.has_shut_some()) return;
  loop_.after(net::Channels::kReviewPeriod, [this] {
    const Instant now = loop_.now();
    const bool is_idle = !is_in_turn_ && now - turn_end_ >= kSlice;
    channels_.review(is_idle || wait_ < CallLine::kShortWait, now);
    review_channels();
  });
}

// Calls have waited in the sockets, where a connection that carries many does not show it, for as long as the turn
// took. An overload is not over while callers are shut out.
void CallQueue::review_lines(Instant now) {
  matching_.review(0s, now - last_matching_refusal_ < kMatchingOverloadLingers, now);
  ordinary_.review(last_turn_, channels_.has_shut_some(), now);
}

// What is posted runs once the loop has done all that is ready now.
void CallQueue::start_turn(Instant now) {
  is_in_turn_ = true;
  turn_start_ = slice_end_ = now;
  if (is_empty() && now - turn_end_ >= CallLine::kShortWait) {
    last_turn_ = wait_ = 0s;
    review_lines(now);
  }
  loop_.post([this] { end_turn(); });
}

void CallQueue::end_turn() {
  is_in_turn_ = false;
  send_if_due(loop_.now());
  Instant now = turn_end_ = loop_.now();
  last_turn_ = now - turn_start_;
  review_lines(now);
  const Duration reading = now - slice_end_;
  round_.reading += reading;
  wait_ = std::max((matching_.is_overloaded() ? matching_ : ordinary_).sharing_wait(now), round_.reading);
  const std::optional<size_t> reads = loop_.end_round();
  const Round round = reads ? std::exchange(round_, {}) : Round{reading};
  const bool has_read_all = !std::exchange(has_unread_matching_, false) && reads;
  if (is_empty()) return;
  if (!is_in_turn_) start_turn(now);

  // Reading comes first, as matching calls may be among the unread.
  Duration length = reads ? ordinary_slice(round, *reads, now) : kSlice;
  if (!matching_.is_empty()) {
    const Instant start = std::exchange(now, run_slice(matching_, now, matching_slice(round.reading, has_read_all)));
    owed_to_matching_ -= now - start;
    has_unsent_matching_ = true;
    send_if_due(now);
    if (!matching_.is_empty())
      length = owed_to_ordinary_ = std::min(owed_to_ordinary_ + (now - start) / kMatchingToOrdinary, kLongestSlice);
    turn_start_ = now = loop_.now();
  }
  slice_end_ = run_slice(ordinary_, now, length);
  owed_to_ordinary_ = matching_.is_empty() ? 0s : owed_to_ordinary_ - (slice_end_ - now);
  send_if_due(slice_end_);
}

// A line that is not calm gives way to reading, since the calls in the sockets are newer than any that it has.
Duration CallQueue::matching_slice(Duration reading, bool is_round_over) {
  if (is_round_over || matching_.is_calm()) {
    owed_to_matching_ = std::clamp(kSliceToReading * reading, kMatchingSlice, kLongestSliceWhenBehind);
  } else {
    owed_to_matching_ = std::min(owed_to_matching_ + std::max(reading, kSlice) / kSliceToReading, kMatchingSlice);
  }
  return owed_to_matching_;
}

// Plain HTTP/1.1 calls share no reads, so a longer slice would gather none.
Duration CallQueue::ordinary_slice(const Round& round, size_t reads, Instant now) const {
  const bool gathers = ordinary_.is_behind(now) && round.calls > reads && round.reading < kLongReading;
  return gathers ? std::clamp(kSliceToReading * round.reading, kSlice, kLongestSliceWhenBehind)
                 : std::clamp(round.reading, kSlice, kLongestSlice);
}

// Refusals that are due leave even in a slice of no length, so that a line which gives way holds no call for good.
Instant CallQueue::run_slice(CallLine& line, Instant now, Duration length) {
  const Instant end = now + length;
  const Instant end_of_refusals = std::max(end, now + kSlice);
  while (now < end_of_refusals && !line.is_empty()) {
    bool has_worked = false;
    try {
      if (!line.refuse_one_if_due(now)) {
        if (now >= end) break;
        has_worked = line.run_next(now);
      } else if (&line == &matching_) {
        last_matching_refusal_ = now;
      }
    } catch (const std::exception& problem) {
      spdlog::error("a call failed: {}", problem.what());  // Dropping its work answers the caller.
    }
    const Instant start = std::exchange(now, loop_.now());
    if (!has_worked) continue;
    line.note_cost(now - start, now);
    channels_.note_answer();
  }
  return now;
}

void CallQueue::send_if_due(Instant now) {
  const Duration wait = ordinary_.has_plain_calls() ? 0s : ordinary_.sharing_wait(now);
  loop_.hold_writes(!is_empty());
  if (!std::exchange(has_unsent_matching_, false) && now - last_sent_ < std::min(wait / kHoldsInAWait, kLongestHold)) {
    return;
  }
  last_sent_ = now;
  loop_.flush();
}

}  // namespace kestrel::query
