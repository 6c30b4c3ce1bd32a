#include "node/idle_cores.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "cluster/cpu_reporter.h"

namespace kestrel::node {

uint64_t idle_ticks(std::istream& stat, const cpu_set_t& cores) {
  uint64_t ticks = 0;
  std::string line;
  std::getline(stat, line);  // The first line has the sums.
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    uint64_t core = 0, user = 0, nice = 0, system = 0, idle = 0, waiting_for_disk = 0;
    std::istringstream{line.substr(3)} >> core >> user >> nice >> system >> idle >> waiting_for_disk;
    if (CPU_ISSET(core, &cores)) ticks += idle + waiting_for_disk;
  }
  return ticks;
}

void IdleCoresReporter::operator()(cluster::pb::Report& report) {
  if (const Instant now = BootClock::now(); !counted_ || now - *counted_ >= cluster::CpuReporter::kWindow) {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof(cores), &cores);
    std::ifstream stat{"/proc/stat"};
    const uint64_t before = std::exchange(ticks_, idle_ticks(stat, cores));
    const double idle_s =
        static_cast<double>(ticks_ - std::min(before, ticks_)) / static_cast<double>(sysconf(_SC_CLK_TCK));
    if (counted_ && ticks_ > 0) idle_cores_ = static_cast<float>(idle_s / to_seconds(now - *counted_));
    counted_ = now;
  }
  if (idle_cores_) report.set_idle_cores(*idle_cores_);
}

}  // namespace kestrel::node
