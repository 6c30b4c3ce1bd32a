// What a query node's memory holds, as measured. See journal/charged-before-taken.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace kestrel::query {

// A node may hold one segment for each so many bytes of its memory.
constexpr uint64_t kBytesForEachSegment = 400;
// Of those, its layout, its speeds and two snapshots' costs take at least this, and twice as much in a map switch.
constexpr uint64_t kOwnBytes = 120;
// The pages of its map and of the roads round its region take about this.
constexpr uint64_t kPageBytes = 150;

// Returns the limit of the budget of a node that can use so much memory. It is less if the node is to hold only so many
// segments, as when several share a machine. 0 stands for any number.
constexpr uint64_t memory_limit_for(uint64_t usable_bytes, uint64_t max_segments) {
  // Any process takes the first, and the largest calls need the second however small the map is.
  constexpr uint64_t kFixedBytes = 128 << 20, kLeastBytes = 1 << 30;
  if (max_segments == 0 || max_segments >= usable_bytes / kBytesForEachSegment) return usable_bytes;
  return std::min(usable_bytes, std::max(kLeastBytes, max_segments * kBytesForEachSegment + kFixedBytes));
}

// This is an account of a node's memory. All amounts are in bytes.
struct MemoryAccount {
  bool is_tight() const { return own + pages + limit / 16 > limit; }
  // Returns the base of the budget: the pages, and all that is not `charged`, so that nothing escapes it. Segments
  // count before they are loaded. It has slack for the kernel and the program's file, and moves in steps.
  uint64_t base(uint64_t charged, uint64_t held_segments) const {
    const uint64_t bytes = pages + std::max(own - std::min(own, charged), held_segments * kOwnBytes);
    constexpr uint64_t kProgramBytes = 32 << 20;
    const uint64_t step = limit / 128 + 1;
    return (bytes / step + 2) * step + kProgramBytes;
  }
  // Returns what labels may borrow beyond the limit, given spare_memory_bytes() and usable_memory_bytes(). Pages count
  // even if they are not in memory, or are charged to another cgroup.
  uint64_t loan(int64_t spare, uint64_t usable) const {
    const int64_t room = std::min(static_cast<int64_t>(own + pages) + spare, static_cast<int64_t>(usable));
    return std::max<int64_t>(0, room - static_cast<int64_t>(limit));
  }
  // Layouts, speeds, calls, connections, and what the C library keeps of those that have gone.
  uint64_t rest() const { return own - std::min(own, costs + labels + idle); }

  // The limit applies to the sum of `pages` and `own`. In what the stager reports, it includes the loan.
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
