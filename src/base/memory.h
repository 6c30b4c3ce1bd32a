#pragma once

#include <cstdint>
#include <filesystem>

namespace kestrel {

// The machine's memory, or less if this process's cgroup, of either version, or one above it has a limit. `root` holds
// proc/ and sys/.
uint64_t usable_memory_bytes(const std::filesystem::path& root = "/");

// Gives freed pages back to the system. Other threads' allocations may wait meanwhile, so it is for rare occasions.
void release_free_memory();

}  // namespace kestrel
