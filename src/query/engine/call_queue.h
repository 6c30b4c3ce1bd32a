#pragma once

#include <algorithm>

#include "base/priority.h"
#include "net/overload/channels.h"
#include "query/engine/call_line.h"
#include "query/engine/fair_time.h"

namespace kestrel::query {

// The one step of admission for the calls that a loop reads. A call comes here before it is decoded, so that one which
// is refused costs little. It belongs to the loop's thread, and must outlive the loop's run.
//
// A call runs as soon as it has been read, until calls have had a slice of the loop's turn. Further ones wait in the
// CallLine of their urgency, and between slices the loop reads all that has come. So calls wait where they can be
// ranked, dropped and counted, and not in their sockets, and pushes, leases and health checks are never far behind.
// Matching calls go first, and leave the others 3% of the time.
//
// Each caller has lines of its own, and callers take turns by their shares (FairTime). So an overload is one caller's:
// its calls are refused and its connections held back, while the lines of a caller within its share stay calm.
//
// A node that is behind cannot spare a packet for each slice. So answers leave with the next matching call's, or when
// they have been held for a small share of the line's wait.
class CallQueue {
 public:
  static constexpr Duration kSlice = 250us;
  // A slice lasts as long as the reading before it did, up to this, so that reading cannot starve the lines.
  static constexpr Duration kLongestSlice = 1ms;
  static constexpr Duration kMatchingSlice = 2ms;

  explicit CallQueue(net::Loop& loop) : loop_(loop) {}

  // Calls `work` once, now or later, as a CallLine::Work. The context's session must last until then.
  template <typename F>
  void add(const Context& context, F work) {
    const Instant now = loop_.now();
    Lines& lines = lines_of(*context.caller);
    const Result<bool> runs_at_once = admit(lines, context, now);
    if (!runs_at_once) return work(error_of(runs_at_once));
    if (*runs_at_once) return work(now);
    fair_time_.note_arrival(lines.account, lines.caller);
    lines.of(context.urgency).push(context, std::move(work), now);
  }

  // Whether this caller's large calls must give way: to its own small calls, or to those of one with a greater share.
  bool is_overloaded_for(const net::Caller& caller) const;

 private:
  // This describes one round of the loop, which Loop::end_round defines.
  struct Round {
    Duration reading{};
    size_t calls = 0;
  };

  // What is kept for one caller.
  struct Lines {
    explicit Lines(net::Caller& owner) : caller(owner) {}

    CallLine& of(Urgency urgency) { return urgency == Urgency::kMatching ? matching : ordinary; }
    bool is_empty() const { return matching.is_empty() && ordinary.is_empty(); }
    bool is_calm() const { return matching.is_calm() && ordinary.is_calm(); }
    bool is_overloaded() const { return matching.is_overloaded() || ordinary.is_overloaded(); }
    bool is_pressing() const { return !is_calm() || matching.is_crowded() || ordinary.is_crowded(); }

    net::Caller& caller;
    FairTime::Account account;
    // HAProxy gives a matching call 80 ms, and stock HTTP/1.1 pools have connections for about 100 ms of trips.
    CallLine matching{{.long_wait = 50ms, .wait_in_overload = 25ms, .is_patient = true}};
    CallLine ordinary{{.long_wait = 50ms, .wait_in_overload = 50ms, .is_patient = false}};
    net::Channels channels;
    // How long a call that may be held back waits at present, in its socket and here.
    Duration wait{};
    Instant last_matching_arrival;
    Instant last_matching_refusal;
    Instant last_arrival;
    bool is_active = false;
    // This means what Caller::is_greedy does, but counts only this loop.
    bool is_greedy = false;
  };

  // A stretch of work between two readings.
  struct Slice {
    Urgency urgency;
    // For lines that are calm, for the others, and for refusals.
    Instant calm_end;
    Instant end;
    Instant end_of_refusals;
  };

  bool any_lines(auto holds) const {
    return std::ranges::any_of(active_, [&](const Lines* lines) { return holds(*lines); });
  }
  bool is_empty() const {
    return !any_lines([](const Lines& lines) { return !lines.is_empty(); });
  }
  bool has_matching_calls() const {
    return any_lines([](const Lines& lines) { return !lines.matching.is_empty(); });
  }
  Lines& lines_of(net::Caller& caller);
  // Returns whether the call runs at once, unless it is refused.
  Result<bool> admit(Lines& lines, const Context& context, Instant now);
  // Returns whether there is room for the call.
  bool note_arrival(Lines& lines, net::Session& session, Urgency urgency, bool is_passed_on, Instant deadline,
                    Instant now);
  bool has_room_for(Lines& lines, const net::Session& session, Urgency urgency) const;
  const net::Response* turn_away(Lines& lines, net::Session& channel, const net::Request& request);
  void hold_back(Lines& lines, net::Restraints& channel, Urgency urgency, bool is_refused, Instant deadline,
                 Instant now);
  void review_channels(Lines& lines);
  void review_lines(Instant now);
  void start_turn(Instant now);
  void end_turn();
  Duration longest_slice(Instant now) const;
  Slice matching_slice(Duration reading, bool is_round_over, Instant now);
  Duration ordinary_slice(const Round& round, size_t reads, Instant now) const;
  // Gives the line that has the next turn in the slice, and its caller's lines. Gives nulls once the slice is over.
  std::pair<Lines*, CallLine*> next_in(const Slice& slice, Instant now);
  // Returns the time at its end.
  Instant run_slice(const Slice& slice, Instant now);
  void send_if_due(Instant now);

  net::Loop& loop_;
  // The caller's number is the index. An entry is null until its caller has called.
  std::vector<std::unique_ptr<Lines>> by_caller_;
  // All that have calls waiting, are not calm, or have lately had a call.
  std::vector<Lines*> active_;
  FairTime fair_time_;
  // In a turn the loop does all that is ready.
  bool is_in_turn_ = false;
  std::optional<CallsAtWork> at_work_;
  Instant turn_start_;
  Instant turn_end_;
  Duration last_turn_{};
  Round round_;
  // A read in this turn has brought matching calls, and left more in its socket.
  bool has_unread_matching_ = false;
  // The time that each line may still take while it gives way: one to reading, and the other to matching calls.
  Duration owed_to_matching_{};
  Duration owed_to_ordinary_{};
  Instant slice_end_;
  Instant last_sent_;
  Instant last_passed_arrival_;
  bool has_unsent_matching_ = false;
};

}  // namespace kestrel::query
