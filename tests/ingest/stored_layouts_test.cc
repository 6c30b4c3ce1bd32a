// What `map build` stores must be what a node would build, as nodes with and without it must agree on every answer.
#include <gmock/gmock.h>
#include <tbb/task_arena.h>

#include <fstream>

#include "base/hash.h"
#include "ingest/owner/layouts.h"
#include "overlay/border_keeper.h"
#include "support/map_in_parts.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::ingest {
namespace {

std::vector<std::string_view> bytes_in(const map::Layout& layout) {
  std::vector<std::string_view> arrays;
  for (const auto& array : layout) arrays.emplace_back(array.data(), array.size());
  return arrays;
}

bool lies_in_file(const map::Map& map, const void* address) {
  return std::less{}(static_cast<const void*>(map.file_bytes().data()), address) &&
         std::less{}(address, static_cast<const void*>(map.file_bytes().end()));
}

map::Map town(uint64_t seed, std::vector<map::LayoutRecipe> layouts) {
  return test::make_map(test::random_network(seed, 1500), {.region_segments = 1500, .layouts = std::move(layouts)});
}

TEST(StoredLayouts, AreReadInPlaceAndEqualThoseThatANodeBuilds) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const map::Map with = town(seed, all_layouts()), without = town(seed, {});
    ASSERT_GT(with.regions().size(), 1);
    for (const map::LayoutRecipe& recipe : all_layouts()) {
      for (const RegionId region : with.regions()) {
        const map::Layout stored = recipe.of(with, region), built = recipe.of(without, region);
        EXPECT_TRUE(lies_in_file(with, stored.front().data()));
        EXPECT_TRUE(bytes_in(stored) == bytes_in(built)) << "seed " << seed << ", kind " << int(recipe.kind);
      }
    }
    EXPECT_EQ(tbb::task_arena{1}.execute([&] { return town(seed, all_layouts()).id(); }), with.id());
  }
}

TEST(StoredLayouts, OfAnotherVersionAreBuiltAgain) {
  std::vector<map::LayoutRecipe> others = all_layouts();
  for (map::LayoutRecipe& other : others) {
    ++other.version;
    other.build = [](const map::Map&, RegionId) { return map::make_layout(std::vector<uint32_t>(99, 7)); };
  }
  const map::Map foreign = town(1, others), own = town(1, all_layouts());
  for (const map::LayoutRecipe& recipe : all_layouts())
    EXPECT_TRUE(bytes_in(recipe.of(foreign, RegionId{1})) == bytes_in(recipe.of(own, RegionId{1})));
}

// If this fails, raise the version of the recipe that has changed, and enter its new hash. Maps that users have built
// would otherwise give nodes the old layout. The map is a generated town, built by release 0.10.0.
TEST(StoredLayouts, ChangeOnlyWithTheirVersions) {
  const map::Map map = map::Map::open(KESTREL_MAP_TEST_DATA "/version4.map");
  std::vector<std::string> found;
  for (const map::LayoutRecipe& recipe : all_layouts()) {
    uint64_t hash = 0;
    for (const RegionId region : map.regions()) {
      const map::Layout layout = recipe.of(map, region);
      for (const std::string_view array : bytes_in(layout)) hash = hash64(array, hash);
    }
    found.push_back(fmt::format("version {}: {:016x}", recipe.version, hash));
  }
  EXPECT_THAT(found, testing::ElementsAre("version 1: e89ae4b0d2c66ca2", "version 1: 94ce2294e7a1adbc",
                                          "version 1: 15a1fb1ce9eeda17", "version 1: e3c287e4a880f5e9"));
}

// Version 2 has the header of version 3.
void write_as_version_2(const map::Map& version3, const std::filesystem::path& file) {
  constexpr size_t kChecksumAt = 24 + 24 * 21;
  std::string bytes{version3.file_bytes()};
  bytes[8] = 2;
  const uint64_t checksum = hash64(std::string_view{bytes}.substr(0, kChecksumAt));
  bytes.replace(kChecksumAt, sizeof checksum, reinterpret_cast<const char*>(&checksum), sizeof checksum);
  std::ofstream{file} << bytes;
}

TEST(StoredLayouts, AreBuiltForMapsOfEveryReleasedFormat) {
  const test::TempDir folder;
  const std::filesystem::path data = KESTREL_MAP_TEST_DATA;
  write_as_version_2(map::Map::open(data / "version3.map"), folder / "version2.map");
  uint32_t version = 0;
  for (const auto& file :
       {data / "version1.map", folder / "version2.map", data / "version3.map", data / "version4.map"}) {
    const map::Map map = map::Map::open(file);
    EXPECT_EQ(map.version(), ++version);
    for (const RegionId region : map.regions()) {
      const IdRange<SegmentId> own = map.region(region).segments;
      EXPECT_EQ(overlay::BorderKeeper(map, region)
                    .update(std::vector(own.size(), map::Speed{60}), {}, nullptr)
                    .times_ms.size(),
                map.entries(region).size() * map.exits(region).size());
      const match::PieceGraph graph{map, region};
      const SegmentId first = map.original_of(own.first);
      EXPECT_EQ(graph.position_of(graph.spot_at({first, 0})).segment, first);
      EXPECT_GE(traffic::Corridors(map, region).segments().size(), own.size());
    }
    map::Predecessors predecessors{map};
    for (const SegmentId from : map.segments()) {
      for (const map::Turn& turn : map.turns(from)) EXPECT_EQ(std::ranges::count(predecessors.of(turn.to), from), 1);
    }
  }
}

TEST(StoredLayouts, OfAMapInPartsComeOnlyForHeldRegionsAndTheRolesThatReadThem) {
  using enum map::LayoutKind;
  const map::Map whole =
      test::make_map(test::grid_network(200, 200), {.region_segments = 50'000, .layouts = all_layouts()});
  const map::Map parts = test::in_parts(whole, nullptr, {kPieces, kCorridors});
  const RegionId held{1};
  parts.pager()->load(parts, held);
  size_t checked = 0;
  for (const map::StoredArray& array : parts.arrays().layouts) {
    // A page at its edge may be shared.
    if (array.bytes < 200'000) continue;
    const uint64_t middle = &parts.bytes_of(array)[array.bytes / 2] - parts.file_bytes().data();
    EXPECT_EQ(parts.pager()->present({middle, 1}).has_value(), array.region == held && array.kind <= kPredecessors);
    ++checked;
  }
  EXPECT_GE(checked, 12);
  const overlay::RegionLayout layout{parts, held};
  EXPECT_EQ(parts.pager()->file().status().faults, 0);
}

}  // namespace
}  // namespace kestrel::ingest
