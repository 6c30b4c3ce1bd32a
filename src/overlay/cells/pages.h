// Memory for the overlay's large arrays. Searches jump about in them, so they ask for huge pages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>

#include "base/huge_pages.h"
#include "base/prefetch.h"

namespace kestrel::overlay {

constexpr size_t kCacheLine = 64;

struct FreePages {
  void operator()(void* memory) const { std::free(memory); }
};

template <typename T>
using Pages = std::unique_ptr<T[], FreePages>;

// Starts on a cache line, and is not cleared.
template <typename T>
Pages<T> allocate_pages(size_t count) {
  return Pages<T>{static_cast<T*>(allocate_huge(count * sizeof(T)))};
}

using kestrel::prefetch;

// Only the lines that hold these bytes.
inline void prefetch_exactly(const void* start, size_t bytes) {
  const auto* const first = static_cast<const char*>(start);
  for (size_t at = 0; at < bytes; at += kCacheLine) prefetch(first + at);
  prefetch(first + bytes - 1);
}

// With the rest of a vector that starts on the last word. Kernels load that too, and would wait for its line.
inline void prefetch(const void* start, size_t bytes) {
  prefetch_exactly(start, bytes + kCacheLine - sizeof(uint32_t) + 1);
}

}  // namespace kestrel::overlay
