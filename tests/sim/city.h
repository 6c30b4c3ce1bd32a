#pragma once

#include "support/maps.h"
#include "tools/sim/world.h"

namespace kestrel::test {

constexpr int64_t kNoon = 1'800'014'400'000;

// A grid of 6 km by 6 km in several regions. Every fifth road is a main road, and some have lights.
inline const sim::Places& city() {
  static const map::Map map = [] {
    constexpr uint32_t kSide = 60;
    map::RoadNetwork network = grid_network(kSide, kSide);
    for (map::Segment& segment : network.segments) {
      const auto on_main = [&](JunctionId id) { return id.value / kSide % 5 == 0; };
      if (on_main(segment.tail) && on_main(segment.head)) segment.road_class = map::RoadClass::kSecondary;
      if (on_main(segment.head) && segment.head.value % 5 == 0) segment.flags |= map::Segment::kSignal;
    }
    return make_map(std::move(network), {.region_segments = 4000});
  }();
  static const sim::Places places{map};
  return places;
}

}  // namespace kestrel::test
