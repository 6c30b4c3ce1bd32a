#include <gmock/gmock.h>

#include "base/random.h"
#include "import/read_osm.h"
#include "prepare/bisect.h"
#include "prepare/coarsen.h"
#include "prepare/flow.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "support/temp_dir.h"
#include "tools/generate/generate.h"

namespace kestrel::prepare {
namespace {

using map::Map;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

template <typename SideOf>
int64_t capacity_of(const CutGraph& graph, SideOf side_of) {
  int64_t capacity = 0;
  for (Node node = 0; node < graph.size(); ++node) {
    for (const CutGraph::Arc arc : graph.arcs_of(node)) {
      if (side_of(node) == kLeft && side_of(arc.head) == kRight) capacity += arc.capacity;
    }
  }
  return capacity;
}

int64_t least_cut_of_all(const CutGraph& graph, const Flow& flow) {
  int64_t least = std::numeric_limits<int64_t>::max();
  for (uint32_t subset = 0; subset < 1U << graph.size(); ++subset) {
    least = std::min(least, capacity_of(graph, [&](Node node) {
                       return (flow.is_free(node) ? (subset >> node & 1) != 0 : flow.is_terminal(kLeft, node)) ? kLeft
                                                                                                               : kRight;
                     }));
  }
  return least;
}

TEST(Flow, EqualsTheLeastCutAsTerminalsGrow) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const CutGraph graph = CutGraph::of(test::random_network(seed, 12));
    Random random{seed};
    Flow flow{graph};
    for (int step = 0; step < 6; ++step) {
      const Side side = step % 2 == 0 ? kLeft : kRight;
      const Node node = random.below(graph.size());
      if (!flow.is_free(node) || flow.reaches(side, node)) continue;
      flow.add_terminal(side, node);
      flow.saturate(side);
      ASSERT_EQ(flow.value(), least_cut_of_all(graph, flow)) << "seed " << seed;
      ASSERT_EQ(flow.value(), capacity_of(graph, [&](Node at) { return flow.reaches(side, at) ? side : other(side); }));
    }
  }
}

TEST(Bisect, HalvesAGridAcrossItsWidth) {
  const CutGraph graph = CutGraph::of(test::grid_network(40, 10));
  const std::vector<Side> sides = bisect(graph);
  EXPECT_EQ(capacity_of(graph, [&](Node node) { return sides[node]; }), 20);
  EXPECT_EQ(std::ranges::count(sides, kLeft), 200);
}

TEST(Bisect, HalvesALargeGridAcrossItsWidthToo) {
  const CutGraph graph = CutGraph::of(test::grid_network(600, 300));
  const std::vector<Side> sides = bisect(graph);
  EXPECT_EQ(capacity_of(graph, [&](Node node) { return sides[node]; }), 600);
  EXPECT_NEAR(std::ranges::count(sides, kLeft), 90'000, 3000);
}

TEST(Coarsen, KeepsTheJunctionsCountAndTheSizeOfEveryCut) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const CutGraph graph = CutGraph::of(test::random_network(seed, 400));
    const Coarsened coarse = coarsen(graph);
    EXPECT_LT(3 * coarse.graph.size(), graph.size());
    Random random{seed};
    std::vector<Side> sides;
    for (Node cluster = 0; cluster < coarse.graph.size(); ++cluster) {
      EXPECT_EQ(coarse.graph.weight(cluster), std::ranges::count(coarse.cluster_of, cluster));
      sides.push_back(random.chance(0.5) ? kLeft : kRight);
    }
    EXPECT_EQ(capacity_of(coarse.graph, [&](Node cluster) { return sides[cluster]; }),
              capacity_of(graph, [&](Node node) { return sides[coarse.cluster_of[node]]; }));
  }
}

