#pragma once

#include <memory>
#include <type_traits>

#include "base/callback.h"
#include "net/loop.h"
#include "net/task.h"

namespace kestrel::ingest {

// Where work runs that is too long for a loop. A simulation makes its own.
class Workers {
 public:
  // Catching up takes all the threads that it can get for seconds, and must not make a punctual region late. A new
  // owner's first seconds have threads of their own too, but do not yield: other programs on the machine would starve
  // them. For the same reason a region that is overdue yields no longer. An urgent job waits behind no matching,
  // but only one runs at a time.
  enum class Pace { kLive, kStarting, kCatchingUp, kOverdue, kUrgent };

  // For a region that is catching up, and was last complete this long ago.
  static constexpr Pace pace_at(Duration lag) { return lag < 15s ? Pace::kCatchingUp : Pace::kOverdue; }

  virtual ~Workers() = default;
  virtual int threads() const = 0;
  // Jobs of one pace start in the order given. May be called from any thread.
  virtual void start(Callback<void()> job, Pace pace) = 0;

  // Gives what `job` returns to a coroutine on `loop`. The job may outlive the coroutine, so it must own what it uses.
  template <typename Job>
  net::Future<std::invoke_result_t<Job&>> run(net::Loop& loop, Job job, Pace pace = Pace::kLive) {
    net::Future<std::invoke_result_t<Job&>> future;
    auto run_and_tell = [&loop, future, job = std::move(job)]() mutable {
      loop.post([future = std::move(future), result = job()]() mutable { future.set(std::move(result)); });
    };
    start(std::move(run_and_tell), pace);
    return future;
  }
};

// Each pace has this many threads, which its jobs' own parallel loops share. Destroying it waits for running jobs, and
// drops the rest.
std::unique_ptr<Workers> make_worker_threads(int threads);

}  // namespace kestrel::ingest
