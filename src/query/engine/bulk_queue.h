#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "query/engine/context.h"
#include "query/engine/fair_time.h"

namespace kestrel::query {

// One line of large calls for several threads, so that none waits while a thread is free. A thread turns its loop
// between two calls. Safe to share between threads. It must outlive the loops' runs.
//
// Callers take turns by their shares (FairTime). Among one caller's, a call gives way to those that come within a time
// of its own, so cheap calls pass dear ones and yet every call's turn comes. That goes by when a call came to its first
// node (Context::came), so all nodes work on a round's batches and their shares in about the same order. A call whose
// time is up or whose caller has gone is not run. While that keeps happening the newest goes first, since each call
// would otherwise start just before it is given up.
//
// Once the line has been full it is *overloaded*, and the newest goes first too, so a round that has gone stale is what
// makes room for the next. Either way some calls will never run. Those that give way to none, as batches of matching
// calls, then pass all others.
class BulkQueue {
 public:
  // Gets the index of the loop that it runs on, or the reason why it is refused.
  using Work = Callback<void(Result<size_t>)>;

  // Does a little more of a call's work, and returns whether any is left.
  using Step = Callback<bool()>;

  // These limits count the waiting calls for each thread. A line that moves quickly may be the longer one, as dispatch
  // sends a tick's calls all at once.
  static constexpr size_t kMostInSlowLine = 64;
  static constexpr size_t kMostInQuickLine = 512;
  static constexpr Duration kSlowAfter = 500ms;

  // All threads must be added before the first call comes.
  void add_thread(net::Loop& loop);
  // Calls `work` once. If the line is full, the last call of the caller with the most in it for its share is refused,
  // which need not be this one.
  void add(const Context& context, Duration gives_way_for, Work work);
  // Only from within the work that runs on that thread. The thread then takes one step in each turn of its loop, so the
  // messages of calls that it has begun earlier do not wait for this one to end. Meanwhile it begins only calls of the
  // same caller that would have gone first, such as an older batch's share, and those are not interrupted in turn.
  void go_on_in_steps(size_t thread, Step step) { threads_[thread].begun.back().step = std::move(step); }

 private:
  struct Waiting {
    Context context;
    Instant since;
    Duration gives_way_for;
    Work work;
    FairTime::Account* account;
  };

  struct Begun {
    Waiting call;
    Step step;
  };

  // Only the thread itself uses what it has begun. It works on the last.
  struct Thread {
    net::Loop* loop;
    std::vector<Begun> begun;
    // The value of `added_` when it last searched the line in vain.
    uint64_t searched_at = 0;
  };

  bool is_behind(Instant now) const { return now < overloaded_until_ || now < losing_until_; }
  bool goes_before(const Waiting& one, const Waiting& other, Instant now) const;
  Waiting take(std::vector<Waiting>::iterator call);
  Waiting take_last_of_greediest(Instant now);
  std::vector<Waiting> take_unwanted(Instant now);
  std::optional<Waiting> take_next(Thread& thread, Instant now);
  void run_next(size_t thread);

  std::deque<Thread> threads_;
  std::mutex mutex_;
  // The waiting calls are kept in no particular order.
  std::vector<Waiting> line_;
  uint64_t added_ = 0;
  FairTime fair_time_;
  std::map<const net::Caller*, FairTime::Account> accounts_;
  Instant last_loss_ = Instant::min();
  Instant losing_until_ = Instant::min();
  Instant overloaded_until_ = Instant::min();
  // The last has the warmest cache.
  std::vector<size_t> idle_;
};

}  // namespace kestrel::query
