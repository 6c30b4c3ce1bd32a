// Turn-by-turn steps, in OSRM's words.
#pragma once

#include "directions/leg.h"

namespace kestrel::directions {

struct Step {
  // Lacks only its polyline.
  v1::Step words;
  std::vector<Coordinate> line;
};

// From "depart" to "arrive". Their times and lengths add up to the leg's.
std::vector<Step> steps_of(const map::Map& map, const Leg& leg);

// Gives each leg of a route that has its segment times its steps.
void add_steps(const map::Map& map, v1::RouteResponse& route);

// The two names that a leg follows furthest, in driving order.
std::string summary_of(const map::Map& map, const Leg& leg);

}  // namespace kestrel::directions
