#pragma once

#include <ctime>

#include "base/clock.h"
#include "cluster/cluster.pb.h"

namespace kestrel::cluster {

// For Directory::add_reporter: the cores that this process kept busy over about the last second.
class CpuReporter {
 public:
  void operator()(pb::Report& report) {
    const Instant now = BootClock::now();
    if (now - since_ >= 1s) {
      const std::clock_t used = std::clock();
      cores_ = static_cast<double>(used - used_) / CLOCKS_PER_SEC / to_seconds(now - since_);
      used_ = used;
      since_ = now;
    }
    report.set_cores(static_cast<float>(cores_));
  }

 private:
  Instant since_ = BootClock::now();
  std::clock_t used_ = std::clock();
  double cores_ = 0;
};

}  // namespace kestrel::cluster
