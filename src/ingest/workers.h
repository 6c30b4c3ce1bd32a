#pragma once

#include <memory>
#include <type_traits>

#include "base/callback.h"
#include "base/error.h"
#include "net/loop.h"
#include "net/task.h"

namespace kestrel::ingest {

// Where work runs that is too long for a loop. A simulation makes its own.
class Workers {
 public:
  // Catching up takes all the threads that it can get for seconds, and must not make a punctual region late. A new
  // owner's first seconds have threads of their own too, but do not yield: other programs on the machine would starve
  // them. For the same reason a region that is overdue yields no longer. An urgent job waits behind no matching,
  // but only one runs at a time. A follower's work yields to all of those, however late it is.
  enum class Pace { kLive, kStarting, kCatchingUp, kOverdue, kUrgent, kFollowing };

  // For a region that is catching up, and was last complete this long ago.
  static constexpr Pace pace_at(Duration lag) { return lag < 15s ? Pace::kCatchingUp : Pace::kOverdue; }

  virtual ~Workers() = default;
  virtual int threads() const = 0;
  // For how long the calling thread has had a core.
  virtual Duration thread_time() const { return {}; }
  // Jobs of one pace start in the order given. May be called from any thread.
  virtual void start(Callback<void()> job, Pace pace) = 0;

  // Gives what `job` returns to a coroutine on `loop`. The job may outlive the coroutine, so it must own what it uses.
  // It must change nothing else, and returns a Result, which is an error if it throws.
  template <typename Job>
  net::Future<std::invoke_result_t<Job&>> run(net::Loop& loop, Job job, Pace pace = Pace::kLive) {
    net::Future<std::invoke_result_t<Job&>> future;
    run(loop, std::move(job), pace, future, [future](Error why) { future.set(tl::unexpected{std::move(why)}); });
    return future;
  }

  // Runs any job. If it throws, `if_thrown` is called on the loop, and `future` is not set.
  template <typename Job>
  void run(net::Loop& loop, Job job, Pace pace, net::Future<std::invoke_result_t<Job&>> future,
           Callback<void(Error)> if_thrown) {
    auto run_and_tell = [this, &loop, future, job = std::move(job), if_thrown = std::move(if_thrown)]() mutable {
      try {
        before_job();
        loop.post([result = job(), future = std::move(future)]() mutable { future.set(std::move(result)); });
      } catch (const std::exception& problem) {
        Error why{Code::kUnavailable, fmt::format("a worker has failed: {}", problem.what())};
        loop.post([if_thrown = std::move(if_thrown), why = std::move(why)]() mutable { if_thrown(std::move(why)); });
      }
    };
    start(std::move(run_and_tell), pace);
  }

 private:
  // A simulation may throw here.
  virtual void before_job() {}
};

// Each pace has this many threads, which its jobs' own parallel loops share. Destroying it waits for running jobs, and
// drops the rest.
std::unique_ptr<Workers> make_worker_threads(int threads);

}  // namespace kestrel::ingest
