#pragma once

#include <future>
#include <list>
#include <optional>
#include <span>

#include "net/napper.h"
#include "net/thread_sharing.h"

namespace kestrel::net {

class AsioLoop;

// What a loop's own thread does. It runs that loop and those of its guests, or it sleeps while its loop is a guest.
// See ThreadSharing. At any time one thread runs a loop, and that changes only between two callbacks.
class Runner {
 public:
  explicit Runner(AsioLoop& own) : own_(own) {}
  Runner(const Runner&) = delete;
  ~Runner();

  // Returns once its own loop has been interrupted, and no other thread runs it.
  void run();
  // From a callback of its own loop, which is one of `loops`. Both arguments must outlive the runs of all of those.
  void share_with(std::span<AsioLoop* const> loops, ThreadSharing& sharing);
  // That of the thread which runs its loop at present.
  Napper& napper() { return *napper_in_use_; }

 private:
  struct Seat {
    AsioLoop* loop;
    // Destroying it gives a guest back to its own thread.
    std::promise<void> stay;
    // Callbacks that are queued do not show on a descriptor, so this holds until the loop has run out of them.
    bool has_work = true;
  };

  void run_alone();
  void run_with_guests();
  void await_work();
  void give_turn(Seat& seat, Instant& now);
  // Returns whether it has slept.
  bool nap(Instant turn_start);
  void review(Instant now);
  void start_window(Instant now);
  void stay_with(AsioLoop& host);
  void take_in(Seat guest);
  bool add_seat(Seat seat);
  void remove_seat(std::list<Seat>::iterator seat);
  void let_all_go();

  AsioLoop& own_;
  Napper own_napper_;
  Napper* napper_in_use_ = &own_napper_;
  // Set during a turn that will end in a nap.
  std::optional<Instant> turn_start_;

  // Null unless it shares.
  ThreadSharing* sharing_ = nullptr;
  std::span<AsioLoop* const> loops_;
  size_t number_ = 0;
  Instant window_start_;
  Duration used_before_window_{};
  int64_t preemptions_before_window_ = 0;
  bool is_away_ = false;

  // Empty unless it has guests. Its own loop then has the first.
  std::list<Seat> seats_;
  // An epoll set of the seated loops' own sets.
  int poller_ = -1;
  Instant last_idle_;
};

}  // namespace kestrel::net
