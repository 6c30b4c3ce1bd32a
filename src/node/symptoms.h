#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "cluster/cluster.pb.h"

namespace kestrel::node {

// How much of a period the serving threads were starved. `waited` is the time that they have been ready with no core,
// and `used` is what the whole process has had, each divided by the number of those threads. A node's own work, such as
// staging, makes them wait too, but then the process is not short of time.
Duration starvation(Duration waited, Duration used);

// Counts this node's symptoms, by which the leader tells whether it is sick. It has a thread of its own.
class SymptomCounter {
 public:
  SymptomCounter();

  // Call it on each thread that serves calls.
  void watch_this_thread();
  cluster::pb::Symptoms totals() const;

 private:
  void watch(const std::stop_token& stop);
  // Takes the time that the process has had since the last count.
  void count_starvation(Duration used);

  std::atomic<uint64_t> stalls_{0};
  std::atomic<Duration> starved_{};
  std::mutex mutex_;
  // The kernel's account of each serving thread.
  std::vector<std::filesystem::path> accounts_;
  // The totals at the last count.
  Duration waited_{};
  Duration used_{};
  std::jthread watcher_;
};

}  // namespace kestrel::node
