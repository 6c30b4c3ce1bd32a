// Memory for the short-lived blocks of calls, from which the program's `new` takes on the threads that answer them.
//
// A call makes several blocks for each point, and a batch frees thousands at once, often on another thread. The C
// library writes to each of those and its neighbours, merges them, and splits them again. Here blocks of one size lie
// side by side, and a bit elsewhere says that one is free (journal/slabs.md). No function takes a lock.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace kestrel {

constexpr size_t kMostSlabBlockBytes = size_t{32} << 10;

// Lets the slabs take up to so much memory, and 1 GiB at most. Call it at most once, and not in a process that uses
// RocksDB, which asks the C library about blocks from `new`.
void open_slabs(size_t most_bytes = SIZE_MAX);

// While this exists, the thread that made it takes from the slabs, if they were open by then. One for each thread.
class SlabUser {
 public:
  SlabUser();
  SlabUser(const SlabUser&) = delete;
  ~SlabUser();
};

// Every `new` and `delete` asks whether the slabs concern it, so that much is inline.
namespace slabs {
// It is 0 for a thread that is no user.
inline constinit thread_local size_t most_block_bytes = 0;
// The size is set last.
inline constinit std::atomic<std::byte*> start;
inline constinit std::atomic<size_t> size;
void* take(size_t bytes);
void give(size_t offset);
}  // namespace slabs

// Gives a block that is aligned to 16 bytes. It is null for a thread that is no user, for a block that is empty or too
// large, and when the slabs are full.
inline void* take_from_slabs(size_t bytes) {
  return bytes - 1 < slabs::most_block_bytes ? slabs::take(bytes) : nullptr;
}

// For any thread. Returns false, and does nothing, for memory from elsewhere.
inline bool give_to_slabs(void* block) {
  const size_t size = slabs::size;
  const size_t offset = reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(slabs::start.load());
  if (offset >= size) return false;
  slabs::give(offset);
  return true;
}

// Gives the system the memory that nobody has used since the call before, after which it can serve blocks of any size.
// For one thread, every few seconds.
void release_idle_slabs();

}  // namespace kestrel
