#pragma once

#include <deque>

#include "base/error.h"
#include "client/methods.h"
#include "client/shedder.h"
#include "net/loop.h"

namespace kestrel::query {

using client::Urgency;

// Puts matching calls first on a loop that carries every kind of call.
//
// A matching call runs as soon as it has been read. So do trips and routes, until they have had a slice of the loop's
// turn. Further ones queue, and between their slices the loop reads all that has come. So a matching call waits for a
// slice or two, however long the queue is. It belongs to the loop's thread, and must outlive the loop's run.
//
// In an overload it refuses large calls, and the trips and routes for which the queue has no room. Matching calls are
// refused only if they alone are too many.
//
// Plain HTTP/1.1 calls cost nearly as much to refuse as to answer, and by then have spent most of their time in their
// caller's pool. So in an overload of those the newest go first. The others are soon refused, since each holds a
// connection that its caller's matching calls are waiting for.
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

  explicit CallQueue(net::Loop& loop) : loop_(loop) {}

  // Calls `work` once, now or later. It is for a bulk call's work to move to another thread.
  template <typename F>
  void add(Urgency urgency, Instant deadline, F work) {
    const Result<Instant> now = admit(urgency, deadline);
    if (!now || urgency != Urgency::kOrdinary || (waiting_.empty() && *now - turn_start_ < kSlice)) return work(now);
    waiting_.push_back({*now, deadline, std::move(work)});
  }

 private:
  struct Waiting {
    Instant since;
    Instant deadline;
    Work work;
  };

  // See Loop::end_round.
  struct Round {
    Duration reading{};
    size_t calls = 0;
  };

  Result<Instant> admit(Urgency urgency, Instant deadline);
  bool has_room_for(Urgency urgency, Instant now) const;
  Result<Instant> take_from_queue(const Waiting& call, Instant now);
  Duration oldest_wait(Instant now) const { return waiting_.empty() ? 0s : now - waiting_.front().since; }
  bool takes_newest() const { return shedder_.is_overloaded() && plain_share_ > 0.5; }
  Duration longest_wait() const { return takes_newest() ? shedder_.long_wait() / 2 : kLongestWait; }
  void start_turn(Instant now);
  void end_turn();
  Duration slice_length(Instant now);
  void run_slice(Instant now, Duration length);
  void send_if_due(Instant now);

  net::Loop& loop_;
  client::Shedder shedder_;
  std::deque<Waiting> waiting_;
  // In a turn the loop does all that is ready.
  bool is_in_turn_ = false;
  Instant turn_start_;
  Instant turn_end_;
  Duration last_turn_{};
  Round round_;
  // Of the last few rounds, those in which no two calls shared a read.
  double plain_share_ = 0;
  size_t matching_in_turn_ = 0;
  Instant slice_end_;
  Instant last_sent_;
  bool has_unsent_matching_ = false;
};

}  // namespace kestrel::query
