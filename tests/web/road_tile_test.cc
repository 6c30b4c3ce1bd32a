#include "web/road_tile.h"

#include <gmock/gmock.h>

#include <protozero/pbf_reader.hpp>
#include <set>

#include "support/maps.h"
#include "support/town.h"

namespace kestrel::web {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// A feature as the format's specification reads it, with its points in widths of the tile. Text values are left out.
struct Feature {
  std::map<std::string, double> numbers;
  std::vector<TilePoint> points;
};

template <typename Read>
void for_each_field(protozero::data_view message, protozero::pbf_tag_type tag, Read read) {
  for (protozero::pbf_reader fields{message}; fields.next(tag);) read(fields);
}

std::vector<TilePoint> read_points(protozero::pbf_reader& field, double extent) {
  const auto packed = field.get_packed_uint32();
  std::vector<TilePoint> points;
  TilePoint pen;
  for (auto next = packed.begin(); next != packed.end();) {
    for (uint32_t count = *next++ >> 3; count > 0; --count) {
      pen.x += protozero::decode_zigzag32(*next++) / extent;
      pen.y += protozero::decode_zigzag32(*next++) / extent;
      points.push_back(pen);
    }
  }
  return points;
}

std::vector<Feature> decode(const std::string& tile) {
  protozero::data_view layer;
  double extent = 0;
  std::vector<std::string> keys;
  std::vector<double> values;
  for_each_field(tile, 3, [&](auto& field) { layer = field.get_view(); });
  for_each_field(layer, 5, [&](auto& field) { extent = field.get_uint32(); });
  for_each_field(layer, 3, [&](auto& field) { keys.push_back(field.get_string()); });
  for_each_field(layer, 4, [&](auto& field) {
    protozero::pbf_reader value = field.get_message();
    value.next();
    values.push_back(value.tag() == 3 ? value.get_double() : value.tag() == 6 ? value.get_sint64() : 0);
  });
  std::vector<Feature> features;
  for_each_field(layer, 2, [&](auto& field) {
    const protozero::data_view bytes = field.get_view();
    Feature& feature = features.emplace_back();
    for_each_field(bytes, 4, [&](auto& geometry) { feature.points = read_points(geometry, extent); });
    for_each_field(bytes, 2, [&](auto& tags) {
      const auto packed = tags.get_packed_uint32();
      const std::vector<uint32_t> pairs{packed.begin(), packed.end()};
      for (size_t i = 0; i < pairs.size(); i += 2) feature.numbers[keys.at(pairs[i])] = values.at(pairs[i + 1]);
    });
  });
  return features;
}

// -1 for a feature that lacks the key.
std::vector<double> values_of(const std::string& key, const std::string& tile) {
  std::vector<double> values;
  for (Feature& feature : decode(tile)) values.push_back(feature.numbers.try_emplace(key, -1).first->second);
  return values;
}

std::optional<map::Speed> unknown(SegmentId /*id*/) { return std::nullopt; }

TEST(Mercator, AgreesWithOpenStreetMapsTileNumbers) {
  EXPECT_EQ(TileId::at(Coordinate::from_degrees(13.4, 52.52), 10), (TileId{10, 550, 335}));
  EXPECT_EQ(TileId::at(Coordinate::from_degrees(180, -90), 2), (TileId{2, 3, 3}));
}

TEST(RoadTile, ShowsEachDirectionOfAStreetAndTheSlowerFromAfar) {
  const test::Town town{"A-B-C"};  // 36 km/h.
  const Atlas atlas{town.map()};
  const auto speed_of = [&](SegmentId id) {
    return id == town.segment("CB") ? map::Speed::closed() : map::Speed::from_kmh(id == town.segment("AB") ? 9 : 36);
  };
  const auto tile = [&](int zoom) {
    return draw_speeds(town.map(), atlas, TileId::at(town.place('B'), zoom), speed_of);
  };
  EXPECT_THAT(values_of("flow", tile(14)), UnorderedElementsAre(25, 100, 100, 0));
  EXPECT_THAT(values_of("kmh", tile(14)), UnorderedElementsAre(9, 36, 36, 0));
  EXPECT_THAT(values_of("flow", tile(13)), ElementsAre(25, 0));
}

TEST(RoadTile, DoesNotPassUnknownSpeedsOffAsFreeFlow) {
  const test::Town town{"A-B"};
  const std::string tile = draw_speeds(town.map(), Atlas{town.map()}, TileId::at(town.place('A'), 14), unknown);
  EXPECT_THAT(values_of("flow", tile), ElementsAre(-1, -1));
}

TEST(RoadTile, CutsARoadThatOnlyPassesThrough) {
  const test::Town town{"A->1-B", {.column_m = 5000}};
  const TileId tile = TileId::at(town.place('1'), 15);
  const std::vector<Feature> features = decode(draw_speeds(town.map(), Atlas{town.map()}, tile, unknown));
  ASSERT_EQ(features.size(), 1);
  ASSERT_EQ(features[0].points.size(), 2);
  EXPECT_EQ(features[0].points[0].x, -1.0 / 64);
  EXPECT_EQ(features[0].points[1].x, 1 + 1.0 / 64);
  EXPECT_NEAR(features[0].points[0].y, tile.project(town.place('1')).y, 0.001);
}

TEST(RoadTile, DrawsNoLineRoundTheWorldForARoadOverTheAntimeridian) {
  const test::Town town{"A-B", {.origin = Coordinate::from_degrees(179.9995, 45)}};
  EXPECT_THAT(decode(draw_cells(town.map(), Atlas{town.map()}, TileId{})), IsEmpty());
}

TEST(RoadTile, ShowsSmallerCellsFromNearer) {
  const map::Map map = test::make_map(test::grid_network(30, 30, 20));
  const Atlas atlas{map};
  const auto cells = [&](int zoom) {
    const std::vector<double> all = values_of("cell", draw_cells(map, atlas, TileId::at(atlas.downtown(), zoom)));
    return std::set(all.begin(), all.end()).size();
  };
  EXPECT_EQ(cells(10), 1);
  EXPECT_GT(cells(15), 4);
}

TEST(Atlas, LeavesOutLesserRoadsWhereATileWouldBeTooFull) {
  const auto edit = [](std::string_view name, map::Segment& segment) {
    if (name == "AB") segment.road_class = map::RoadClass::kPrimary;
  };
  const test::Town town{"A-B-C-D", {.edit = edit}};
  const Atlas atlas{town.map(), {}, /*segments_per_tile=*/5};
  EXPECT_THAT(atlas.segments_near(atlas.bounds(), 13), ElementsAre(town.segment("AB")));
  EXPECT_EQ(atlas.segments_near(atlas.bounds(), 14).size(), 6);
}

TEST(Atlas, FindsEverySegmentInTheTilesOfItsPoints) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const map::Map map = test::random_map(seed);
    const Atlas atlas{map};
    for (const SegmentId id : map.segments()) {
      for (const Coordinate point : map.points(map.segment(id).road)) {
        const std::vector<SegmentId> near = atlas.segments_near(TileId::at(point, 15).box(0), 15);
        ASSERT_TRUE(std::ranges::binary_search(near, map.original_of(id))) << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::web
