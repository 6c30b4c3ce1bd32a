#include "ingest/workers.h"

#include <tbb/task_arena.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <ctime>

#include "base/priority.h"
#include "traffic/threads.h"

namespace kestrel::ingest {
namespace {

// TBB alone would leave one of the machine's cores to a caller, and here the caller is a loop that must not work.
struct Crew {
  Crew(int threads, tbb::task_arena::priority priority) : Crew(threads, priority, threads) {}
  Crew(int threads, tbb::task_arena::priority priority, int jobs, int own_slots = 1)
      : arena(threads, own_slots, priority), pool(jobs) {}

  tbb::task_arena arena;
  boost::asio::thread_pool pool;
};

class WorkerThreads final : public Workers {
 public:
  explicit WorkerThreads(int threads)
      : live_(threads, tbb::task_arena::priority::normal),
        starting_(threads, tbb::task_arena::priority::low),
        catching_up_(threads, tbb::task_arena::priority::low),
        overdue_(threads, tbb::task_arena::priority::low),
        urgent_(threads, tbb::task_arena::priority::normal, 1),
        following_(threads, tbb::task_arena::priority::low, threads, threads) {}

  int threads() const override { return live_.arena.max_concurrency(); }
  Duration thread_time() const override {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
  }
  void start(Callback<void()> job, Pace pace) override {
    Crew& crew = crew_for(pace);
    boost::asio::post(crew.pool, [&crew, pace, job = std::move(job)] {
      if (pace == Pace::kCatchingUp) yield_to_calls();
      if (pace == Pace::kFollowing) {
        yield_to_all();
        traffic::Threads::keep_callers_priority();
      }
      crew.arena.execute(job);
    });
  }

 private:
  Crew& crew_for(Pace pace) {
    return *std::array{&live_, &starting_, &catching_up_, &overdue_, &urgent_, &following_}[static_cast<size_t>(pace)];
  }

  Crew live_;
  Crew starting_;
  Crew catching_up_;
  // A thread that has yielded may not take its priority back.
  Crew overdue_;
  // A thread in a parallel loop may take up another job of its arena. With one job at a time, none that holds a lock
  // here can come to wait for a second.
  Crew urgent_;
  // Its arena has no place for TBB's threads, which yield to nobody.
  Crew following_;
};

}  // namespace

std::unique_ptr<Workers> make_worker_threads(int threads) { return std::make_unique<WorkerThreads>(threads); }

}  // namespace kestrel::ingest
