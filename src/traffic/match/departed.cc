#include "traffic/match/departed.h"

#include <algorithm>

namespace kestrel::traffic {

void Departed::merge(Departed more, int64_t heard_since_unix_ms) {
  std::ranges::sort(more.drivers_, {}, &Driver::driver);
  Departed merged;
  auto next = more.drivers_.begin();
  for (const Driver& one : drivers_) {
    for (; next != more.drivers_.end() && next->driver < one.driver; ++next) merged.add(*next, more.gaps_of(*next));
    const bool is_replaced = next != more.drivers_.end() && next->driver == one.driver;
    if (!one.is_taken && !is_replaced && one.last_unix_ms >= heard_since_unix_ms) merged.add(one, gaps_of(one));
  }
  for (; next != more.drivers_.end(); ++next) merged.add(*next, more.gaps_of(*next));
  merged.drivers_.shrink_to_fit();
  merged.gaps_.shrink_to_fit();
  *this = std::move(merged);
}

void Departed::add(Driver one, std::span<const Gap> gaps) {
  one.first_gap = gaps_.size();
  one.gaps = gaps.size();
  drivers_.push_back(one);
  gaps_.insert(gaps_.end(), gaps.begin(), gaps.end());
}

void Departed::add(DriverHash driver, const FixLedger& ledger) {
  const int64_t last_unix_ms = ledger.last().unix_ms;
  const auto before_last = [=](int64_t unix_ms) {
    return static_cast<uint32_t>(unix_ms == 0 ? UINT32_MAX
                                              : std::clamp<int64_t>(last_unix_ms - unix_ms, 0, UINT32_MAX));
  };
  boost::container::small_vector<Gap, 16> gaps;
  for (const FixLedger::Gap& gap : ledger.gaps())
    gaps.push_back({before_last(gap.from_unix_ms), before_last(gap.until_unix_ms)});
  add({driver, last_unix_ms}, {gaps.data(), gaps.size()});
}

size_t Departed::index_of(DriverHash driver) const {
  const auto found = std::ranges::lower_bound(drivers_, driver, {}, &Driver::driver);
  const bool is_here = found != drivers_.end() && found->driver == driver && !found->is_taken;
  return is_here ? found - drivers_.begin() : drivers_.size();
}

std::optional<FixLedger> Departed::find(DriverHash driver) const {
  std::optional<FixLedger> ledger;
  const size_t index = index_of(driver);
  if (index == drivers_.size()) return ledger;
  const Driver& one = drivers_[index];
  const auto time_of = [&](uint32_t before_ms) { return before_ms == UINT32_MAX ? 0 : one.last_unix_ms - before_ms; };
  ledger.emplace(one.last_unix_ms);
  for (const Gap& gap : gaps_of(one)) ledger->open({time_of(gap.from_ms), time_of(gap.until_ms)});
  return ledger;
}

std::optional<FixLedger> Departed::take(DriverHash driver) {
  std::optional<FixLedger> ledger = find(driver);
  if (ledger) drivers_[index_of(driver)].is_taken = true;
  return ledger;
}

}  // namespace kestrel::traffic
