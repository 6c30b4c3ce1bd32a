// What a query node's memory holds, as measured. See journal/one-budget.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace kestrel::query {

// This is an account of a node's memory. All amounts are in bytes.
struct MemoryAccount {
  bool is_over() const { return own + pages > limit; }
  // Layouts, speeds, calls, connections, and what the C library keeps of those that have gone.
  uint64_t rest() const { return own - std::min(own, costs + labels + idle); }

  // The limit applies to the sum of `pages` and `own`.
  uint64_t limit = 0;
  // These are the pages of the maps that the node's regions need. The kernel can evict those, but calls then wait for
  // the disk.
  uint64_t pages = 0;
  // All that the kernel cannot evict. The next three are parts of it.
  uint64_t own = 0;
  // These two count every snapshot and metric that is alive, also if only a call keeps it.
  uint64_t costs = 0;
  uint64_t labels = 0;
  // What their heaps keep for the next snapshot.
  uint64_t idle = 0;
};

}  // namespace kestrel::query
