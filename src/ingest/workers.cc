#include "ingest/workers.h"

#include <tbb/task_arena.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/priority.h"

namespace kestrel::ingest {
namespace {

// TBB alone would leave one of the machine's cores to a caller, and here the caller is a loop that must not work.
struct Crew {
  Crew(int threads, tbb::task_arena::priority priority) : Crew(threads, priority, threads) {}
  Crew(int threads, tbb::task_arena::priority priority, int jobs) : arena(threads, 1, priority), pool(jobs) {}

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
        urgent_(threads, tbb::task_arena::priority::normal, 1) {}

  int threads() const override { return live_.arena.max_concurrency(); }
  void start(Callback<void()> job, Pace pace) override {
    Crew& behind = pace == Pace::kOverdue ? overdue_ : catching_up_;
    Crew& prompt = pace == Pace::kUrgent ? urgent_ : live_;
    Crew& crew = pace == Pace::kLive || pace == Pace::kUrgent ? prompt : pace == Pace::kStarting ? starting_ : behind;
    boost::asio::post(crew.pool, [&crew, pace, job = std::move(job)] {
      if (pace == Pace::kCatchingUp) yield_to_calls();
      crew.arena.execute(job);
    });
  }

 private:
  Crew live_;
  Crew starting_;
  Crew catching_up_;
  // A thread that has yielded may not take its priority back.
  Crew overdue_;
  // A thread in a parallel loop may take up another job of its arena. With one job at a time, none that holds a lock
  // here can come to wait for a second.
  Crew urgent_;
};

}  // namespace

std::unique_ptr<Workers> make_worker_threads(int threads) { return std::make_unique<WorkerThreads>(threads); }

}  // namespace kestrel::ingest
