#include "overlay/border_floor.h"

#include <cmath>
#include <numbers>

#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay {
namespace {

// A twentieth less than the Earth's, which leaves room for the rounding of lengths and weights.
constexpr double kRadiusM = 6'050'000;
constexpr double kLeastMsPerM = 3600 / map::Speed{UINT8_MAX}.kmh();

// In metres from the Earth's centre.
using Spot = std::array<double, 3>;

std::vector<Spot> heads_of(const map::Map& map, std::span<const SegmentId> segments) {
  std::vector<Spot> heads;
  for (const SegmentId id : segments) {
    const Coordinate head = map.crossing(id).head_place;
    const double lon = head.lon() * std::numbers::pi / 180, lat = head.lat() * std::numbers::pi / 180;
    heads.push_back(
        {kRadiusM * std::cos(lat) * std::cos(lon), kRadiusM * std::cos(lat) * std::sin(lon), kRadiusM * std::sin(lat)});
  }
  return heads;
}

}  // namespace

BorderCosts border_floor(const map::Map& map, RegionId region) {
  const std::vector<Spot> exits = heads_of(map, map.exits(region));
  BorderCosts floor;
  floor.lengths_cm.resize(map.entries(region).size() * exits.size());
  floor.times_ms.reserve(floor.lengths_cm.size());
  for (const Spot& from : heads_of(map, ordered_entries(map, region))) {
    for (const Spot& to : exits) {
      const double straight_m = std::hypot(to[0] - from[0], to[1] - from[1], to[2] - from[2]);
      floor.times_ms.push_back(std::max(1U, static_cast<uint32_t>(straight_m * kLeastMsPerM)));
    }
  }
  return floor;
}

}  // namespace kestrel::overlay
