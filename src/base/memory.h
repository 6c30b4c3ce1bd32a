#pragma once

#include <cstdint>
#include <filesystem>

namespace kestrel {

// The machine's memory, or less if this process's cgroup, of either version, or one above it has a limit. `root` holds
// proc/ and sys/.
uint64_t usable_memory_bytes(const std::filesystem::path& root = "/");

// In bytes. Cached files count as free.
struct MemoryUse {
  // By this process.
  uint64_t allocated = 0;
  // What the machine could still give.
  uint64_t available = 0;
  // The usable memory, less what other processes in a limited cgroup have allocated.
  uint64_t limit = 0;
};
MemoryUse memory_use(const std::filesystem::path& root = "/");

// MemoryUse::allocated alone.
uint64_t allocated_bytes(const std::filesystem::path& root = "/");

// By how much this process may grow into memory that nobody uses, on the machine and in each limited cgroup. It is
// negative if the process should shrink. Mapped files count as used, and some room is left for other processes to grow.
// The rest is divided by what each has allocated, so it is enough for all who ask at the same moment.
int64_t spare_memory_bytes(const std::filesystem::path& root = "/");

// Gives freed pages back to the system. Other threads' allocations may wait meanwhile, so call it seldom.
void release_free_memory();

// From now on, a large block goes back to the system when it is freed. By default the C library keeps up to 32 MB each.
void return_large_blocks_at_once();

}  // namespace kestrel
