#include "overlay/pages.h"

#include <sys/mman.h>

#include <new>
#include <utility>

namespace kestrel::overlay {

void* allocate_bytes(size_t bytes) {
  constexpr size_t kHugePage = size_t{2} << 20;
  const size_t alignment = bytes < kHugePage ? kCacheLine : kHugePage;
  void* memory = std::aligned_alloc(alignment, (bytes / alignment + 1) * alignment);
  if (memory == nullptr) throw std::bad_alloc{};
  if (bytes >= kHugePage) madvise(memory, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
  return memory;
}

std::shared_ptr<uint32_t> PagePool::take() {
  Pages<uint32_t> pages = exchange_spare(nullptr);
  if (!pages) pages = allocate_pages<uint32_t>(words_);
  return {pages.release(),
          [pool = shared_from_this()](uint32_t* used) { pool->exchange_spare(Pages<uint32_t>{used}); }};
}

Pages<uint32_t> PagePool::exchange_spare(Pages<uint32_t> spare) {
  const std::lock_guard lock{mutex_};
  return std::exchange(spare_, std::move(spare));
}

}  // namespace kestrel::overlay
