#include "traffic/usual_drivers.h"

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <utility>

#include "traffic/census.h"

namespace kestrel::traffic {
namespace {

constexpr size_t kDays = 7;
constexpr int64_t kMinutesInDay = 24 * 60;
constexpr size_t kMinutesInHour = 60;
constexpr int64_t kLongestPause = 15;
// An upload with no overdue fix covers less than this, with the leg before its first fix.
constexpr uint32_t kLongestTimelyUpload = SquareCensus::kOverdueAfterS / 60 + 2;

// If two values are in the middle it returns the greater, by which a place is sooner old.
uint32_t median_of(auto values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

size_t half_hour_of(int64_t minute) { return static_cast<size_t>(minute / 30) % UsualDrivers::kHalfHoursInWeek; }

// To four significant bits, so that a week packs well.
uint32_t rounded(uint64_t drivers) {
  const uint64_t step = std::max<uint64_t>(std::bit_floor(drivers) / 8, 1);
  return (drivers + step / 2) / step * step;
}

uint32_t median_of_days(const std::vector<uint32_t>& week, int64_t minute, uint32_t lately) {
  if (week.empty()) return lately;
  std::array<uint32_t, kDays> days{};
  for (uint32_t& drivers : days) {
    const uint32_t known = week[half_hour_of(minute += kMinutesInDay)];
    drivers = known != 0 ? known : lately;
  }
  return median_of(days);
}

// The hour's greatest nearly always shows that they are not, and is far cheaper than its median.
bool are_few(uint32_t drivers, const UsualDrivers& usual, int64_t minute) {
  const uint32_t most = usual.hour.empty() ? 0 : std::ranges::max(usual.hour);
  return drivers < quarter_of(median_of_days(usual.week, minute, most)) && drivers < quarter_of(usual.at(minute));
}

}  // namespace

uint32_t UsualDrivers::at(int64_t minute) const { return median_of_days(week, minute, median_of(hour)); }

void UsualDrivers::settle(int64_t minute, std::span<const MinuteDrivers> minutes, std::optional<uint32_t> set) {
  if (minute <= last_minute) return;
  const auto [all, timely, prompt] = minutes.front();
  if (is_much(int64_t{all} - timely, all)) {
    const int64_t step = minute - std::exchange(overdue_until, minute);
    overdue_minutes = step >= 0 && step <= kLongestPause ? overdue_minutes + step : 1;
  }
  // No upload covers more than an hour, as older fixes are rejected.
  if (std::cmp_greater(overdue_minutes_before(minute), kMinutesInHour)) return learn(minute, all, set);
  uint32_t borne_out = std::max(prompt, hour.empty() ? 0 : std::ranges::max(hour));
  for (const MinuteDrivers later : minutes | std::views::drop(kLongestTimelyUpload))
    borne_out = std::max(borne_out, later.timely);
  learn(minute, std::min(timely, borne_out), set);
}

int64_t UsualDrivers::overdue_minutes_before(int64_t minute) const {
  return minute - overdue_until <= kLongestPause ? overdue_minutes : 0;
}

void UsualDrivers::learn(int64_t minute, uint32_t drivers, std::optional<uint32_t> set) {
  if (minute <= last_minute || drivers == 0) return;
  if (pending_minutes != 0 && minute / 30 != last_minute / 30) {
    week.resize(kHalfHoursInWeek);
    week[half_hour_of(last_minute)] = rounded(std::exchange(pending_drivers, 0) / std::exchange(pending_minutes, 0));
  }
  ++minutes_learned;
  last_minute = minute;
  pending_drivers += drivers;
  ++pending_minutes;
  if (set ? drivers < quarter_of(*set) : are_few(drivers, *this, minute)) return;
  if (hour.size() >= kMinutesInHour) hour.erase(hour.begin());
  hour.push_back(drivers);
}

}  // namespace kestrel::traffic
