#include "net/byte_budget.h"

#include <algorithm>

namespace kestrel::net {
namespace {

constexpr size_t kLargeBytes = size_t{1} << 20;
// A request has a share for its decoded form, and up to two more for its body of at most 16 MiB.
constexpr size_t kMostBesideLoneHolder = size_t{34} << 20;

size_t ordinary_part(size_t bytes) { return bytes > kLargeBytes ? 0 : bytes; }

}  // namespace

size_t ByteBudget::Total::limit() const { return memory ? std::min<size_t>(most, memory->share(use)) : most; }

bool ByteBudget::Total::try_charge(size_t from, size_t to, size_t taken_now) const {
  const size_t more = to - from;
  const auto is_within = [&](size_t bytes) { return taken_now <= (to > kLargeBytes ? bytes / 4 * 3 : bytes); };
  if (!is_within(most)) return false;
  if (!memory || (is_within(memory->share(use)) && memory->try_take(use, more))) return true;
  // Ordinary holders keep their quarter of the floor even while a lone one has overdrawn.
  const size_t quarter = memory->floor(use) / 4;
  if (to <= kLargeBytes) return ordinary + more <= quarter && (memory->take(use, more), true);
  // The first large answer takes no more than any call does while it runs, so to refuse it would save nothing.
  if (use == MemoryBudget::Use::kAnswers && taken_now - more <= quarter) return memory->take(use, more), true;
  return taken_now - to <= kMostBesideLoneHolder && memory->try_overdraw(use, more);
}

bool ByteBudget::Share::try_set(size_t bytes) {
  if (bytes <= std::max(bytes_, free_bytes_)) return set(bytes), true;
  const size_t more = bytes - bytes_;
  const size_t taken = total_->taken += more;
  if (!total_->try_charge(bytes_, bytes, taken)) {
    total_->taken -= more;
    return false;
  }
  total_->ordinary += ordinary_part(bytes) - ordinary_part(bytes_);
  bytes_ = bytes;
  return true;
}

void ByteBudget::Share::set(size_t bytes) {
  if (bytes <= free_bytes_) bytes = 0;
  // Most calls change nothing, and must not contend for the total.
  if (bytes == bytes_) return;
  const size_t before = std::exchange(bytes_, bytes);
  total_->taken += bytes - before;  // It wraps round where the share shrinks.
  total_->ordinary += ordinary_part(bytes) - ordinary_part(before);
  if (!total_->memory) return;
  bytes > before ? total_->memory->take(total_->use, bytes - before)
                 : total_->memory->give_back(total_->use, before - bytes);
}

}  // namespace kestrel::net
