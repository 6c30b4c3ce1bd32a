#include "base/memory.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/cgroup.h"

namespace kestrel {

uint64_t usable_memory_bytes(const std::filesystem::path& root) {
  auto least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const std::filesystem::path& group : cgroup_folders("memory", root)) {
    uint64_t limit = 0;  // The file says "max" where there is none.
    std::ifstream{group / "memory.max"} >> limit;
    std::ifstream{group / "memory.limit_in_bytes"} >> limit;
    if (limit != 0) least = std::min(least, limit);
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
