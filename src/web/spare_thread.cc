#include "web/spare_thread.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace kestrel::web {

SpareThread::SpareThread(size_t most_waiting, Duration rest_after, std::function<void()> rest)
    : most_waiting_(most_waiting), rest_after_(rest_after), rest_(std::move(rest)) {}

bool SpareThread::try_add(Job job) {
  {
    const std::lock_guard lock{mutex_};
    if (waiting_.size() >= most_waiting_) return false;
    waiting_.push_back(std::move(job));
    if (!thread_.joinable()) thread_ = std::jthread{std::bind_front(&SpareThread::run, this)};
  }
  added_.notify_one();
  return true;
}

void SpareThread::run(const std::stop_token& stop) {
  // On a busy core this gets about 1.5% of the time. Threads that it starts inherit it.
  constexpr int kLowestPriority = 19;
  setpriority(PRIO_PROCESS, gettid(), kLowestPriority);
  pthread_setname_np(pthread_self(), "web");
  while (!stop.stop_requested()) {
    const Job job = take(stop);
    job ? job(stop) : rest_();
  }
}

SpareThread::Job SpareThread::take(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  if (!added_.wait_for(lock, stop, rest_after_, [this] { return !waiting_.empty(); })) return {};
  Job job = std::move(waiting_.front());
  waiting_.pop_front();
  return job;
}

}  // namespace kestrel::web
