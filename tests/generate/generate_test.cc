#include "tools/generate/generate.h"

#include <gtest/gtest.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "base/hash.h"
#include "generate/generated.h"
#include "map/connectivity/strong_components.h"
#include "map/map.h"
#include "prepare/build_map.h"
#include "tools/generate/land.h"

namespace kestrel::generate {
namespace {

using map::RoadClass;
using map::Segment;

uint64_t hash_of_xml(const Options& options) {
  const test::TempDir folder;
  generate_map(options, folder / "map.osm");
  return hash64((std::ostringstream{} << std::ifstream{folder / "map.osm"}.rdbuf()).str());
}

// The share of segments in the largest strong component. Those with copies are outside it by design, and left out.
double connected_share(const map::RoadNetwork& network) {
  const map::StrongComponents components = map::strong_components(network, [](SegmentId) { return true; });
  const uint32_t largest = std::ranges::max_element(components.sizes) - components.sizes.begin();
  const auto is_copy = [&](SegmentId id) {
    return network.segments.ids().contains(id) && network.segments[id].has(Segment::kCopy);
  };
  double connected = 0;
  double all = 0;
  for (const SegmentId id : network.segments.ids()) {
    if (is_copy(id) || is_copy(id.next())) continue;
    connected += components.of[id] == largest ? 1 : 0;
    all += 1;
  }
  return connected / all;
}

// Benchmarks of different versions are comparable only while these hold.
TEST(Generate, TheMapsAreFrozen) {
  EXPECT_EQ(hash_of_xml({.segments = 300'000, .metros = 3}), 10317330122660325815U);
  EXPECT_EQ(hash_of_xml({.segments = 10'000, .grid = true}), 279883819564768233U);
  EXPECT_EQ(hash_of_xml({.segments = 300'000, .continent = true}), 18180246791156350355U);
}

TEST(Generate, OnlyTheSeedChangesAMap) {
  const uint64_t on_one_thread = tbb::task_arena{1}.execute([] { return hash_of_xml({.segments = 50'000}); });
  EXPECT_EQ(hash_of_xml({.segments = 50'000}), on_one_thread);
  EXPECT_NE(hash_of_xml({.segments = 50'000, .seed = 2}), on_one_thread);
}

TEST(Generate, MapsAreAboutTheSizeAskedForAndInOnePiece) {
  const std::pair<Options, double> cases[] = {{{.segments = 2'000}, 0.25},
                                              {{.segments = 20'000}, 0.1},
                                              {{.segments = 40'000, .metros = 40}, 0.15},
                                              {{.segments = 200'000}, 0.07}};
  for (auto [options, tolerance] : cases) {
    for (options.seed = 1; options.seed <= 5; ++options.seed) {
      SCOPED_TRACE(fmt::format("{} segments, seed {}", options.segments, options.seed));
      const auto [network, report] = generate_and_import(options);
      EXPECT_NEAR(1.0 * network.segments.size() / options.segments, 1, tolerance);
      EXPECT_GT(connected_share(network), 0.99);
      EXPECT_EQ(report.text(), "");
    }
  }
}

TEST(Generate, ACountryHasEveryKindOfRoad) {
  const auto [network, report] = generate_and_import({.segments = 500'000, .metros = 3});
  for (const Segment::Flag flag :
       {Segment::kCopy, Segment::kSignal, Segment::kLink, Segment::kRoundabout, Segment::kTunnel, Segment::kBridge}) {
    EXPECT_TRUE(std::ranges::any_of(network.segments, [&](const Segment& road) { return road.has(flag); })) << flag;
  }
  for (const RoadClass kind : {RoadClass::kMotorway, RoadClass::kPrimary, RoadClass::kService}) {
    EXPECT_GT(std::ranges::count(network.segments, kind, [](const Segment& one) { return one.road_class; }), 500);
  }
  EXPECT_GT(report.restrictions, 500);
  EXPECT_FALSE(network.drives_on_left(JunctionId{0}));
}

TEST(Generate, MetrosFollowZipfsLawAndSomeTouch) {
  const Land land{20'000'000, 40, 1};
  const std::vector<Metro>& metros = land.metros();
  EXPECT_GT(metros[0].segments, 3'000'000);
  EXPECT_NEAR(1.0 * metros[0].segments / metros[9].segments, 10, 0.1);
  const auto touches_third = [&](const Metro& other) {
    return std::abs(other.centre - metros[2].centre) < other.radius + metros[2].radius;
  };
  EXPECT_TRUE(touches_third(metros[0]) || touches_third(metros[1]));
}

TEST(Generate, TheGridIsUnbroken) {
  const map::RoadNetwork network = generate_and_import({.segments = 4 * 25 * 24, .grid = true}).network;
  EXPECT_EQ(network.junctions.size(), 25 * 25);
  EXPECT_EQ(network.segments.size(), 4 * 25 * 24);
  EXPECT_EQ(connected_share(network), 1);
}

TEST(Continent, OnlyTheSeedChangesIt) {
  Options options{.segments = kMinContinentSegments, .continent = true};
  const uint64_t on_one_thread = tbb::task_arena{1}.execute([&] { return hash_of_xml(options); });
  EXPECT_EQ(hash_of_xml(options), on_one_thread);
  options.seed = 2;
  EXPECT_NE(hash_of_xml(options), on_one_thread);
}

TEST(Continent, IsAboutTheSizeAskedForAndInOnePiece) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    const uint64_t segments = seed * kMinContinentSegments;
    const auto [network, report] = generate_and_import({.segments = segments, .seed = seed, .continent = true});
    EXPECT_NEAR(1.0 * network.segments.size() / segments, 1, 0.07);
    EXPECT_GT(connected_share(network), 0.99);
    EXPECT_EQ(report.text(), "");
  }
}

// Borders grow with the root of the size, so 20 entries here stand for 100 at 12 million segments.
TEST(Continent, ItsRegionsHaveWideBorders) {
  const test::TempDir folder;
  prepare::build_map(generate_and_import({.segments = 480'000, .continent = true}).network,
                     {.region_segments = 240'000}, folder / "map");
  const map::Map map = map::Map::open(folder / "map");
  EXPECT_GE(map.regions().size(), 2);
  for (const RegionId id : map.regions()) EXPECT_GE(map.entries(id).size(), 20);
}

TEST(Generate, RefusesWhatItCannotMakeAndLeavesNoFile) {
  const test::TempDir folder;
  EXPECT_THROW(generate_map({.segments = 10}, folder / "a.osm.pbf"), Failure);
  EXPECT_THROW(generate_map({.segments = 5000, .metros = 40}, folder / "a.osm.pbf"), Failure);
  EXPECT_THROW(generate_map({.segments = 5000, .continent = true}, folder / "a.osm.pbf"), Failure);
  EXPECT_THROW(generate_map({.segments = 5000}, folder / "no/such.osm.pbf"), Failure);
  EXPECT_THROW(generate_map({.segments = 5000}, folder.path()), Failure);
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
}

}  // namespace
}  // namespace kestrel::generate
