#include "base/memory.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <optional>
#include <string>

#include "base/cgroup.h"

namespace kestrel {
namespace {

// Gives the lowest of its limits, or nothing where there is none. Above memory.high the kernel nearly halts a process.
std::optional<uint64_t> limit_of(const std::filesystem::path& group) {
  std::optional<uint64_t> lowest;
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    // The file says "max" where there is no limit.
    if (uint64_t limit = 0; std::ifstream{group / name} >> limit) lowest = std::min(limit, lowest.value_or(limit));
  }
  return lowest;
}

// Each line of the file must start with a name and a number.
std::optional<uint64_t> number_in(const std::filesystem::path& path, std::string_view name) {
  std::ifstream file{path};
  for (std::string word; file >> word; file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (uint64_t number = 0; word == name && file >> number) return number;
  }
  return std::nullopt;
}

}  // namespace

uint64_t usable_memory_bytes(const std::filesystem::path& root) {
  auto least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const std::filesystem::path& group : cgroup_folders("memory", root))
    least = std::min(least, limit_of(group).value_or(least));
  return least;
}

uint64_t allocated_bytes(const std::filesystem::path& root) {
  return number_in(root / "proc/self/status", "RssAnon:").value_or(0) << 10;
}

MemoryUse memory_use(const std::filesystem::path& root) {
  MemoryUse use{.allocated = allocated_bytes(root), .limit = usable_memory_bytes(root)};
  use.available = number_in(root / "proc/meminfo", "MemAvailable:").value_or(use.limit >> 10) << 10;
  for (const std::filesystem::path& group : cgroup_folders("memory", root)) {
    const std::optional<uint64_t> limit = limit_of(group);
    if (!limit) continue;
    const std::filesystem::path stat = group / "memory.stat";
    const uint64_t all = std::max(number_in(stat, "anon"), number_in(stat, "total_rss")).value_or(0);
    const uint64_t of_others = all - std::min(all, use.allocated);
    use.limit = std::min(use.limit, *limit - std::min(*limit, of_others));
  }
  return use;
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
