#include "ingest/intake/vehicle.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace kestrel::ingest {
namespace {

// Only as the whole name: a "business" sedan, a "minibus" and a "pickup truck" drive as cars do.
constexpr auto kNames = std::to_array<std::string_view>(
    {"foot", "onfoot", "walk",  "walker", "walking", "pedestrian", "running", "cycling", "cyclist",    "moto",
     "bus",  "coach",  "truck", "lorry",  "hgv",     "tractor",    "tram",    "train",   "boat",       "ferry",
     "ship", "drone",  "robot", "tuktuk", "trike",   "trolleybus", "pedelec", "segway",  "wheelchair", "twowheeler"});
// These take in "e-bike", "motorcycle", "kick scooter" and so on.
constexpr auto kEndings = std::to_array<std::string_view>({"bike", "cycle", "scooter", "moped", "rickshaw"});

}  // namespace

bool is_other_than_car(std::string_view vehicle) {
  if (vehicle.empty() || vehicle == "car") return false;
  const std::string name = simplified(vehicle);
  return std::ranges::count(kNames, name) > 0 ||
         std::ranges::any_of(kEndings, [&](std::string_view ending) { return name.ends_with(ending); });
}

}  // namespace kestrel::ingest
