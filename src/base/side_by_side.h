#pragma once

#include <tbb/parallel_for.h>

#include <exception>
#include <vector>

namespace kestrel {

// Calls work(i) for each i below `count`, in parallel, and throws the first's exception only once all have ended.
//
// Use it where work may throw and has parallel loops of its own. A throw out of a plain TBB task cancels the loops in
// the tasks beside it, which return as if they were done.
void side_by_side(size_t count, const auto& work) {
  std::vector<std::exception_ptr> thrown(count);
  tbb::parallel_for(size_t{0}, count, [&](size_t index) {
    try {
      work(index);
    } catch (...) {
      thrown[index] = std::current_exception();
    }
  });
  for (const std::exception_ptr& one : thrown) {
    if (one) std::rethrow_exception(one);
  }
}

}  // namespace kestrel
