#include "traffic/in_parts.h"

#include <tbb/parallel_for.h>

#include <algorithm>

namespace kestrel::traffic {

void in_parts(size_t count, size_t part_size, const std::function<void(size_t first, size_t end)>& work) {
  constexpr size_t kPartsWorthThreads = 20;
  const auto do_part = [&](size_t first) { work(first, std::min(first + part_size, count)); };
  if (count >= kPartsWorthThreads * part_size) return tbb::parallel_for(size_t{0}, count, part_size, do_part);
  for (size_t first = 0; first < count; first += part_size) do_part(first);
}

}  // namespace kestrel::traffic
