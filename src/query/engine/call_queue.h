#pragma once

#include "net/overload/channels.h"
#include "query/engine/call_line.h"

namespace kestrel::query {

// The one step of admission for the calls that a loop reads. A call comes here before it is decoded, so that one which
// is refused costs little. It belongs to the loop's thread, and must outlive the loop's run.
//
// A call runs as soon as it has been read, until calls have had a slice of the loop's turn. Further ones wait in the
// CallLine of their urgency, and between slices the loop reads all that has come. So calls wait where they can be
// ranked, dropped and counted, and not in their sockets, and pushes, leases and health checks are never far behind.
// Matching calls go first, and leave the others 3% of the time.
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
    const Result<bool> runs_at_once = admit(context, now);
    if (!runs_at_once) return work(error_of(runs_at_once));
    if (*runs_at_once) return work(now);
    line_of(context.urgency).push(context, std::move(work), now);
  }

  bool is_overloaded() const { return matching_.is_overloaded() || ordinary_.is_overloaded(); }

 private:
  // See Loop::end_round.
  struct Round {
    Duration reading{};
    size_t calls = 0;
  };

  CallLine& line_of(Urgency urgency) { return urgency == Urgency::kMatching ? matching_ : ordinary_; }
  bool is_empty() const { return matching_.is_empty() && ordinary_.is_empty(); }
  // Returns whether the call runs at once, unless it is refused.
  Result<bool> admit(const Context& context, Instant now);
  // Returns whether there is room for the call.
  bool note_arrival(net::Session& caller, Urgency urgency, Instant deadline, Instant now);
  bool has_room_for(const net::Session& caller, Urgency urgency);
  const net::Response* turn_away(net::Session& channel, const net::Request& request);
  void hold_back(net::Session& caller, Urgency urgency, bool is_refused, Instant deadline, Instant now);
  void review_channels();
  void review_lines(Instant now);
  void start_turn(Instant now);
  void end_turn();
  Duration matching_slice(Duration reading, bool is_round_over);
  Duration ordinary_slice(const Round& round, size_t reads, Instant now) const;
  // Returns the time at its end.
  Instant run_slice(CallLine& line, Instant now, Duration length);
  void send_if_due(Instant now);

  net::Loop& loop_;
  // HAProxy gives a matching call 80 ms, and stock HTTP/1.1 pools have connections for about 100 ms of trips.
  CallLine matching_{{.long_wait = 50ms, .wait_in_overload = 25ms, .is_patient = true}};
  CallLine ordinary_{{.long_wait = 50ms, .wait_in_overload = 50ms, .is_patient = false}};
  net::Channels channels_;
  // How long a call that may be held back waits at present, in its socket and here.
  Duration wait_{};
  Instant last_matching_refusal_;
  // In a turn the loop does all that is ready.
  bool is_in_turn_ = false;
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
  bool has_unsent_matching_ = false;
};

}  // namespace kestrel::query
