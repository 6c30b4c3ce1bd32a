#include "map/hours/local_time.h"

#include <algorithm>

#include "map/map.h"

namespace kestrel::map {

int32_t utc_offset_s(const Map& map, uint32_t zone, int64_t unix_s) {
  const auto changes = std::ranges::equal_range(map.arrays().clock_changes, zone, {}, &ClockChange::zone);
  if (changes.empty()) return 0;
  return std::ranges::upper_bound(changes.next(), unix_s, {}, &ClockChange::unix_s)[-1].offset_s;
}

LocalTime local_time(const Map& map, LocaleId locale, int64_t unix_s) {
  const Locale& here = map.locale(locale);
  const std::span<const Holiday> holidays = map.arrays().holidays.subspan(here.first_holiday, here.holiday_count);
  const auto is_holiday = [&](int64_t day) {
    const auto found = std::ranges::lower_bound(holidays, day, {}, &Holiday::day);
    return found != holidays.end() && found->day == day ? found->is : IsHoliday::kNo;
  };
  const int64_t seconds = unix_s + utc_offset_s(map, here.zone, unix_s);
  const int64_t day = LocalTime{seconds}.date().time_since_epoch().count();
  return {seconds, is_holiday(day), is_holiday(day - 1)};
}

}  // namespace kestrel::map
