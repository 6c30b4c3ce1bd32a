// Maps made by rule, for tests that need more than a drawing.
#pragma once

#include <cstdint>

#include "map/map.h"
#include "prepare/build_map.h"

namespace kestrel::test {

// Builds and opens a map. Its file is gone by the time this returns; call prepare::build_map to keep one.
map::Map make_map(map::RoadNetwork network, const prepare::BuildOptions& options = {});

// Two-way streets at 36 km/h between columns x rows junctions, with free turns and U-turns of 20 s.
map::RoadNetwork grid_network(uint32_t columns, uint32_t rows, double spacing_m = 100,
                              Coordinate south_west = Coordinate::from_degrees(10, 45));

// A nasty town: one-way and bent roads, loops, parallel roads, long links, dead ends, islands, lone junctions, banned
// and costly turns, copies of segments, and speeds from the lowest to the highest.
map::RoadNetwork random_network(uint64_t seed, uint32_t junctions = 200,
                                Coordinate centre = Coordinate::from_degrees(10, 45));

// A random_network of up to `max_junctions`, with leaves and regions of sizes that the seed picks, often tiny.
map::Map random_map(uint64_t seed, uint32_t max_junctions = 200);

}  // namespace kestrel::test
