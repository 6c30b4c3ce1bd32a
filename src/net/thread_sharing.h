#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace kestrel::net {

// Decides which of a server's threads run its loops. A thread that is mostly asleep pays for a wake-up and for cold
// caches in every call, so a thread with room is the *host* of other loops, its *guests*, whose own threads sleep.
//
// Loads are shares of one core. A host takes guests only while calls would hardly queue on it, and lets all of them go
// as soon as they do. So a burst or an overload meets every loop on its own thread. See journal/busy-threads.md.
//
// Threads are named by their loops' numbers. Any of them may call it.
class ThreadSharing {
 public:
  // A thread measures its load over at least this long.
  static constexpr Duration kWindow = 20ms;
  static constexpr double kFillsTo = 0.55;
  static constexpr double kMostLoad = 0.7;
  // A host that has found work waiting for this long is behind, and then takes no guest for a while.
  static constexpr Duration kLongestRush = 3ms;
  // On crowded cores the kernel lets a busy thread wait, where it would run several quiet ones at once. So no thread is
  // a host for this long after one has fallen behind for lack of a core.
  static constexpr Duration kCrowdingLasts = 2s;

  explicit ThreadSharing(size_t threads) : threads_(threads) {}

  // Takes a thread's load at the end of a window. Returns the host that its loop should go to, if any has room.
  std::optional<size_t> review(size_t thread, double load, Instant now);
  void note_rush(size_t thread, bool has_lost_its_core, Instant now);
  // Its loop is no longer a guest.
  void note_return(size_t thread, Instant now);

 private:
  struct Thread {
    double load = 0;
    Instant measured;
    // It takes no guest until then.
    Instant closed_until;
  };

  std::mutex mutex_;
  std::vector<Thread> threads_;
  Instant crowded_until_;
};

}  // namespace kestrel::net
