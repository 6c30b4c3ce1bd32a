// An operator's own list of public holidays. docs/maps.md gives the rules.
//
//   2026-12-24
//   2026-12-31, PT ES, New Year's Eve
//   2027-06-24, within 15 km of -8.61,41.15
//   not 2027-01-06, Europe/Berlin
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "import/world/world.h"

namespace kestrel::import {

struct Circle {
  bool operator==(const Circle&) const = default;
  bool contains(Coordinate place) const {
    return std::abs(place.y - centre.y) * kMetresPerUnit <= radius_m && distance_m(centre, place) <= radius_m;
  }

  Coordinate centre;
  double radius_m = 0;
};

struct GivenHoliday {
  bool is_everywhere() const { return countries.empty() && zones.empty() && circles.empty(); }

  map::Holiday holiday;
  // It is for the places that lie in one of each list. An empty list stands for all.
  std::vector<std::string_view> countries;
  std::vector<ZoneId> zones;
  std::vector<Circle> circles;
  // Text that was taken for the day's name, though no header says so.
  std::string guessed_name;
  // Such as "days.txt line 3".
  std::string source;
};

// Throws a Failure (kInvalidArgument) that names the first line that is not understood.
std::vector<GivenHoliday> read_holiday_file(const std::filesystem::path& file);

}  // namespace kestrel::import
