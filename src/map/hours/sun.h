#pragma once

#include <cstdint>

#include "base/geo.h"

namespace kestrel::map {

// In minutes from local midnight. Dawn and dusk are the civil ones.
struct SunTimes {
  int dawn = 5 * 60 + 30;
  int sunrise = 6 * 60;
  int sunset = 18 * 60;
  int dusk = 18 * 60 + 30;
};

// Right to a few minutes. A polar day or night has a night or a day of two minutes.
SunTimes sun_times(Coordinate place, int64_t unix_s, int32_t utc_offset_s);

}  // namespace kestrel::map
