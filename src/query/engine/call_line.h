#pragma once

#include <deque>

#include "query/engine/context.h"

namespace kestrel::query {

// One caller's calls of one urgency that wait on one loop. It decides which is answered next and which are refused, and
// does no I/O. Its invariant is that the node's time goes to calls whose answers will still be of use.
//
// - It is *calm* while every call can be served in turn. A burst or a stall then costs no call that can wait.
// - It is *losing* once callers keep giving up, or the measured cost of the waiting calls exceeds a newcomer's
//   patience. Served in turn, each call would be answered just too late, so the newest goes first.
// - It is *overloaded* once it has been behind for longer than a stall would explain. It is then kept short.
//
// A call with a packet of its own costs up to a third as much to refuse as to answer, so in an overload the excess
// must stay with the callers. Connections that carry many calls are refused at once, and their callers slow down or
// are shut out (net::Channels). As many plain HTTP/1.1 connections as keep the loop busy are answered promptly, so
// that their pools have no queue in which calls grow stale. The others are *benched*. Their calls are refused late,
// since they bring no more meanwhile, but before their callers give up and connect again. See journal/overload.md.
//
// Calls that another node has *passed on* have had work done on them, and their refusal holds no caller back. So they
// go before the others and have room of their own, and a cluster sheds its excess where calls come in.
class CallLine {
 public:
  // Gets the present time, or the reason why the call is refused.
  using Work = Callback<void(Result<Instant>)>;

  // A line with a shorter wait has caught up.
  static constexpr Duration kShortWait = 8ms;
  // What a stall of 300 ms leaves at 70% load. With its time in the network, a call that waits longer is too late.
  static constexpr Duration kLongestWait = 220ms;
  // With so many plain calls waiting no new connection is wanted, and with the most the oldest is refused.
  static constexpr size_t kEnoughPlainCalls = 1'024;
  static constexpr size_t kMostPlainCalls = 4'096;

  struct Rules {
    // A line whose calls go on waiting for longer than this is behind.
    Duration long_wait;
    // How long the calls that are not benched wait in an overload.
    Duration wait_in_overload;
    // Whether a calm line keeps calls for longer than kLongestWait, for as long as their callers wait.
    bool is_patient;
  };

  explicit CallLine(const Rules& rules) : rules_(rules) {}

  static tl::unexpected<Error> expired();
  static tl::unexpected<Error> overloaded();

  bool is_empty() const { return passed_.empty() && sharing_.empty() && !has_plain_calls(); }
  bool has_plain_calls() const { return !plain_.empty() || !prompt_.empty(); }
  // Whether it has enough plain calls to refuse. Calls that may wait less come round sooner.
  bool is_crowded() const;
  bool has_hurried_callers() const { return plain_patience_ < kLongestWait; }
  bool is_calm() const { return !is_losing_ && !is_overloaded_; }
  bool is_overloaded() const { return is_overloaded_; }
  bool is_behind(Instant now) const { return is_overloaded_ || oldest_wait(now) > rules_.long_wait; }
  // These two are for the calls of connections that carry many at a time.
  Duration sharing_wait(Instant now) const { return wait_in(sharing_, now); }
  bool has_room_to_share() const { return has_room_for(turns_until_empty(sharing_)); }
  bool has_room_for_passed() const { return has_room_for(passed_.size()); }

  void push(const Context& context, Work work, Instant now);
  // Call it in each turn, with the wait that calls have had where the line cannot see them. While it `holds`, an
  // overload does not end.
  void review(Duration unseen_wait, bool holds, Instant now);
  bool is_refusal_due(Instant now) const;
  // Each of these ends one call. The first does so only if one has waited too long, and returns whether it did.
  bool refuse_one_if_due(Instant now);
  // Returns whether the call was worked on. The line must not be empty.
  bool run_next(Instant now);
  // Takes the time that such work took.
  void note_cost(Duration cost, Instant now);

 private:
  struct Waiting {
    // When it joined a calm line, and otherwise when it arrived.
    Instant since;
    Instant arrived;
    Instant deadline;
    net::Session* session;
    uint64_t call;
    client::WithdrawnCalls::Watch withdrawal;
    Work work;
  };
  // The oldest is first.
  using Calls = std::deque<Waiting>;

  static Duration wait_in(const Calls& calls, Instant now) { return calls.empty() ? 0s : now - calls.front().since; }
  Duration oldest_wait(Instant now) const {
    return std::max({wait_in(passed_, now), wait_in(sharing_, now), wait_in(plain_, now)});
  }
  Duration cost_of(size_t calls) const { return usual_cost_ * static_cast<int64_t>(calls); }
  Duration backlog() const { return cost_of(passed_.size() + sharing_.size() + plain_.size() + prompt_.size()); }
  bool is_short(size_t turns, size_t most) const;
  bool limits_waits() const { return !rules_.is_patient || !is_calm(); }
  // For calls that were not passed on, with the turns that those take meanwhile.
  size_t turns_until_empty(const Calls& calls) const {
    return static_cast<size_t>(static_cast<double>(calls.size()) * turns_for_own_call_);
  }
  bool has_room_for(size_t turns) const;
  void learn_patience(const Waiting& refused, Instant now);
  Calls& place_for(net::Session& caller, Instant now);
  bool is_plain_refusal_due(Instant now) const;
  Duration longest_wait() const;
  Waiting take_next(Instant now);
  Result<> check_is_wanted(const Waiting& call, Instant now) const;
  void note_loss(Instant now);

  const Rules rules_;
  Calls passed_;
  int passed_in_a_row_ = 0;
  // From connections that carry many calls at a time, and from the others.
  Calls sharing_;
  Calls plain_;
  // In an overload, the plain calls of connections that are not benched.
  Calls prompt_;
  Instant prompt_since_;
  int64_t lasting_prompt_calls_ = 0;
  // How long a benched call may wait. Few plain callers name their deadline, so it is learned from those that leave.
  Duration plain_patience_ = kLongestWait;
  bool took_plain_last_ = false;
  // The work on answers that no early refusal has used up yet.
  Duration work_since_refusal_{};
  Instant last_pushed_;

  // This is what one call has cost lately.
  Duration usual_cost_{};
  // How many calls it gets through, which also depends on what else the loop has to do.
  double served_per_second_ = 0;
  double turns_for_own_call_ = 1;
  size_t served_ = 0;
  size_t passed_served_ = 0;
  Instant counted_since_;

  // The present spell of calls that were given up while they waited.
  Instant first_loss_;
  Instant last_loss_;
  Instant behind_since_ = Instant::max();
  bool is_losing_ = false;
  bool is_overloaded_ = false;
};

}  // namespace kestrel::query
