#include "ingest/heap_keeper.h"

#include <algorithm>

#include "base/large_blocks.h"
#include "base/memory.h"

namespace kestrel::ingest {

HeapKeeper::HeapKeeper(net::Loop& loop, Workers& workers, uint64_t max_memory) : scope_(loop) {
  // Otherwise each thread would keep the largest vectors that it has ever made.
  return_large_blocks_at_once();
  // A round's large arrays fit in a sixteenth of the node's memory. They give way as that runs short.
  scope_.every(1s, [max_memory] {
    const MemoryUse use = memory_use();
    const uint64_t limit = std::min(use.limit, max_memory);
    const uint64_t left = std::min(use.available, limit - std::min(limit, use.allocated));
    keep_large_blocks(std::min(use.allocated / 16, left / 4));
  });
  scope_.every(kReleaseEvery, [&workers] { workers.start([] { release_free_memory(); }, Workers::Pace::kLive); });
}

}  // namespace kestrel::ingest
