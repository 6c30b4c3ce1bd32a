#pragma once

#include <optional>

#include "base/clock.h"
#include "base/error.h"
#include "client/methods.h"

namespace kestrel::query {

using client::Urgency;

// Decides which calls one thread refuses when it has more than it can do.
//
// Calls queue in sockets, where their wait cannot be seen. What can be seen is the length of a turn, in which the loop
// does all that was ready, and a call waits about one turn. A few long turns are a burst, and cost no call. Once they
// go on, each turn stops taking calls after a while, the least urgent first, and that keeps the next turn short.
class Shedder {
 public:
  static constexpr Duration kLongTurn = 8ms;
  // Time in long turns, less the time between them, that makes an overload.
  static constexpr Duration kOverloadAfter = 150ms;
  // How far into a turn each kind of call is still taken in an overload.
  static constexpr Duration kOrdinaryUntil = 10ms;
  static constexpr Duration kMatchingUntil = 50ms;

  bool is_in_turn() const { return turn_start_.has_value(); }
  void start_turn(Instant now);
  // Returns whether the turn had any calls. Their work may go on in the next, which should then be timed too.
  bool end_turn(Instant now);

  // Within a turn. Fails with `deadline_exceeded`, or with `resource_exhausted` and a time to retry.
  Result<> admit(Urgency urgency, Instant deadline, Instant now);

 private:
  Duration pressure_at(Instant now) const;

  std::optional<Instant> turn_start_;
  bool had_calls_ = false;
  Instant last_long_turn_end_;
  // As of that instant.
  Duration pressure_ = 0ms;
};

}  // namespace kestrel::query
