#include "base/cgroup.h"

#include <algorithm>
#include <fstream>

#include "base/text.h"

namespace kestrel {

std::vector<std::filesystem::path> cgroup_folders(std::string_view controller, const std::filesystem::path& root) {
  std::vector<std::filesystem::path> folders;
  std::ifstream groups{root / "proc/self/cgroup"};
  // A line is "0::/system.slice/kestrel.service" in version 2, and "4:memory:/docker/17" in version 1.
  for (std::string id, controllers, path; getline(getline(getline(groups, id, ':'), controllers, ':'), path);) {
    if (!controllers.empty() && std::ranges::count(split(controllers, ','), controller) == 0) continue;
    std::filesystem::path group = root / "sys/fs/cgroup" / controllers;
    for (const std::string_view name : split(path, '/')) folders.push_back(group /= name);
  }
  return folders;
}

int usable_cores(int cores, const std::filesystem::path& root) {
  for (const std::filesystem::path& group : cgroup_folders("cpu", root)) {
    int64_t quota = 0;  // The file says "max" or -1 where there is none.
    int64_t period = 0;
    std::ifstream{group / "cpu.max"} >> quota >> period;
    std::ifstream{group / "cpu.cfs_quota_us"} >> quota;
    std::ifstream{group / "cpu.cfs_period_us"} >> period;
    if (quota > 0 && period > 0) cores = std::min<int64_t>(cores, (quota + period - 1) / period);
  }
  return cores;
}

}  // namespace kestrel
