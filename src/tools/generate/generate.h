// Made-up countries for tests and benchmarks, as OpenStreetMap files. docs/maps.md describes them.
//
// Every fifth metro touches a larger one. A downtown is an unbroken grid of 56 m blocks, and arterials lie about 900 m
// apart, every fourth a dual carriageway. Below a million segments there is one metro for each 25,000, and from 20,000
// segments up the built map is within 10% of the size asked for. A test pins the output by hash, so that benchmarks
// always run on the same maps.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

namespace kestrel::generate {

constexpr uint64_t kMinSegments = 2'000;
constexpr uint64_t kMinContinentSegments = 100'000;
constexpr uint64_t kMaxSegments = 200'000'000;
constexpr uint32_t kMaxMetros = 1'000;

struct Options {
  // About how many directed segments the map has once it is imported.
  uint64_t segments = 0;
  // 0 gives 40, or fewer where 40 would be mere villages.
  uint32_t metros = 0;
  uint64_t seed = 1;
  // One square grid of two-way streets in place of metros: the worst case for a partition.
  bool grid = false;
  // Touching towns, villages and a mesh of country roads, in place of metros that only motorways join. Its size sets
  // the number of metros.
  bool continent = false;
  // Adds cycleways, bus lanes and contraflows, which leave the cars' map as it is.
  bool lanes = false;
};

struct Summary {
  uint32_t metros = 0;
  uint64_t nodes = 0;
  uint64_t ways = 0;
  uint64_t restrictions = 0;
};

// Hears how much is done, from 0 to 1, on one thread at a time.
using Progress = std::function<void(double done)>;

// Writes a file sorted by type and id: XML if its name ends in ".osm", and otherwise PBF. The same options give the
// same file on any number of threads. Throws a Failure, and then leaves an earlier file of that name as it was.
Summary generate_map(const Options& options, const std::filesystem::path& file, const Progress& progress = {});

}  // namespace kestrel::generate
