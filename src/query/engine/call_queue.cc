#include "query/engine/call_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "query/engine/glance.h"

namespace kestrel::query {
namespace {

// Reading and refusing would otherwise take all the time. Calls that gather meanwhile share reads and writes.
constexpr int kSliceToReading = 3;
constexpr Duration kLongestSliceWhenBehind = 15ms;
// A call that is passed on waits out a slice three times, and a balancer gives it 80 ms. So slices are short until this
// long after the last matching call of a caller whose own are not too many.
constexpr Duration kLongestSliceBesideMatching = 3ms;
constexpr Duration kMatchingExpectedFor = 250ms;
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
constexpr Duration kIdleCallerKeptFor = 1s;
constexpr Duration kSeveralCallersRemembered = 10s;

// Returns whether the connection has lately brought another caller's call too.
bool note_caller_of(net::Restraints& connection, const net::Caller& caller, Instant now) {
  const net::Caller* const before = std::exchange(connection.last_caller, &caller);
  if (before != nullptr && before != &caller) connection.has_several_callers_until = now + kSeveralCallersRemembered;
  return now < connection.has_several_callers_until;
}

}  // namespace

bool CallQueue::is_overloaded_for(const net::Caller& caller) const {
  return any_lines([&](const Lines& lines) {
    return lines.is_overloaded() && (&lines.caller == &caller || lines.caller.share() > caller.share());
  });
}

CallQueue::Lines& CallQueue::lines_of(net::Caller& caller) {
  if (caller.number() >= by_caller_.size()) by_caller_.resize(caller.number() + 1);
  std::unique_ptr<Lines>& lines = by_caller_[caller.number()];
  if (!lines) lines = std::make_unique<Lines>(caller);
  return *lines;
}

Result<bool> CallQueue::admit(Lines& lines, const Context& context, Instant now) {
  const Urgency urgency = context.urgency;
  const bool has_room = note_arrival(lines, *context.session, urgency, context.is_passed_on, context.deadline, now);
  if (now >= context.deadline) return CallLine::expired();
  if (!has_room) return CallLine::overloaded();
  if (urgency == Urgency::kExempt || urgency == Urgency::kBulk) return true;
  // A call that has lain in its socket has newer ones behind it, and its caller may have gone.
  if (now - context.arrived >= CallLine::kShortWait) return false;
  if (urgency == Urgency::kMatching) return !has_matching_calls() && now - turn_start_ < kMatchingSlice;
  return is_empty() && now - turn_start_ < kSlice;
}

bool CallQueue::note_arrival(Lines& lines, net::Session& session, Urgency urgency, bool is_passed_on, Instant deadline,
                             Instant now) {
  lines.last_arrival = now;
  if (!std::exchange(lines.is_active, true)) active_.push_back(&lines);
  if (!is_in_turn_) start_turn(now);
  ++round_.calls;
  net::Restraints& restraints = session.restraints;
  const bool is_urgent = urgency >= Urgency::kMatching;
  has_unsent_matching_ |= is_urgent;
  if (urgency == Urgency::kMatching) lines.last_matching_arrival = now;
  has_unread_matching_ |= urgency == Urgency::kMatching && restraints.has_more_to_read;
  const bool is_shared = note_caller_of(restraints, lines.caller, now) && session.is_http2;
  const bool may_be_held_back = !is_urgent || (urgency == Urgency::kMatching && lines.matching.is_overloaded());
  restraints.yields =
      (may_be_held_back || lines.is_greedy) && !is_shared && !session.multiplexed.load(std::memory_order_relaxed);
  restraints.crowding = lines.matching.is_crowded()   ? net::Crowding::kOfAllQueries
                        : lines.ordinary.is_crowded() ? net::Crowding::kOfTrips
                                                      : net::Crowding::kNone;
  const bool is_passed_matching = is_passed_on && urgency == Urgency::kMatching;
  if (is_passed_matching) last_passed_arrival_ = now;
  const bool has_room =
      is_passed_matching ? lines.matching.has_room_for_passed() : has_room_for(lines, session, urgency);
  if (!has_room && urgency == Urgency::kMatching) lines.last_matching_refusal = now;
  if (!session.is_http2 || urgency == Urgency::kBulk) return has_room;
  is_urgent ? lines.channels.note_matching(restraints, now) : lines.channels.note_trip(restraints, now);
  if (!may_be_held_back) return has_room;
  if (!restraints.turn_away) {
    restraints.turn_away = [this, &session](const net::Request& request, net::Caller& caller) {
      return turn_away(lines_of(caller), session, request);
    };
  }
  lines.channels.note_pace(restraints, now);
  if (!is_shared) hold_back(lines, restraints, urgency, !has_room, deadline, now);
  return has_room;
}

bool CallQueue::has_room_for(Lines& lines, const net::Session& session, Urgency urgency) const {
  if (urgency == Urgency::kBulk) return !is_overloaded_for(lines.caller);
  const CallLine& line = lines.of(urgency);
  if (urgency == Urgency::kExempt || urgency == Urgency::kPiece) return true;
  if (!line.is_overloaded() || session.carries_one_call_at_a_time()) return true;
  return !lines.channels.is_next_trip_stale(session.restraints) && line.has_room_to_share();
}

// This spares a refused call of an HTTP/2 connection even its Exchange.
const net::Response* CallQueue::turn_away(Lines& lines, net::Session& channel, const net::Request& request) {
  static const net::Response refusal = net::error_response(CallLine::overloaded().value());
  if (!lines.is_overloaded()) return nullptr;
  const Urgency urgency = urgency_at_a_glance(request);
  if (has_room_for(lines, channel, urgency)) return nullptr;
  note_arrival(lines, channel, urgency, false, Instant::max(), loop_.now());
  return &refusal;
}

void CallQueue::hold_back(Lines& lines, net::Restraints& channel, Urgency urgency, bool is_refused, Instant deadline,
                          Instant now) {
  const CallLine& line = lines.of(urgency);
  Duration rest = std::min(kRestToWait * (lines.wait - CallLine::kShortWait), (deadline - now) / 3);
  // After a stall, the calls that gather must still get through the line in time.
  if (!line.is_overloaded()) rest = std::min(rest, CallLine::kLongestWait + kLeastRest - line.sharing_wait(now));
  if (rest > 0s && channel.rests_until <= turn_start_) lines.channels.begin_rest(channel, rest, now);
  if (!is_refused) return;
  const bool had_shut_some = lines.channels.has_shut_some();
  lines.channels.note_refusal(channel, urgency == Urgency::kMatching, now);
  if (!had_shut_some) review_channels(lines);
}

void CallQueue::review_channels(Lines& lines) {
  if (!lines.channels.has_shut_some()) return;
  loop_.after(net::Channels::kReviewPeriod, [this, &lines] {
    const Instant now = loop_.now();
    const bool is_idle = !is_in_turn_ && now - turn_end_ >= kSlice;
    lines.channels.review(is_idle || lines.wait < CallLine::kShortWait, now);
    review_channels(lines);
  });
}

// Calls have waited in the sockets, where a connection that carries many does not show it, for as long as the turn
// took. An overload is not over while callers are shut out.
void CallQueue::review_lines(Instant now) {
  const auto is_modest = [](const Lines& lines) { return !lines.is_pressing(); };
  for (Lines* lines : active_) {
    lines->matching.review(0s, now - lines->last_matching_refusal < kMatchingOverloadLingers, now);
    lines->ordinary.review(last_turn_, lines->channels.has_shut_some(), now);
    const bool is_calm = lines->is_calm();
    lines->is_greedy = lines->is_pressing() && any_lines(is_modest);
    if (lines->is_pressing()) lines->caller.note_pressing(now, lines->is_greedy);
    lines->is_active = now - lines->last_arrival < kIdleCallerKeptFor || !is_calm || !lines->is_empty() ||
                       lines->channels.has_shut_some();
  }
  std::erase_if(active_, [](const Lines* lines) { return !lines->is_active; });
}

// What is posted runs once the loop has done all that is ready now.
void CallQueue::start_turn(Instant now) {
  is_in_turn_ = true;
  at_work_.emplace();
  turn_start_ = slice_end_ = now;
  if (now - turn_end_ >= CallLine::kShortWait && is_empty()) {
    last_turn_ = 0s;
    for (Lines* lines : active_) lines->wait = 0s;
    review_lines(now);
  }
  loop_.post([this] {
    end_turn();
    if (!is_in_turn_) at_work_.reset();
  });
}

void CallQueue::end_turn() {
  is_in_turn_ = false;
  send_if_due(loop_.now());
  Instant now = turn_end_ = loop_.now();
  last_turn_ = now - turn_start_;
  review_lines(now);
  const Duration reading = now - slice_end_;
  round_.reading += reading;
  for (Lines* lines : active_) {
    const CallLine& held_back = lines->matching.is_overloaded() ? lines->matching : lines->ordinary;
    lines->wait = std::max(held_back.sharing_wait(now), round_.reading);
  }
  const std::optional<size_t> reads = loop_.end_round();
  const Round round = reads ? std::exchange(round_, {}) : Round{reading};
  const bool has_read_all = !std::exchange(has_unread_matching_, false) && reads;
  if (is_empty()) return;
  if (!is_in_turn_) start_turn(now);

  // Reading comes first, as matching calls may be among the unread.
  Duration length = reads ? ordinary_slice(round, *reads, now) : kSlice;
  if (has_matching_calls()) {
    const Instant start = std::exchange(now, run_slice(matching_slice(round.reading, has_read_all, now), now));
    owed_to_matching_ = std::max(owed_to_matching_ - (now - start), -kLongestSliceWhenBehind);
    has_unsent_matching_ = true;
    send_if_due(now);
    if (has_matching_calls())
      length = owed_to_ordinary_ = std::min(owed_to_ordinary_ + (now - start) / kMatchingToOrdinary, kLongestSlice);
    turn_start_ = now = loop_.now();
  }
  slice_end_ = run_slice({Urgency::kOrdinary, now + length, now + length, now + std::max(length, kSlice)}, now);
  owed_to_ordinary_ = has_matching_calls() ? owed_to_ordinary_ - (slice_end_ - now) : 0s;
  send_if_due(slice_end_);
}

Duration CallQueue::longest_slice(Instant now) const {
  const bool expects_matching = any_lines([&](const Lines& lines) {
    return lines.matching.is_calm() && now - lines.last_matching_arrival < kMatchingExpectedFor;
  });
  return expects_matching ? kLongestSliceBesideMatching : kLongestSliceWhenBehind;
}

// A line that is not calm gives way to reading, since the calls in the sockets are newer than any that it has. A calm
// one does not, as those may be another caller's flood.
CallQueue::Slice CallQueue::matching_slice(Duration reading, bool is_round_over, Instant now) {
  const bool is_calm = !any_lines([](const Lines& lines) { return !lines.matching.is_calm(); });
  Duration longest = is_calm ? kLongestSliceWhenBehind : longest_slice(now);
  // Slices are short too for calls that are passed on or whose callers give up early, but not shorter than the reading.
  const bool is_in_hurry = now - last_passed_arrival_ < kMatchingExpectedFor ||
                           any_lines([](const Lines& lines) { return lines.matching.has_hurried_callers(); });
  if (!is_calm && is_in_hurry) longest = std::min(longest, std::max(kLongestSliceBesideMatching, reading));
  const Duration whole = std::clamp(kSliceToReading * reading, kMatchingSlice, longest);
  if (is_round_over || is_calm) {
    owed_to_matching_ = whole;
  } else {
    owed_to_matching_ = std::min(owed_to_matching_ + std::max(reading, kSlice) / kSliceToReading, kMatchingSlice);
  }
  return {Urgency::kMatching, now + whole, now + owed_to_matching_, now + std::max(owed_to_matching_, kSlice)};
}

// Plain HTTP/1.1 calls share no reads, so a longer slice would gather none.
Duration CallQueue::ordinary_slice(const Round& round, size_t reads, Instant now) const {
  const bool gathers = round.calls > reads && round.reading < kLongReading &&
                       any_lines([now](const Lines& lines) { return lines.ordinary.is_behind(now); });
  return gathers ? std::clamp(kSliceToReading * round.reading, kSlice, longest_slice(now))
                 : std::clamp(round.reading, kSlice, kLongestSlice);
}

// In a slice of matching calls, a caller that has none waiting takes its turns with its other calls. Refusals that are
// due leave even in a slice of no length, so that a line which gives way holds no call for good.
std::pair<CallQueue::Lines*, CallLine*> CallQueue::next_in(const Slice& slice, Instant now) {
  const bool is_for_matching = slice.urgency == Urgency::kMatching;
  if (is_for_matching && !has_matching_calls()) return {};
  std::pair<Lines*, CallLine*> next;
  const Lines* lowest = nullptr;
  for (Lines* lines : active_) {
    if (lines->is_empty()) continue;
    if (lowest == nullptr || lines->account.used < lowest->account.used) lowest = lines;
    CallLine& line = is_for_matching && !lines->matching.is_empty() ? lines->matching : lines->ordinary;
    if (line.is_empty() || (next.first != nullptr && next.first->account.used <= lines->account.used)) continue;
    // Giving way to reading would hand its time to the flood of a caller with a smaller share.
    const auto is_lesser_flood = [lines](const Lines& other) {
      return other.caller.share() < lines->caller.share() && other.is_pressing();
    };
    if (now < (line.is_calm() || any_lines(is_lesser_flood) ? slice.calm_end : slice.end) ||
        (now < slice.end_of_refusals && line.is_refusal_due(now)))
      next = {lines, &line};
  }
  if (lowest != nullptr) fair_time_.note_lowest(lowest->account);
  return next;
}

Instant CallQueue::run_slice(const Slice& slice, Instant now) {
  for (;;) {
    const auto [lines, line] = next_in(slice, now);
    if (line == nullptr) return now;
    bool has_worked = false;
    try {
      if (!line->refuse_one_if_due(now)) {
        has_worked = line->run_next(now);
      } else if (line == &lines->matching) {
        lines->last_matching_refusal = now;
      }
    } catch (const std::exception& problem) {
      spdlog::error("a call failed: {}", problem.what());  // Dropping its work answers the caller.
    }
    const Instant start = std::exchange(now, loop_.now());
    FairTime::charge(lines->account, lines->caller, now - start);
    if (!has_worked) continue;
    line->note_cost(now - start, now);
    lines->channels.note_answer();
  }
}

// Answers are held for no longer than the caller with the shortest line can spare.
void CallQueue::send_if_due(Instant now) {
  std::optional<Duration> shortest;
  for (const Lines* lines : active_) {
    const Duration wait = lines->ordinary.has_plain_calls() ? 0s : lines->ordinary.sharing_wait(now);
    if (!lines->ordinary.is_empty()) shortest = std::min(wait, shortest.value_or(wait));
  }
  loop_.hold_writes(!is_empty());
  const Duration hold = std::min(shortest.value_or(0s) / kHoldsInAWait, kLongestHold);
  if (!std::exchange(has_unsent_matching_, false) && now - last_sent_ < hold) return;
  last_sent_ = now;
  loop_.flush();
}

}  // namespace kestrel::query
