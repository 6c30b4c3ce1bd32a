#include "net/byte_budget.h"

#include <utility>

namespace kestrel::net {
namespace {

constexpr size_t kLargeBytes = size_t{1} << 20;

}  // namespace

bool ByteBudget::Share::try_set(size_t bytes) {
  const size_t before = bytes_;
  set(bytes);
  const size_t limit = bytes > kLargeBytes ? budget_.limit_ / 4 * 3 : budget_.limit_;
  if (bytes_ <= before || budget_.taken_ <= limit) return true;
  set(before);
  return false;
}

void ByteBudget::Share::set(size_t bytes) {
  if (bytes <= kFreeBytes) bytes = 0;
  // Wraps round where the share shrinks. Most calls change nothing, and must not contend for the total.
  if (bytes != bytes_) budget_.taken_ += bytes - std::exchange(bytes_, bytes);
}

}  // namespace kestrel::net
