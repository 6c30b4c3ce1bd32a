#include "base/large_blocks.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <span>

namespace kestrel {
namespace {

// Longer than the longest period of snapshots.
constexpr int kMostIdleTicks = 20;

struct LargeBlock {
  void* memory = nullptr;
  size_t bytes = 0;
  int idle_ticks = 0;
};

// It allocates nothing, and is never destroyed, as `new` and `delete` call it until the program ends.
struct LargeBlocks {
  std::span<LargeBlock> kept() { return std::span{oldest_first}.first(count); }
  void* remove(LargeBlock& block) {
    void* const memory = block.memory;
    bytes -= block.bytes;
    std::shift_left(&block, oldest_first.data() + count--, 1);
    return memory;
  }

  std::mutex mutex;
  std::atomic<size_t> most_bytes = 0;
  std::array<LargeBlock, 256> oldest_first;
  size_t count = 0;
  size_t bytes = 0;
};
constinit LargeBlocks large_blocks;

// Unmapping is slow, so no other thread waits for it.
void free_surplus(std::unique_lock<std::mutex>& lock) {
  LargeBlocks& all = large_blocks;
  while (all.count == all.oldest_first.size() || all.bytes > all.most_bytes ||
         (all.count > 0 && all.oldest_first[0].idle_ticks >= kMostIdleTicks)) {
    void* const oldest = all.remove(all.oldest_first[0]);
    lock.unlock();
    std::free(oldest);
    lock.lock();
  }
}

}  // namespace

void keep_large_blocks(size_t most_bytes) {
  std::unique_lock lock{large_blocks.mutex};
  large_blocks.most_bytes = most_bytes;
  for (LargeBlock& block : large_blocks.kept()) ++block.idle_ticks;
  free_surplus(lock);
}

size_t kept_large_bytes() {
  const std::lock_guard lock{large_blocks.mutex};
  return large_blocks.bytes;
}

void* take_large_block(size_t bytes) {
  if (large_blocks.most_bytes == 0) return nullptr;
  const std::lock_guard lock{large_blocks.mutex};
  LargeBlock* best = nullptr;
  for (LargeBlock& block : large_blocks.kept()) {
    const bool fits = block.bytes >= bytes && block.bytes - bytes <= bytes / 4;
    if (fits && (best == nullptr || block.bytes <= best->bytes)) best = &block;
  }
  return best == nullptr ? nullptr : large_blocks.remove(*best);
}

void give_large_block(void* memory) {
  const size_t bytes = malloc_usable_size(memory);
  // One block must not push out all the others.
  if (bytes > large_blocks.most_bytes / 2) return std::free(memory);
  std::unique_lock lock{large_blocks.mutex};
  free_surplus(lock);
  large_blocks.oldest_first[large_blocks.count++] = {memory, bytes};
  large_blocks.bytes += bytes;
  free_surplus(lock);
}

}  // namespace kestrel
