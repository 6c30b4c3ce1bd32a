#pragma once

#include <optional>
#include <utility>

#include "base/clock.h"

namespace kestrel::net {

// A turn of a loop reads only so many connections, so it may take several to read each that has something. That is a
// round. Sockets are read in the order in which they became ready, so in a long round thousands with one call each
// hold up all others. Those then wait, and are read in turn.
class Rounds {
 public:
  // A poll gives 128 events, and a few are not reads.
  static constexpr size_t kReadsOfAFullTurn = 120;
  // Fewer, so that the sockets that are ready dwindle.
  static constexpr size_t kWaitersInATurn = 64;
  // One whose reads are longer counts as several.
  static constexpr size_t kBytesOfAWaiter = 1024;
  // A TLS handshake takes as long as dozens of calls.
  static constexpr size_t kHandshakesInATurn = 4;
  // A matching call can wait out one such round and the next.
  static constexpr Duration kLong = 100ms;

  void count_read(Instant previous_read) {
    ++reads_;
    if (previous_read <= start_) ++first_reads_;
  }

  // If this turn has ended a round, returns its number of reads.
  std::optional<size_t> end_turn(Instant now, bool are_waiters_left) {
    const bool goes_on = std::exchange(first_reads_, 0) >= kReadsOfAFullTurn || are_waiters_left;
    is_long_ = goes_on && now - start_ > kLong;
    if (goes_on) return std::nullopt;
    start_ = now;
    return std::exchange(reads_, 0);
  }

  bool is_long() const { return is_long_; }

 private:
  Instant start_;
  size_t reads_ = 0;
  // In this turn, of connections that the round had not read.
  size_t first_reads_ = 0;
  bool is_long_ = false;
};

}  // namespace kestrel::net
