#pragma once

#include <sched.h>

#include <istream>
#include <optional>

#include "base/clock.h"
#include "cluster/cluster.pb.h"

namespace kestrel::node {

// For how many of the kernel's ticks these cores have been idle in all. `stat` has the text of /proc/stat.
uint64_t idle_ticks(std::istream& stat, const cpu_set_t& cores);

// For Directory::add_reporter: how many of the cores that this process may use have lately been idle.
class IdleCoresReporter {
 public:
  void operator()(cluster::pb::Report& report);

 private:
  std::optional<Instant> counted_;
  uint64_t ticks_ = 0;
  std::optional<float> idle_cores_;
};

}  // namespace kestrel::node
