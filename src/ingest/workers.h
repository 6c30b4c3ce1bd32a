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
  virtual ~Workers() = default;
  virtual int threads() const = 0;
  // Jobs start in the order given. May be called from any thread.
  virtual void start(Callback<void()> job) = 0;

  // Gives what `job` returns to a coroutine on `loop`. The job may outlive the coroutine, so it must own what it uses.
  template <typename Job>
  net::Future<std::invoke_result_t<Job&>> run(net::Loop& loop, Job job) {
    net::Future<std::invoke_result_t<Job&>> future;
    start([&loop, future, job = std::move(job)]() mutable {
      loop.post([future = std::move(future), result = job()]() mutable { future.set(std::move(result)); });
    });
    return future;
  }
};

// A job's own parallel loops share the same number of threads. Destroying it waits for running jobs, and drops the
// rest.
std::unique_ptr<Workers> make_worker_threads(int threads);

}  // namespace kestrel::ingest
