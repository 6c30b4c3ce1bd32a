// What differs from place to place: the clock, the public holidays and the side of the road.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/ids.h"

namespace kestrel::map {

using LocaleId = Id<struct LocaleTag>;

// Shared by all junctions that agree in these. It has nothing to do with cells or regions.
struct Locale {
  // Counts the map's time zones from 0.
  uint32_t zone = 0;
  // Its part of the map's holidays, which ascends by day.
  uint32_t first_holiday = 0;
  uint32_t holiday_count = 0;
  // By ISO 3166. Zeros on the open sea.
  std::array<char, 2> country{};
  uint16_t drives_on_left = 0;
};

// From this instant on, a time zone's clocks are `offset_s` ahead of UTC.
struct ClockChange {
  int64_t unix_s = 0;
  int32_t offset_s = 0;
  uint32_t zone = 0;
};

// A day may be one if only parts of the country keep it.
enum class IsHoliday : uint32_t { kNo, kMaybe, kYes };

struct Holiday {
  // Since 1970-01-01.
  int32_t day = 0;
  IsHoliday is = IsHoliday::kYes;
};

// `all` has the locale of each junction, or is empty if there is only one.
inline LocaleId locale_in(std::span<const uint16_t> all, JunctionId junction) {
  return LocaleId{all.empty() ? 0U : all[junction.value]};
}

}  // namespace kestrel::map
