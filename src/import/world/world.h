// What the program knows of the Earth: its countries, their public holidays, and where each time zone lies. The README
// in this folder gives the sources.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/geo.h"
#include "map/hours/locale.h"

namespace kestrel::import {

using ZoneId = Id<struct ZoneTag>;

struct World {
  struct Country {
    // The two letters of ISO 3166.
    std::string_view code;
    std::string_view name;
    bool drives_on_left = false;
    std::vector<map::Holiday> holidays;
  };
  // Each lies in one country.
  struct Zone {
    std::string name;
    std::string_view country;
  };
  // A zone's borders together form closed rings.
  struct Border {
    std::vector<ZoneId> zones;
    std::vector<Coordinate> line;
  };

  // One with no code and no holidays if there is none such, as on the open sea.
  const Country& country(std::string_view code) const;
  // Invalid if there is none.
  ZoneId zone_named(std::string_view name) const;
  // The one that ships keep at that longitude.
  ZoneId zone_at_sea(Coordinate place) const;

  std::vector<Country> countries;
  // Where several overlap, the first counts.
  IdVector<ZoneId, Zone> zones;
  std::vector<Border> borders;
};

const World& world();

}  // namespace kestrel::import
