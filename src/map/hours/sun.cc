#include "map/hours/sun.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace kestrel::map {

// The sunrise equation, with the Astronomical Almanac's low-precision terms for the sun.
SunTimes sun_times(Coordinate place, int64_t unix_s, int32_t utc_offset_s) {
  constexpr double kDegree = std::numbers::pi / 180;
  constexpr double kMinutesPerDegree = 4;
  constexpr int kDayMinutes = 24 * 60;
  constexpr int64_t kNoonOfJanuary1st2000 = 946'728'000;
  const double days = static_cast<double>(unix_s - kNoonOfJanuary1st2000) / 86'400;
  const double anomaly = (357.529 + 0.98560028 * days) * kDegree;
  const double centre = 1.915 * std::sin(anomaly) + 0.020 * std::sin(2 * anomaly);
  const double longitude = (280.459 + 0.98564736 * days + centre) * kDegree;
  const double declination = std::asin(std::sin(23.439 * kDegree) * std::sin(longitude));
  const double late_degrees = centre - 2.466 * std::sin(2 * longitude) - place.lon();
  const double noon =
      std::fmod(2.5 * kDayMinutes + late_degrees * kMinutesPerDegree + utc_offset_s / 60.0, kDayMinutes);

  const double latitude = place.lat() * kDegree;
  const auto passes = [&](double altitude_degrees, int side_of_noon) {
    const double cosine = (std::sin(altitude_degrees * kDegree) - std::sin(latitude) * std::sin(declination)) /
                          (std::cos(latitude) * std::cos(declination));
    const double from_noon = std::acos(std::clamp(cosine, -1.0, 1.0)) / kDegree * kMinutesPerDegree;
    return static_cast<int>(std::lround(noon + side_of_noon * std::clamp(from_noon, 1.0, kDayMinutes / 2.0 - 1)));
  };
  constexpr double kHorizon = -0.833;
  constexpr double kCivilTwilight = -6;
  return {passes(kCivilTwilight, -1), passes(kHorizon, -1), passes(kHorizon, 1), passes(kCivilTwilight, 1)};
}

}  // namespace kestrel::map
