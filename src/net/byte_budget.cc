#include "net/byte_budget.h"

#include <algorithm>

namespace kestrel::net {
namespace {

constexpr size_t kLargeBytes = size_t{1} << 20;

}  // namespace

size_t ByteBudget::Total::limit() const { return memory ? std::min<size_t>(most, memory->share(use)) : most; }

bool ByteBudget::Share::try_set(size_t bytes) {
  if (bytes <= std::max(bytes_, free_bytes_)) return set(bytes), true;
  const size_t more = bytes - bytes_;
  const size_t limit = bytes > kLargeBytes ? total_->limit() / 4 * 3 : total_->limit();
  const size_t taken = total_->taken += more;
  if (taken > limit || (total_->memory && !total_->memory->try_take(total_->use, more))) {
    total_->taken -= more;
    return false;
  }
  bytes_ = bytes;
  return true;
}

void ByteBudget::Share::set(size_t bytes) {
  if (bytes <= free_bytes_) bytes = 0;
  // Most calls change nothing, and must not contend for the total.
  if (bytes == bytes_) return;
  const size_t before = std::exchange(bytes_, bytes);
  total_->taken += bytes - before;  // It wraps round where the share shrinks.
  if (!total_->memory) return;
  bytes > before ? total_->memory->take(total_->use, bytes - before)
                 : total_->memory->give_back(total_->use, before - bytes);
}

}  // namespace kestrel::net
