#pragma once

#include <tbb/task_arena.h>

#include <algorithm>
#include <cstddef>
#include <functional>

namespace kestrel::traffic {

// Shares out one region's work. No result may depend on how it is cut.
class Threads {
 public:
  // With `are_plain`, all work is shared, among new threads and not TBB's. That lets TSan see races, and a small town
  // reach them. It is slow, so it is only for tests. See journal/probe-costs.md.
  explicit Threads(int count, bool are_plain = false) : arena_(std::max(count, 1)), are_plain_(are_plain) {}

  // From now on, this thread shares only very long work, and with new threads, which have its own priority.
  static void keep_callers_priority();

  // Calls `work(first, end)` for parts that cover `count` items, all of which take about `total_ns`.
  void share(size_t count, size_t total_ns, const std::function<void(size_t first, size_t end)>& work);
  // Calls each of the jobs once.
  void share(size_t total_ns, std::initializer_list<std::function<void()>> jobs);

 private:
  tbb::task_arena arena_;
  bool are_plain_;
};

}  // namespace kestrel::traffic
