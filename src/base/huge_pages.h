// Memory for large arrays that are read at random, where misses of the TLB would cost as much as those of the cache.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <vector>

namespace kestrel {

// Starts on a cache line, asks for huge pages if it is big enough for one, and is not cleared. Free it with std::free.
void* allocate_huge(size_t bytes);
// The same, but a big block lies outside the heap: what is never written takes no memory, and it leaves no hole.
void* map_huge(size_t bytes);
void unmap_huge(void* memory, size_t bytes);

template <typename T>
struct HugeAllocator {
  using value_type = T;

  HugeAllocator() = default;
  template <typename Other>
  HugeAllocator(const HugeAllocator<Other>&) {}

  T* allocate(size_t count) { return static_cast<T*>(map_huge(count * sizeof(T))); }
  void deallocate(T* items, size_t count) { unmap_huge(items, count * sizeof(T)); }
  bool operator==(const HugeAllocator&) const = default;
};

template <typename T>
using HugeVector = std::vector<T, HugeAllocator<T>>;

}  // namespace kestrel
