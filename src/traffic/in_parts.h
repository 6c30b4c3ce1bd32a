#pragma once

#include <cstddef>
#include <functional>

namespace kestrel::traffic {

// Calls `work(first, end)` for the parts into which `part_size` cuts `count` items, on the threads of the caller's
// arena. A part should take about a millisecond. A few are done by the caller alone, as threads that are woken for them
// spend more time spinning than they save.
void in_parts(size_t count, size_t part_size, const std::function<void(size_t first, size_t end)>& work);

}  // namespace kestrel::traffic
