#pragma once

#include <tbb/task_arena.h>
#include <tbb/task_scheduler_observer.h>

#include "base/priority.h"

namespace kestrel::query {

// Lowers the priority of each thread that works in it.
struct YieldingArena : tbb::task_arena, tbb::task_scheduler_observer {
  explicit YieldingArena(int threads) : task_arena(threads), task_scheduler_observer(*static_cast<task_arena*>(this)) {
    observe(true);
  }
  ~YieldingArena() override { observe(false); }
  void on_scheduler_entry(bool /*is_worker*/) override { yield_to_calls(); }
};

}  // namespace kestrel::query