// Square towns with blocks of 100 m, in a row from west to east.
class Country {
 public:
  // Returns the junctions along the town's west and east edges.
  std::array<std::vector<JunctionId>, 2> add_town(uint32_t width, double west_m) {
    std::array<std::vector<JunctionId>, 2> edges;
    for (uint32_t index = 0; index < width * width; ++index) {
      const uint32_t column = index % width;
      const uint32_t row = index / width;
      const JunctionId id = builder_.add_junction(plane_.to_coordinate({west_m + column * 100, row * 100.0}));
      if (column > 0) builder_.add_road(JunctionId{id.value - 1}, id);
      if (row > 0) builder_.add_road(JunctionId{id.value - width}, id);
      if (column == 0) edges[0].push_back(id);
      if (column == width - 1) edges[1].push_back(id);
    }
    return edges;
  }

  void join(JunctionId one, JunctionId other) { builder_.add_road(one, other); }
  Map build(const BuildOptions& options = {}) { return test::make_map(std::move(builder_).finish(), options); }

 private:
  Plane plane_{Coordinate::from_degrees(10, 45)};
  test::NetworkBuilder builder_;
};

std::vector<uint32_t> region_junctions(const Map& map) {
  std::vector<uint32_t> sizes;
  for (const RegionId id : map.regions()) sizes.push_back(map.region(id).junctions.size());
  return sizes;
}

TEST(Regions, ARiverIsTheFirstCutButNoBorder) {
  Country country;
  const JunctionId west_bank = country.add_town(50, 0)[1][25];
  country.join(west_bank, country.add_town(40, 5200)[0][25]);
  const Map map = country.build();
  EXPECT_THAT(region_junctions(map), ElementsAre(4100));
  EXPECT_THAT(map.cell(CellId{1}).junctions.size(), testing::AnyOf(2500, 1600));
}

TEST(Regions, TownsApartAreRegionsHoweverUneven) {
  Country country;
  const auto city = country.add_town(100, 0);
  const auto town = country.add_town(15, 30'000);
  for (const size_t row : {0, 7, 14}) country.join(city[1][row], town[0][row]);
  country.add_town(20, 90'000);
  EXPECT_THAT(region_junctions(country.build()), UnorderedElementsAre(10'000, 225, 400));
}

TEST(Regions, AnIsletGoesWithTheNearestTown) {
  Country country;
  country.add_town(20, 0);
  country.add_town(2, 10'000);
  country.add_town(3, 80'000);
  country.add_town(30, 90'000);
  EXPECT_THAT(region_junctions(country.build()), UnorderedElementsAre(404, 909));
}

TEST(Regions, TheCapSplitsAMetroEvenly) {
  EXPECT_THAT(region_junctions(test::make_map(test::grid_network(60, 30), {.region_segments = 4000})),
              ElementsAre(900, 900));
}

TEST(Regions, AnIsletInASplitMetroGoesWithTheRoadsAroundIt) {
  Country country;
  const JunctionId west_bank = country.add_town(30, 0)[1][15];
  country.join(west_bank, country.add_town(30, 3100)[0][15]);
  country.add_town(2, 2050);
  country.add_town(2, 4050);
  EXPECT_THAT(region_junctions(country.build({.region_segments = 4000})), ElementsAre(904, 904));
}

TEST(Regions, GeneratedMetrosAreRegions) {
  const test::TempDir folder;
  generate::generate_map({.segments = 60'000, .metros = 2}, folder / "map.osm.pbf");
  const Map map = test::make_map(import::read_osm(folder / "map.osm.pbf").network);
  ASSERT_EQ(map.regions().size(), 2);
  EXPECT_LE(map.exits(RegionId{0}).size(), 4);
}

TEST(Regions, PortoIsOne) {
  const auto file = test::real_data("maps/porto.osm.pbf");
  if (!file) GTEST_SKIP();
  EXPECT_EQ(test::make_map(import::read_osm(*file).network).regions().size(), 1);
}

}  // namespace
}  // namespace kestrel::prepare
