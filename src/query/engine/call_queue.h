#pragma once

#include <deque>

#include "base/error.h"
#include "client/methods.h"
#include "client/shedder.h"
#include "net/exchange.h"
#include "net/overload/channels.h"

namespace kestrel::query {

using client::Urgency;

// Puts matching calls first on a loop that carries every kind of call.
//
// A matching call runs as soon as it has been read. So do trips and routes, until they have had a slice of the loop's
// turn. Further ones queue, and between their slices the loop reads all that has come. So a matching call waits for a
// slice or two, however long the queue is. It belongs to the loop's thread, and must outlive the loop's run.
//
// In an overload it refuses large calls, and the trips and routes that it has no time for. Matching calls are refused
// only if they alone are too many. A call with a packet of its own costs a third as much to refuse as to answer, so
// how the excess is kept away depends on the caller (journal/overload.md):
// - The library slows down by itself. It is refused at once.
// - HTTP/2 connections rest, and are shut. See Channels.
// - As many plain HTTP/1.1 connections as keep the loop busy are answered promptly, so that their pools have no queue
//   in which calls grow stale. The others are benched. Their calls are refused late, since they bring no more
//   meanwhile, but before their callers give up and connect again. Pools that would open ever more connections get
//   none.
// So a connection that brings only matching calls is never held up.
//
// A node that is behind cannot spare a packet for each slice. So answers leave with the next matching call's, or when
// they have been held for a small share of the queue's wait.
class CallQueue {
 public:
  // Gets the present time, or the reason why the call is refused.
  using Work = Callback<void(Result<Instant>)>;

  static constexpr Duration kSlice = 250us;
  // A slice lasts as long as the reading before it did, up to this, so that reading cannot starve the queue.
  static constexpr Duration kLongestSlice = 1ms;
  // Reading and refusing would otherwise take all the time. Calls that gather meanwhile share reads and writes.
  static constexpr int kSliceToReadingWhenBehind = 3;
  static constexpr Duration kLongestSliceWhenBehind = 15ms;
  static constexpr int kHoldsInAWait = 6;
  static constexpr Duration kLongestHold = 3ms;
  // What a stall of 300 ms leaves at 70% load. With its time in the network, a call that waits longer is too late.
  static constexpr Duration kLongestWait = 220ms;
  // With so many plain calls waiting no new connection is wanted, and with the most the oldest is refused.
  static constexpr size_t kEnoughPlainCalls = 1'024;
  static constexpr size_t kMostPlainCalls = 4'096;
  // While refusals are this few they leave early, and free their connections for their pools' matching calls.
  static constexpr int kAnswersForAnEarlyRefusal = 8;
  static constexpr Duration kEarlyRefusalAfter = 25ms;

  explicit CallQueue(net::Loop& loop) : loop_(loop) {}

  // Calls `work` once, now or later, and the caller must last until then. It is for a bulk call's work to move to
  // another thread.
  template <typename F>
  void add(net::Session& caller, Urgency urgency, Instant deadline, F work) {
    const Result<Instant> now = admit(caller, urgency, deadline);
    if (!now || urgency != Urgency::kOrdinary || (is_empty() && *now - turn_start_ < kSlice)) return work(now);
    line_for(caller, *now).push_back({*now, deadline, &caller.restraints, std::move(work)});
  }

 private:
  struct Waiting {
    Instant since;
    Instant deadline;
    net::Restraints* caller;
    Work work;
  };
  // The oldest is first.
  using Line = std::deque<Waiting>;

  // See Loop::end_round.
  struct Round {
    Duration reading{};
    size_t calls = 0;
  };

  Result<Instant> admit(net::Session& caller, Urgency urgency, Instant deadline);
  // Returns whether there is room for the call.
  bool note_arrival(net::Session& caller, Urgency urgency, Instant deadline, Instant now);
  const net::Response* turn_away(net::Session& channel, const net::Request& request);
  Line& line_for(net::Session& caller, Instant now);
  void hold_back(net::Session& caller, bool is_refused, Instant deadline, Instant now);
  void review_channels();
  void note_wait(Duration wait, Instant now);
  bool has_room_for(const net::Session& caller, Urgency urgency, Instant now) const;
  bool is_empty() const { return sharing_.empty() && !has_plain_calls(); }
  bool has_plain_calls() const { return !plain_.empty() || !prompt_.empty(); }
  bool has_room_to_share(const net::Session& caller) const;
  static Duration wait_in(const Line& line, Instant now) { return line.empty() ? 0s : now - line.front().since; }
  Duration oldest_wait(Instant now) const { return std::max(wait_in(sharing_, now), wait_in(plain_, now)); }
  bool is_plain_refusal_due(Instant now) const;
  Waiting take_next(Instant now);
  void end_one_call(Instant now);
  void start_turn(Instant now);
  void end_turn();
  Duration slice_length(Instant now);
  void run_slice(Instant now, Duration length);
  void send_if_due(Instant now);

  net::Loop& loop_;
  client::Shedder shedder_;
  // Trips and routes from connections that carry many calls at a time, and from the others.
  Line sharing_;
  Line plain_;
  // In an overload, the plain calls of connections that are not benched.
  Line prompt_;
  Instant prompt_since_;
  int64_t lasting_prompt_calls_ = 0;
  bool took_plain_last_ = false;
  int64_t answers_since_refusal_ = 0;
  net::Channels channels_;
  // How long a call waits at present, in its socket and here.
  Duration wait_{};
  // In a turn the loop does all that is ready.
  bool is_in_turn_ = false;
  Instant turn_start_;
  Instant turn_end_;
  Duration last_turn_{};
  Round round_;
  size_t matching_in_turn_ = 0;
  Instant slice_end_;
  Instant last_sent_;
  bool has_unsent_matching_ = false;
};

}  // namespace kestrel::query
