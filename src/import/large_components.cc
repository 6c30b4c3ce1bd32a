#include "import/large_components.h"

#include <boost/pending/disjoint_sets.hpp>

namespace kestrel::import {
namespace {

constexpr uint32_t kSmallestNetwork = 1000;

}  // namespace

std::vector<bool> large_components(const map::RoadNetwork& network, const map::StrongComponents& components,
                                   const map::TurnFilter& present) {
  // Of roads, so that copies are on the island of their original.
  boost::disjoint_sets_with_storage<> islands{network.roads.size()};
  std::vector<RoadId> road_in(components.sizes.size());
  for (const SegmentId from : network.segments.ids()) {
    const RoadId road = network.segments[from].road;
    if (components.of[from] != map::StrongComponents::kNone) road_in[components.of[from]] = road;
    for (const map::Turn& turn : network.turns_of(from)) {
      if (present(from, turn.to)) islands.union_set(road.value, network.segments[turn.to].road.value);
    }
  }
  std::vector<bool> large(road_in.size());
  std::vector<uint32_t> largest(network.roads.size(), map::StrongComponents::kNone);
  for (size_t component = 0; component < large.size(); ++component) {
    large[component] = components.sizes[component] >= kSmallestNetwork;
    uint32_t& best = largest[islands.find_set(road_in[component].value)];
    if (best == map::StrongComponents::kNone || components.sizes[component] > components.sizes[best]) best = component;
  }
  for (const uint32_t best : largest) {
    if (best != map::StrongComponents::kNone) large[best] = true;
  }
  return large;
}

}  // namespace kestrel::import
