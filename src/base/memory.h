#pragma once

#include <cstdint>

namespace kestrel {

// The machine's memory, or the limit of this process's container or service if that is less.
uint64_t usable_memory_bytes();

// Gives freed pages back to the system. Other threads' allocations may wait meanwhile, so it is for rare occasions.
void release_free_memory();

}  // namespace kestrel
