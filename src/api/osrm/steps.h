// Turn-by-turn steps.
#pragma once

#include "api/osrm/leg.h"
#include "api/osrm/writer.h"

namespace kestrel::api::osrm {

// Writes a leg's steps as an array, from "depart" to "arrive".
void write_steps(Writer& json, const map::Map& map, const Leg& leg, std::string_view geometry_format);

// The two names that a leg follows furthest, in driving order.
std::string summary_of(const map::Map& map, const Leg& leg);

}  // namespace kestrel::api::osrm
