#include "net/byte_budget.h"

#include <utility>

namespace kestrel::net {
namespace {

constexpr size_t kLargeBytes = size_t{1} << 20;

}  // namespace

bool ByteBudget::Share::try_set(size_t bytes) {
  const size_t before = bytes_;
  set(bytes);
  const size_t limit = bytes > kLargeBytes ? limit_ / 4 * 3 : limit_;
  if (bytes_ <= before || *taken_ <= limit) return true;
  set(before);
  return false;
}

void ByteBudget::Share::set(size_t bytes) {
  if (bytes <= free_bytes_) bytes = 0;
  // Wraps round where the share shrinks. Most calls change nothing, and must not contend for the total.
  if (bytes != bytes_) *taken_ += bytes - std::exchange(bytes_, bytes);
}

}  // namespace kestrel::net
