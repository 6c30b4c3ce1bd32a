#pragma once

#include <cstddef>

#include "base/prefetch.h"

namespace kestrel::traffic {

// Starts loading every cache line of `count` items in a row, which must be at least one.
template <typename T>
void prefetch_all(const T& first, size_t count = 1) {
  const char* const bytes = reinterpret_cast<const char*>(&first);
  const size_t last = count * sizeof(T) - alignof(T);
  for (size_t at = 0; at < last; at += 64) prefetch(bytes + at);
  prefetch(bytes + last);
}

}  // namespace kestrel::traffic
