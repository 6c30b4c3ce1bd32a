// The 14 public holidays that files of versions 2 and 3 go by.
#pragma once

#include <bitset>
#include <chrono>

#include "map/hours/locale.h"

namespace kestrel::map {

// Some of those days. The files store it as a number, so their order is fixed.
using CommonHolidays = std::bitset<14>;

// Those that are not `sure` may be holidays.
IsHoliday is_common_holiday(CommonHolidays sure, std::chrono::sys_days day);

}  // namespace kestrel::map
