#pragma once

#include <atomic>
#include <thread>

#include "cluster/cluster.pb.h"

namespace kestrel::node {

// Counts this node's symptoms, by which the leader tells whether it is sick. It has a thread of its own.
class SymptomCounter {
 public:
  SymptomCounter();

  cluster::pb::Symptoms totals() const;

 private:
  std::atomic<uint64_t> stalls_{0};
  std::jthread watcher_;
};

}  // namespace kestrel::node
