#include "prepare/build_map.h"

#include <gmock/gmock.h>
#include <tbb/global_control.h>
#include <tbb/task_arena.h>

#include <set>

#include "support/maps.h"

namespace kestrel::prepare {
namespace {

using map::Map;
using map::Segment;

// Names each segment, and then each turn, without the ids that a build changes.
template <typename Way, typename Turns>
std::multiset<std::string> describe(std::span<const Segment> segments, Way way_of, Turns turns_of) {
  std::vector<std::string> names;
  int copy = 0;
  for (const Segment& segment : segments) {
    copy = segment.has(Segment::kCopy) ? copy + 1 : 0;
    names.push_back(fmt::format("{} copy {} flags {} speed {} length {}", way_of(segment), copy,
                                segment.flags & ~Segment::kIsland, segment.free_flow.code, segment.length_cm));
  }
  std::multiset<std::string> lines{names.begin(), names.end()};
  for (size_t from = 0; from < names.size(); ++from) {
    for (const map::Turn turn : turns_of(SegmentId{from})) {
      lines.insert(fmt::format("{} to {} in {}", names[from], names[turn.to.value], turn.cost_ms));
    }
  }
  return lines;
}

TEST(BuildMap, KeepsEverySegmentAndTurn) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const map::RoadNetwork network = test::random_network(seed);
    const Map map = test::make_map(network, {.region_segments = 100});
    const auto old_way = [&](const Segment& segment) {
      const map::Road& road = network.roads[segment.road];
      return fmt::format("{} {} {} {}", road.osm_way, network.point_nodes[road.first_point + 1],
                         network.junctions[segment.tail].x, network.junctions[segment.head].y);
    };
    const auto new_way = [&](const Segment& segment) {
      return fmt::format("{} {} {} {}", map.road(segment.road).osm_way, map.point_nodes(segment.road)[1],
                         map.junction(segment.tail).x, map.junction(segment.head).y);
    };
    EXPECT_EQ(describe(network.segments, old_way, [&](SegmentId id) { return network.turns_of(id); }),
              describe(map.arrays().segments, new_way, [&](SegmentId id) { return map.turns(id); }))
        << "seed " << seed;
  }
}

void expect_nested_cells(const Map& map, uint32_t leaf_junctions) {
  EXPECT_EQ(map.cell(CellId{0}).junctions.size(), map.junctions().size());
  for (const CellId id : map.cells()) {
    const map::Cell& cell = map.cell(id);
    EXPECT_FALSE(cell.junctions.empty());
    if (cell.is_leaf()) {
      EXPECT_LE(cell.junctions.size(), leaf_junctions);
      continue;
    }
    EXPECT_EQ(cell.left, id.next());
    EXPECT_EQ(map.cell(cell.left).junctions.first, cell.junctions.first);
    EXPECT_EQ(map.cell(cell.left).junctions.last, map.cell(cell.right).junctions.first);
    EXPECT_EQ(map.cell(cell.right).junctions.last, cell.junctions.last);
  }
}

void expect_borders(const Map& map, RegionId region) {
  std::vector<SegmentId> entries;
  std::vector<SegmentId> exits;
  for (const SegmentId id : map.segments()) {
    const bool starts_here = map.region(region).junctions.contains(map.segment(id).tail);
    const bool ends_here = map.region(region).junctions.contains(map.segment(id).head);
    EXPECT_EQ(map.region_of(id) == region, starts_here);
    if (starts_here != ends_here) (starts_here ? exits : entries).push_back(id);
  }
  EXPECT_TRUE(std::ranges::equal(map.entries(region), entries));
  EXPECT_TRUE(std::ranges::equal(map.exits(region), exits));
}

TEST(BuildMap, CellsNestAndRegionsCoverTheMap) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const BuildOptions options{.region_segments = 1 + seed * seed / 8, .leaf_junctions = 1 + seed % 16};
    const Map map = test::make_map(test::random_network(seed, 1 + seed * 4), options);
    expect_nested_cells(map, options.leaf_junctions);
    JunctionId covered{0};
    for (const RegionId id : map.regions()) {
      const map::Region& region = map.region(id);
      EXPECT_EQ(std::exchange(covered, region.junctions.last), region.junctions.first);
      EXPECT_EQ(map.cell(region.cell).junctions.size(), region.junctions.size());
      EXPECT_TRUE(region.segments.size() <= options.region_segments || region.junctions.size() == 1);
      expect_borders(map, id);
    }
    EXPECT_EQ(covered, map.junctions().last);
  }
}

TEST(BuildMap, GivesTheSameBytesOnAnyNumberOfThreads) {
  const map::RoadNetwork network = test::random_network(1, 50'000);
  const auto id_on = [&](int threads) {
    const tbb::global_control allowed{tbb::global_control::max_allowed_parallelism, static_cast<size_t>(threads)};
    return tbb::task_arena{threads}.execute([&] { return test::make_map(network, {.region_segments = 20'000}).id(); });
  };
  EXPECT_EQ(id_on(1), id_on(7));
}

TEST(BuildMap, CopesWithJunctionsAllInOnePlace) {
  const Map map = test::make_map(test::grid_network(20, 20, 0));
  expect_nested_cells(map, 16);
}

TEST(BuildMap, RefusesANetworkWithNoRoads) { EXPECT_THROW(test::make_map({}), Failure); }

}  // namespace
}  // namespace kestrel::prepare
