// Large blocks that were freed a moment ago, for the program's `new` to hand out again.
//
// Each round of a large region makes and frees a dozen arrays of some megabytes, which fresh from the system are a page
// fault for every 4 KiB. The C library would keep them without bound, in each thread's arena (journal/probe-costs.md).
#pragma once

#include <cstddef>

namespace kestrel {

constexpr size_t kLeastLargeBlock = size_t{256} << 10;

// Keeps up to so many bytes from now on, and none before the first call. Call it about once a second, as it also frees
// the blocks that have lain unused for twenty calls.
void keep_large_blocks(size_t most_bytes);
size_t kept_large_bytes();

// These two are for any thread. The first gives null if no kept block is about as large.
void* take_large_block(size_t bytes);
// Keeps or frees a block from malloc.
void give_large_block(void* memory);

}  // namespace kestrel
