#include "tools/sim/try_budget.h"

namespace kestrel::sim {
namespace {

constexpr Duration kBudgetPeriod = 10s;
constexpr double kTriesForEachCall = 1.2;
constexpr double kSpareTries = 1000;
constexpr size_t kMostShortCalls = 1000;

}  // namespace

double TryBudget::Rate::at(Instant now) {
  if (const auto periods = (now - began) / kBudgetPeriod; periods > 0) {
    previous = periods == 1 ? current : 0;
    current = 0;
    began += periods * kBudgetPeriod;
  }
  return current + previous * (1 - to_seconds(now - began) / to_seconds(kBudgetPeriod));
}

bool TryBudget::begin_call(Instant now) {
  const std::lock_guard lock{mutex_};
  const double calls = calls_.at(now) + 1;
  ++calls_.current;
  const bool is_short = tries_.at(now) <= kTriesForEachCall * calls + kSpareTries && short_calls_ < kMostShortCalls;
  short_calls_ += is_short;
  return is_short;
}

void TryBudget::end_short_call() {
  const std::lock_guard lock{mutex_};
  --short_calls_;
}

void TryBudget::count_try(Instant now) {
  const std::lock_guard lock{mutex_};
  tries_.at(now);
  ++tries_.current;
}

}  // namespace kestrel::sim
