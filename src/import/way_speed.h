// How fast the law and the surface let a vehicle go.
#pragma once

#include <optional>

#include "import/tag_list.h"

namespace kestrel::import {

// The way's own limit, or else its zone's. `direction` is ":forward" or ":backward".
std::optional<double> limit_kmh(const Tags& tags, std::string_view direction);

// Whether an ordinary car may get stuck.
bool is_for_off_road_vehicles(const Tags& tags);

// Its top speed on a good road.
double highest_kmh_on_surface(const Tags& tags);

}  // namespace kestrel::import
