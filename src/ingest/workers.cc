#include "ingest/workers.h"

#include <tbb/task_arena.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace kestrel::ingest {
namespace {

// TBB alone would leave one of the machine's cores to a caller, and here the caller is a loop that must not work.
class WorkerThreads final : public Workers {
 public:
  explicit WorkerThreads(int threads) : arena_(threads), pool_(threads) {}

  int threads() const override { return arena_.max_concurrency(); }
  void start(Callback<void()> job) override {
    boost::asio::post(pool_, [this, job = std::move(job)] { arena_.execute(job); });
  }

 private:
  tbb::task_arena arena_;
  boost::asio::thread_pool pool_;
};

}  // namespace

std::unique_ptr<Workers> make_worker_threads(int threads) { return std::make_unique<WorkerThreads>(threads); }

}  // namespace kestrel::ingest
