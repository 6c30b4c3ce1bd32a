#include "support/maps.h"

#include <array>

#include "base/random.h"
#include "support/network_builder.h"
#include "support/shifted_seed.h"
#include "support/temp_dir.h"

namespace kestrel::test {
namespace {

using Flow = NetworkBuilder::Flow;

class RandomTown {
 public:
  RandomTown(uint64_t seed, Coordinate centre) : random_(seed), plane_(centre) {}

  map::RoadNetwork make(uint32_t count) && {
    const auto columns = static_cast<uint32_t>(std::ceil(std::sqrt(count)));
    const auto metres_at = [&](uint32_t step) { return (step - columns / 2.0 + random_.uniform(-0.4, 0.4)) * 100; };
    for (uint32_t index = 0; index < count; ++index) {
      builder_.add_junction(plane_.to_coordinate({metres_at(index % columns), metres_at(index / columns)}));
    }
    const double street_chance = random_.uniform(0.55, 0.95);
    add_road(0, count - 1);
    for (uint32_t index = 0; index < count; ++index) {
      for (const uint32_t next : {(index + 1) % columns == 0 ? count : index + 1, index + columns}) {
        if (next >= count || !random_.chance(street_chance)) continue;
        add_road(index, next);
        if (random_.chance(0.05)) add_road(next, index);
      }
      if (random_.chance(0.04)) add_road(index, index);
      if (random_.chance(0.03)) add_road(index, random_.below(count));
    }
    return std::move(builder_).finish([&](const map::Segment&, const map::Segment&) { return turn_cost(); });
  }

 private:
  void add_road(uint32_t from, uint32_t to) {
    const Metres start = plane_.to_metres(builder_.network().junctions[JunctionId{from}]);
    const Metres end = plane_.to_metres(builder_.network().junctions[JunctionId{to}]);
    std::vector<Coordinate> bends(random_.below(3) + (from == to ? 2 : 0));
    for (size_t index = 0; index < bends.size(); ++index) {
      const double share = (index + 1.0) / (bends.size() + 1.0);
      bends[index] = plane_.to_coordinate({std::lerp(start.east, end.east, share) + random_.uniform(-20, 20),
                                           std::lerp(start.north, end.north, share) + random_.uniform(-20, 20)});
    }
    const Flow flow = random_.chance(0.7) ? Flow::kBothWays : random_.chance(0.5) ? Flow::kForward : Flow::kBackward;
    const auto road_class = static_cast<map::RoadClass>(random_.below(static_cast<int>(map::RoadClass::kFerry) + 1));
    const bool tunnel = random_.chance(0.05);
    for (const SegmentId id : builder_.add_road(JunctionId{from}, JunctionId{to}, flow, bends)) {
      map::Segment& segment = builder_.network().segments[id];
      segment.road_class = road_class;
      segment.free_flow = speed();
      if (tunnel) segment.flags |= map::Segment::kTunnel;
    }
    while (random_.chance(0.06)) builder_.add_copy();
  }

  map::Speed speed() {
    if (random_.chance(0.04)) return {static_cast<uint8_t>(random_.chance(0.5) ? 1 : 255)};
    return map::Speed::from_kmh(random_.uniform(10, 100));
  }

  std::optional<uint32_t> turn_cost() {
    if (random_.chance(0.1)) return std::nullopt;
    if (random_.chance(0.005)) return (1U << 24) - 1;
    return random_.chance(0.4) ? 0 : random_.below(20'000);
  }

  Random random_;
  Plane plane_;
  NetworkBuilder builder_;
};

}  // namespace

map::Map make_map(map::RoadNetwork network, const prepare::BuildOptions& options) {
  const TempDir folder;
  prepare::build_map(std::move(network), options, folder / "test.map");
  return map::Map::open(folder / "test.map");
}

map::RoadNetwork grid_network(uint32_t columns, uint32_t rows, double spacing_m, Coordinate south_west) {
  const Plane plane{south_west};
  NetworkBuilder builder;
  for (uint32_t row = 0; row < rows; ++row) {
    for (uint32_t column = 0; column < columns; ++column) {
      const JunctionId id = builder.add_junction(plane.to_coordinate({column * spacing_m, row * spacing_m}));
      if (column > 0) builder.add_road(JunctionId{id.value - 1}, id);
      if (row > 0) builder.add_road(JunctionId{id.value - columns}, id);
    }
  }
  return std::move(builder).finish();
}

map::RoadNetwork random_network(uint64_t seed, uint32_t junctions, Coordinate centre) {
  return RandomTown{shifted_seed(seed), centre}.make(junctions);
}

map::Map random_map(uint64_t seed, uint32_t max_junctions) {
  constexpr std::array<uint32_t, 6> kRegionSegments{3, 12, 40, 100, 300, 1'000'000};
  constexpr std::array<uint32_t, 5> kLeafJunctions{1, 2, 5, 16, 16};
  Random random{seed, 1};
  const uint32_t junctions = 1 + random.below(max_junctions);
  return make_map(random_network(seed, junctions),
                  {.region_segments = kRegionSegments[random.below(kRegionSegments.size())],
                   .leaf_junctions = kLeafJunctions[random.below(kLeafJunctions.size())]});
}

}  // namespace kestrel::test
