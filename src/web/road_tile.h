// Drawing a tile's roads. docs/live-map.md lists what a tile holds.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "web/atlas.h"

namespace kestrel::web {

// Gives a segment's speed now, if that is known.
using SpeedOf = std::function<std::optional<map::Speed>(SegmentId)>;

// Both give a vector tile with the one layer "roads". From Atlas::kStreetZoom on, each segment is a feature with its
// name. Below that, roads that look alike are one feature, and of those that overlap only the slowest is drawn.
std::string draw_speeds(const map::Map& map, const Atlas& atlas, TileId tile, const SpeedOf& speed_of);
std::string draw_cells(const map::Map& map, const Atlas& atlas, TileId tile);

}  // namespace kestrel::web
