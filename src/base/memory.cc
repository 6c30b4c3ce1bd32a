#include "base/memory.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/text.h"

namespace kestrel {

uint64_t usable_memory_bytes(const std::filesystem::path& root) {
  auto least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::ifstream groups{root / "proc/self/cgroup"};
  // A line is "0::/system.slice/kestrel.service" in version 2, and "4:memory:/docker/17" in version 1.
  for (std::string id, controllers, path; getline(getline(getline(groups, id, ':'), controllers, ':'), path);) {
    const bool is_v2 = controllers.empty();
    if (!is_v2 && std::ranges::count(split(controllers, ','), "memory") == 0) continue;
    std::filesystem::path group = root / "sys/fs/cgroup" / controllers;
    for (const std::string_view name : split(path, '/')) {
      group /= name;
      uint64_t limit = 0;  // The file says "max" where there is none.
      std::ifstream{group / (is_v2 ? "memory.max" : "memory.limit_in_bytes")} >> limit;
      if (limit != 0) least = std::min(least, limit);
    }
  }
  return least;
}

void return_large_blocks_at_once() {
  constexpr int kLargeBytes = 1 << 20;
  // NOLINTBEGIN(concurrency-mt-unsafe): glibc takes its lock for these.
  mallopt(M_MMAP_THRESHOLD, kLargeBytes);
  mallopt(M_TRIM_THRESHOLD, 4 * kLargeBytes);
  // NOLINTEND(concurrency-mt-unsafe)
}

void release_free_memory() { malloc_trim(0); }

}  // namespace kestrel
