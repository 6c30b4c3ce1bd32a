// The slow step: from roads in any order to a map file, with nested cells, regions and a spatial index.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

#include "map/layouts.h"
#include "map/road_network.h"

namespace kestrel::prepare {

// Told the step in hand and how much of it is done, from 0 to 1. Called from any thread, one call at a time.
using Progress = std::function<void(std::string_view step, double done)>;

struct BuildOptions {
  // No region has more segments, unless it is a single junction.
  uint32_t region_segments = 6'000'000;
  // No leaf cell has more junctions.
  uint32_t leaf_junctions = 16;
  // The layouts to store.
  std::vector<map::LayoutRecipe> layouts;
  Progress progress = [](std::string_view, double) {};
  // Given the finished file before it is put in place, and may throw to refuse it.
  std::function<void(const std::filesystem::path&)> check = [](const std::filesystem::path&) {};
};

// Writes `file` aside and renames it into place. The same network gives the same bytes on any number of threads.
// Junctions, roads and segments get new ids. In the network, a copy must come after its original, with no other
// original of the same tail between them. Throws a Failure if there are no roads or the file cannot be written.
void build_map(map::RoadNetwork network, const BuildOptions& options, const std::filesystem::path& file);

}  // namespace kestrel::prepare
