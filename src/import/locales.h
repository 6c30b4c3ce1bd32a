#pragma once

#include <optional>
#include <string>
#include <vector>

#include "import/holiday_file.h"
#include "import/report.h"
#include "import/world/world.h"
#include "map/road_network.h"

namespace kestrel::import {

// What the operator knows better.
struct LocalOptions {
  // These two hold for the whole map.
  std::optional<bool> drives_on_left;
  std::string time_zone;
  // On top of each country's own. Of two for one day and place, the later counts.
  std::vector<GivenHoliday> holidays;
};

// Gives every junction the clock, the holidays and the driving side of the place where it lies. The side is the
// country's, unless the roundabouts that roads join it to within its time zone go the other way round.
// Borrows the options.
class Locales {
 public:
  // All that a junction's locale follows from.
  struct Setting {
    auto operator<=>(const Setting&) const = default;

    ZoneId zone;
    bool drives_on_left = false;
    // Those of the given holidays that it lies in.
    std::vector<const Circle*> circles;
  };

  explicit Locales(const LocalOptions& options);

  // Each network's locales begin with those of the one before.
  void add_to(map::RoadNetwork& network);
  void warn(Report& report) const;

 private:
  void sort_junctions(map::RoadNetwork& network);

  const LocalOptions& options_;
  const std::vector<Circle> circles_;
  std::vector<Setting> settings_;
  std::map<Setting, uint16_t> indexes_;
};

}  // namespace kestrel::import
