#pragma once

#include "ingest/workers.h"
#include "net/scope.h"

namespace kestrel::ingest {

// Keeps the memory of an ingest or traffic node near what it uses. Left alone, each of the C library's dozens of arenas
// would keep the most that it ever had, and the leader would find no room for regions on that machine. A process needs
// only one. See journal/owners-memory.md.
//
// Belongs to its loop, and borrows the workers.
class HeapKeeper {
 public:
  // Whatever is freed goes back to the system within this time.
  static constexpr Duration kReleaseEvery = 20s;

  HeapKeeper(net::Loop& loop, Workers& workers, uint64_t max_memory);

 private:
  net::Scope scope_;
};

}  // namespace kestrel::ingest
