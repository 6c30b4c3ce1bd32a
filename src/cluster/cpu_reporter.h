#pragma once

#include <ctime>
#include <deque>

#include "base/clock.h"
#include "base/timers.h"
#include "cluster/cluster.pb.h"

namespace kestrel::cluster {

// For Directory::add_reporter: the cores that this process has lately kept busy.
class CpuReporter {
 public:
  // Work comes in a burst with each snapshot, so only whole periods give a steady figure.
  static constexpr Duration kWindow = 3 * timers::kSnapshotPeriod;

  void operator()(pb::Report& report) {
    report.set_cores(static_cast<float>(cores(BootClock::now(), static_cast<double>(std::clock()) / CLOCKS_PER_SEC)));
  }

  // `used` is all the CPU time of the process, in seconds.
  double cores(Instant now, double used) {
    samples_.push_back({now, used});
    while (now - samples_.front().at > kWindow && samples_.size() > 2) samples_.pop_front();
    const Sample& first = samples_.front();
    return now == first.at ? 0 : (used - first.used) / to_seconds(now - first.at);
  }

 private:
  struct Sample {
    Instant at;
    double used = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace kestrel::cluster
