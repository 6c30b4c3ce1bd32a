#include "overlay/cells/pages.h"

#include <algorithm>
#include <utility>

namespace kestrel::overlay {

std::shared_ptr<uint32_t> PagePool::take() {
  Pages<uint32_t> pages = exchange_spare(nullptr);
  if (!pages) {
    pages = allocate_pages<uint32_t>(words_);
    std::fill_n(pages.get() + words_ - zeros_, zeros_, 0);
  }
  return {pages.release(),
          [pool = shared_from_this()](uint32_t* used) { pool->exchange_spare(Pages<uint32_t>{used}); }};
}

Pages<uint32_t> PagePool::exchange_spare(Pages<uint32_t> spare) {
  const std::lock_guard lock{mutex_};
  return std::exchange(spare_, std::move(spare));
}

}  // namespace kestrel::overlay
