#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>

#include "base/clock.h"

namespace kestrel::web {

// Runs jobs in turn on CPU time that the node's work leaves over. The thread starts with the first job.
class SpareThread {
 public:
  // A long job should end soon after a stop. Jobs must not throw.
  using Job = std::function<void(const std::stop_token&)>;

  // `rest` runs on the thread whenever it has had no job for `rest_after`.
  SpareThread(size_t most_waiting, Duration rest_after, std::function<void()> rest);

  // Never blocks. False if too many jobs wait. Those still waiting at the end are dropped.
  bool try_add(Job job);

 private:
  void run(const std::stop_token& stop);
  // Empty after a stop, or after `rest_after` with no job.
  Job take(const std::stop_token& stop);

  const size_t most_waiting_;
  const Duration rest_after_;
  const std::function<void()> rest_;
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Job> waiting_;
  std::jthread thread_;
};

}  // namespace kestrel::web
