#pragma once

#include <cstdint>

namespace kestrel {

// The machine's memory, or the limit of this process's container or service if that is less.
uint64_t usable_memory_bytes();

}  // namespace kestrel
