#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/square.h"
#include "map/map.h"

namespace kestrel::traffic {

// Roads that tend to be slow together.
enum RoadGroup : uint8_t { kHighways, kMainRoads, kSideStreets, kRoadGroups };

inline RoadGroup group_of(map::RoadClass road_class) {
  if (road_class <= map::RoadClass::kTrunk) return kHighways;
  return road_class <= map::RoadClass::kTertiary ? kMainRoads : kSideStreets;
}

// A weighted mean that is still being summed.
struct Tally {
  void add(float value, float value_weight) {
    sum += value * value_weight;
    weight += value_weight;
  }
  void fade(float kept) {
    // What is too little to matter is dropped, before it becomes a denormal number and slows everything down.
    constexpr float kLeastWeight = 0.01F;
    kept *= static_cast<float>(weight > kLeastWeight);
    sum *= kept;
    weight *= kept;
  }
  float mean_with(float prior, float prior_weight) const {
    return (sum + prior * prior_weight) / (weight + prior_weight);
  }

  float sum = 0;
  float weight = 0;
};

// The pace to expect of a road with no probes: that of similar roads around it.
//
// The map's nested cells are the neighbourhoods. Evidence is summed up their tree, and each cell's pace is then its own
// mean, shrunk towards its parent's. So a busy district speaks for itself, and an empty one follows the city.
class Zones {
 public:
  using Paces = std::array<float, kRoadGroups>;

  struct Zone {
    // Counted from the region's first segment.
    uint32_t first_segment = 0;
    uint32_t end_segment = 0;
    uint32_t parent = 0;
    bool is_leaf = false;
    std::array<Tally, kRoadGroups> evidence{};
    Paces pace{1, 1, 1};
    // Of a leaf: where its roads start, and the time for which its evidence has yet to fade.
    std::vector<Square> squares;
    float unfaded_s = 0;
  };

  Zones(const map::Map& map, RegionId region);

  // Parents come before their children, and the leaves cover the region.
  std::span<Zone> all() { return zones_; }

  // Sets every zone's pace from the leaves' evidence, and clears the evidence.
  void settle();

 private:
  std::vector<Zone> zones_;
};

}  // namespace kestrel::traffic
