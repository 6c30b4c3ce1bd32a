#pragma once

#include <tbb/parallel_for.h>

namespace kestrel::history {

// Calls work(first, end) for ranges that cover so many segments, in the caller's TBB arena.
void in_ranges(size_t count, const auto& work) {
  constexpr size_t kLeastRange = 32'768;
  tbb::parallel_for(tbb::blocked_range<size_t>{0, count, kLeastRange},
                    [&](const auto& range) { work(range.begin(), range.end()); });
}

}  // namespace kestrel::history
