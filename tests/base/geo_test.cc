#include "base/geo.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(Geo, ADegreeOfLatitudeIs111Kilometres) {
  EXPECT_NEAR(distance_m(Coordinate::from_degrees(-8, 41), Coordinate::from_degrees(-8, 42)), 111195, 1);
}

TEST(Geo, APlaneCrossesTheAntimeridian) {
  const Coordinate west = Coordinate::from_degrees(179.999, 0);
  const Coordinate east = Coordinate::from_degrees(-179.999, 0);
  const Metres step = Plane{west}.to_metres(east);
  EXPECT_NEAR(step.east, 222.4, 0.1);
  EXPECT_EQ(Plane{west}.to_coordinate(step), east);
  EXPECT_NEAR(heading_between(west, east), 90, 1e-9);
}

TEST(Geo, ReadsAPlaceLongitudeFirst) {
  EXPECT_EQ(parse_place("-8.61, 41.15").value(), Coordinate::from_degrees(-8.61, 41.15));
  for (const char* text : {"", "-8.61", "-8.61,41.15,90", "0,91", "nan,0", "west,north"}) {
    EXPECT_FALSE(parse_place(text)) << text;
  }
}

TEST(Geo, HeadingsWrapAtNorth) { EXPECT_DOUBLE_EQ(heading_difference(350, 10), 20); }

TEST(Geo, NanIsOutOfRange) { EXPECT_FALSE(Coordinate::in_range(std::nan(""), 0)); }

}  // namespace
}  // namespace kestrel
