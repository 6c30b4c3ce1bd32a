#include "map/geometry.h"

#include <gmock/gmock.h>

#include "map/lines.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::map {
namespace {

using testing::ElementsAre;

TEST(Geometry, APathRunsFromItsStartToItsEnd) {
  const test::Town town{R"(
    A-1-B
        |
    D-2-C)"};
  std::vector<Coordinate> line;
  append_path_points(town.map(), {{town.segment("AB"), town.segment("BC"), town.segment("CD")}}, 32768, 32768, line);
  ASSERT_EQ(line.size(), 4);
  EXPECT_LT(distance_m(line[0], town.place('1')), 0.02);
  EXPECT_EQ(line[1], town.place('B'));
  EXPECT_EQ(line[2], town.place('C'));
  EXPECT_LT(distance_m(line[3], town.place('2')), 0.02);
  EXPECT_NEAR(pose_at(town.map(), town.position("CD", 0.5)).heading, 270, 0.01);
}

TEST(Geometry, PartOfABentRoadIsAsLongAsItsShare) {
  const Map map = test::random_map(3);
  for (const SegmentId id : map.segments()) {
    std::vector<Coordinate> line;
    append_path_points(map, {&id, 1}, 10000, 50000, line);
    double length_m = 0;
    for (size_t index = 1; index < line.size(); ++index) length_m += distance_m(line[index - 1], line[index]);
    EXPECT_NEAR(length_m, (part_cm(map.segment(id), 50000) - part_cm(map.segment(id), 10000)) / 100.0, 0.1);
    EXPECT_EQ(pose_at(map, {id, 0}).place, map.junction(map.segment(id).tail));
    EXPECT_EQ(pose_at(map, {id, Position::kEnd}).place, map.junction(map.segment(id).head));
  }
}

TEST(Geometry, ThePolynomialIsTheCosine) {
  for (int degrees = -800; degrees <= 800; ++degrees)
    EXPECT_NEAR(cos_degrees(degrees), std::cos(degrees * kRadiansPerDegree), 3e-7);
  for (int lat = -90; lat <= 90; ++lat)
    EXPECT_NEAR(squeeze_at(lat * 10'000'000), std::cos(lat * kRadiansPerDegree), 3e-7);
}

TEST(Polyline, MatchesGooglesExample) {
  const std::vector line{Coordinate::from_degrees(-120.2, 38.5), Coordinate::from_degrees(-120.95, 40.7),
                         Coordinate::from_degrees(-126.453, 43.252)};
  EXPECT_EQ(encode_polyline(line, 5), "_p~iF~ps|U_ulLnnqC_mqNvxq`@");
  EXPECT_EQ(decode_polyline("_p~iF~ps|U_ulLnnqC_mqNvxq`@", 5).value(), line);
}

TEST(Polyline, SurvivesTheLongestSteps) {
  const Coordinate low = Coordinate::from_degrees(-180, -90);
  const Coordinate high = Coordinate::from_degrees(180, 90);
  EXPECT_THAT(decode_polyline(encode_polyline({{low, high, low}})).value(), ElementsAre(low, high, low));
}

TEST(Polyline, RefusesBadText) {
  for (const char* text : {"_p~iF", "_p~iF~ps|", "a b", "~~~~~~~~~~~~~~~~??", "~~~~~~??"}) {
    EXPECT_FALSE(decode_polyline(text).has_value()) << text;
  }
}

TEST(Polyline, RoundsHalvesAwayFromZeroForNumbersOfEveryLength) {
  std::vector<Coordinate> line, rounded;
  for (int32_t tens = 1; tens < 90'000'000; tens *= 2) {
    for (const int32_t sign : {1, -1}) {
      line.insert(line.end(), {{sign * (tens * 10 - 5), sign * (tens * 10 - 6)}, {0, 0}});
      rounded.insert(rounded.end(), {{sign * tens * 10, sign * (tens - 1) * 10}, {0, 0}});
    }
  }
  EXPECT_EQ(decode_polyline(encode_polyline(line)).value(), rounded);
}

}  // namespace
}  // namespace kestrel::map
