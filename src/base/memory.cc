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

uint64_t machine_bytes() { return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)); }

// The two versions of cgroups have different names for the same count.
uint64_t count_in(const std::filesystem::path& group, std::string_view name, std::string_view name_in_version_1) {
  const std::optional<uint64_t> count = number_in(group / "memory.stat", name_in_version_1);
  return count ? *count : number_in(group / "memory.stat", name).value_or(0);
}

// The machine, or a limited cgroup.
struct Pool {
  int64_t spare_for(uint64_t own) const {
    const uint64_t others = allocated - std::min(allocated, own);
    const uint64_t kept_free = others / 4;
    const double spare = static_cast<double>(size) - static_cast<double>(used + kept_free);
    return static_cast<int64_t>(spare * static_cast<double>(own) / static_cast<double>(own + others + 1));
  }

  uint64_t size = 0;
  uint64_t used = 0;
  // This is the part of `used` that is not in files or the kernel.
  uint64_t allocated = 0;
};

}  // namespace

uint64_t usable_memory_bytes(const std::filesystem::path& root) {
  uint64_t least = machine_bytes();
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
    const uint64_t all = count_in(group, "anon", "total_rss");
    const uint64_t of_others = all - std::min(all, use.allocated);
    use.limit = std::min(use.limit, *limit - std::min(*limit, of_others));
  }
  return use;
}

int64_t spare_memory_bytes(const std::filesystem::path& root) {
  const auto of_machine = [&](std::string_view name) {
    return number_in(root / "proc/meminfo", name).value_or(0) << 10;
  };
  const uint64_t own = allocated_bytes(root), size = of_machine("MemTotal:");
  const uint64_t used = size - std::min(size, of_machine("MemAvailable:")) + of_machine("Mapped:");
  int64_t least = Pool{size, used, of_machine("AnonPages:")}.spare_for(own);
  for (const std::filesystem::path& group : cgroup_folders("memory", root)) {
    const std::optional<uint64_t> limit = limit_of(group);
    if (!limit || *limit >= size) continue;
    const uint64_t allocated = count_in(group, "anon", "total_rss");
    const uint64_t in_files =
        count_in(group, "file_mapped", "total_mapped_file") + count_in(group, "shmem", "total_shmem");
    least = std::min(least, Pool{*limit, allocated + in_files, allocated}.spare_for(own));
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
