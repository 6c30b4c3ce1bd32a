#include "base/memory_budget.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace kestrel {
namespace {

// A use that is refused asks for this part of the limit more, so that one which grows is not refused at every step.
constexpr uint64_t kStepsOfDemand = 16;
// A slot of the whole map only just fits a node of the advised size, so less is kept free at the cost of metrics.
constexpr uint64_t kMostKeptFromMetrics = 128 << 20;

}  // namespace

MemoryBudget::MemoryBudget(uint64_t limit) : limit_(limit) {
  account(Use::kMetrics).earlier_demand = RecentPeak{kMetricsRemembered};
}

bool MemoryBudget::Charge::try_set(uint64_t bytes) {
  if (bytes <= bytes_) return set(bytes), true;
  if (!budget_->try_take(use_, bytes - bytes_)) return false;
  bytes_ = bytes;
  return true;
}

void MemoryBudget::Charge::set(uint64_t bytes) {
  if (bytes > bytes_) budget_->take(use_, bytes - bytes_);
  if (bytes < bytes_) budget_->give_back(use_, bytes_ - bytes);
  bytes_ = bytes;
}

uint64_t MemoryBudget::floor(Use use) const {
  switch (use) {
    case Use::kRequests:
    case Use::kMetrics:
      return limit_ / 16;
    case Use::kAnswers:
    case Use::kKeptSnapshots:
      return limit_ / 32;
    case Use::kLabels:
      break;
  }
  return 0;
}

uint64_t MemoryBudget::share(Use use) const {
  const std::scoped_lock lock{mutex_};
  return share_of(use);
}

// Requests cannot wait for others to give way, so some memory is always kept free for them. Later uses do not give
// way within their own floors.
uint64_t MemoryBudget::share_of(Use use) const {
  const uint64_t for_requests = std::min(floor(Use::kRequests), use == Use::kMetrics ? kMostKeptFromMetrics : limit_);
  uint64_t of_others = base_peak_.value();
  for (size_t i = 0; i < static_cast<size_t>(use); ++i) {
    const uint64_t kept_free = static_cast<Use>(i) == Use::kRequests ? for_requests : 0;
    of_others += std::max({accounts_.at(i).demand, accounts_.at(i).earlier_demand.value(), kept_free});
  }
  for (size_t i = static_cast<size_t>(use) + 1; i < kUses; ++i)
    of_others += std::min(accounts_.at(i).held, floor(static_cast<Use>(i)));
  if (use != Use::kLabels) return std::max(floor(use), limit_ - std::min(limit_, of_others));
  return limit_ + loan_ - std::min(limit_ + loan_, of_others);
}

uint64_t MemoryBudget::lent_to_labels() const { return std::min(loan_, account(Use::kLabels).held); }

void MemoryBudget::set_loan(uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  loan_ = bytes;
}

uint64_t MemoryBudget::held(Use use) const {
  const std::scoped_lock lock{mutex_};
  return account(use).held;
}

void MemoryBudget::set_base(uint64_t bytes, Instant now, uint64_t evictable) {
  KESTREL_CHECK(evictable <= bytes);
  const std::scoped_lock lock{mutex_};
  evictable_ = evictable;
  base_peak_.note(base_ = bytes, now);
  for (Account& one : accounts_) one.earlier_demand.note(std::exchange(one.demand, one.held), now);
}

bool MemoryBudget::try_take(Use use, uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  const uint64_t wanted = account(use).held + bytes, share = share_of(use);
  if (wanted > share) return false;
  uint64_t total = base_ + bytes;
  for (const Account& one : accounts_) total += one.held;
  const uint64_t lent = use == Use::kLabels ? loan_ : lent_to_labels();
  if (total > limit_ + lent && wanted > floor(use)) {
    account(use).demand = std::max(account(use).demand, std::min(share, wanted + limit_ / kStepsOfDemand));
    return false;
  }
  add(use, bytes);
  return true;
}

bool MemoryBudget::try_overdraw(Use use, uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  uint64_t total = base_ - evictable_, unused_floors = 0;
  for (size_t i = 0; i < kUses; ++i) {
    const auto one = static_cast<Use>(i);
    const uint64_t held = account(one).held + (one == use ? bytes : 0);
    total += held;
    unused_floors += floor(one) - std::min(floor(one), held);
  }
  total += unused_floors;
  if (total <= limit_ + lent_to_labels()) return add(use, bytes), true;
  if (total - account(Use::kLabels).held <= limit_)
    account(use).demand = std::max(account(use).demand, account(use).held + bytes + unused_floors);
  return false;
}

void MemoryBudget::take(Use use, uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  add(use, bytes);
}

void MemoryBudget::add(Use use, uint64_t bytes) {
  Account& own = account(use);
  own.demand = std::max(own.demand, own.held += bytes);
}

void MemoryBudget::give_back(Use use, uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  KESTREL_CHECK(bytes <= account(use).held);
  account(use).held -= bytes;
}

}  // namespace kestrel
