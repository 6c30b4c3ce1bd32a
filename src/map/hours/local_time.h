// The time and the kind of day at any junction or segment of a map:
//
//   const LocalTime now = local_time(map, map.locale_of(segment), unix_s);
//   week[now.kind_of_day()][now.minute_of_day() / 15]
//
// A map has few locales, so code that goes over many segments asks once for each of Map::locales().
#pragma once

#include <chrono>
#include <cstdint>

#include "map/hours/locale.h"

namespace kestrel::map {

class Map;

// Weekdays stay apart, as countries differ in which are the weekend.
enum class DayKind : uint8_t { kMonday, kTuesday, kWednesday, kThursday, kFriday, kSaturday, kSunday, kHoliday };

struct LocalTime {
  std::chrono::sys_days date() const {
    return std::chrono::floor<std::chrono::days>(std::chrono::sys_seconds{std::chrono::seconds{seconds}});
  }
  int minute_of_day() const { return static_cast<int>((seconds - date().time_since_epoch().count() * 86'400) / 60); }
  // A day that only may be a holiday counts as its weekday.
  DayKind kind_of_day() const {
    if (today == IsHoliday::kYes) return DayKind::kHoliday;
    return static_cast<DayKind>(std::chrono::weekday{date()}.iso_encoding() - 1);
  }

  // What a clock on the wall shows, since 1970-01-01 00:00.
  int64_t seconds = 0;
  IsHoliday today = IsHoliday::kNo;
  IsHoliday yesterday = IsHoliday::kNo;
};

// Depends on the map's bytes alone, so every node gets the same. A file of a version before 4 has no holidays here, and
// the clock of its likeliest zone if it has timed rules, or else UTC.
LocalTime local_time(const Map& map, LocaleId locale, int64_t unix_s);

// How far the clocks of one of the map's zones are ahead of UTC.
int32_t utc_offset_s(const Map& map, uint32_t zone, int64_t unix_s);

}  // namespace kestrel::map
