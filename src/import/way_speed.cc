#include "import/way_speed.h"

#include "import/values.h"

namespace kestrel::import {
namespace {

// In any part, as in "asphalt;gravel" or "dirt/sand".
bool is_unpaved(std::string_view surface) {
  return std::ranges::any_of(words_of(surface), [](std::string_view kind) {
    return is_one_of(kind.substr(0, kind.find_first_of(":/")),
                     {"unpaved",     "compacted", "fine_gravel", "gravel",    "shells", "rock",     "pebblestone",
                      "ground",      "dirt",      "earth",       "soil",      "clay",   "laterite", "grass",
                      "grass_paver", "mud",       "sand",        "woodchips", "snow",   "ice",      "salt"});
  });
}

}  // namespace

std::optional<double> limit_kmh(const Tags& tags, std::string_view direction) {
  for (const std::string_view key : tags.keys().maxspeed) {
    for (const std::string_view suffix : {direction, std::string_view{}}) {
      if (const std::optional<double> signed_kmh = speed_limit_kmh(tags.get(key, suffix))) return signed_kmh;
    }
  }
  // Zones nest, as one of 30 km/h does in a town.
  std::optional<double> lowest;
  for (const std::string_view key : {"maxspeed:type", "zone:maxspeed", "source:maxspeed", "zone:traffic"}) {
    const std::string_view value = tags.first_of({key}, direction);
    const std::optional<double> limit = key == "source:maxspeed" ? zone_limit_kmh(value) : speed_limit_kmh(value);
    if (limit && (!lowest || *limit < *lowest)) lowest = limit;
  }
  return lowest;
}

bool is_for_off_road_vehicles(const Tags& tags) {
  return is_one_of(tags.get("smoothness"), {"horrible", "very_horrible"}) || tags.get("4wd_only") == "yes";
}

double highest_kmh_on_surface(const Tags& tags) {
  const Vehicle::Speeds& speeds = tags.vehicle().speeds;
  if (is_for_off_road_vehicles(tags)) return speeds.off_road_kmh;
  const std::string_view smoothness = tags.get("smoothness");
  const std::string_view surface = tags.get("surface");
  const bool unpaved = is_unpaved(surface);
  // A road that has been paved often keeps its old grade.
  const std::string_view grade = surface.empty() || unpaved ? tags.get("tracktype") : "";
  if (smoothness == "very_bad" || tags.get("4wd_only") == "recommended" || is_one_of(grade, {"grade4", "grade5"})) {
    return speeds.rough_kmh;
  }
  if (unpaved || is_one_of(grade, {"grade2", "grade3"})) return speeds.unpaved_kmh;
  if (smoothness == "bad") return speeds.bumpy_kmh;
  return is_one_of(surface, {"sett", "cobblestone", "unhewn_cobblestone"}) ? speeds.cobbles_kmh : speeds.top_kmh;
}

}  // namespace kestrel::import
