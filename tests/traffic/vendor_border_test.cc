// A vendor dates each place that its roads touch, so no road there may keep the speed of probes that have stopped.
#include <gtest/gtest.h>

#include "traffic/expected.h"
#include "traffic/scene.h"

namespace kestrel::traffic {
namespace {

TEST(VendorBorder, ARoadThatBeginsInAnotherPlaceKeepsNoSpeedOfDeadProbes) {
  test::TownOptions options{.column_m = 1000};
  options.build.leaf_junctions = 2;
  Scene scene{"A-B----C-D", options};
  const test::Town& town = scene.town();
  ASSERT_NE(Square::at(town.place('B')), Square::at(town.place('C')));
  Expected expected{.vendor_squares = {Square::at(town.place('C'))}};
  expected.roads.resize(town.map().segments().size());
  scene.traffic().expect(expected);
  scene.add_stream({.route = "ABC", .phases = {{6, 1200}}}, 40, 10);
  scene.run_until(1600);
  ASSERT_LT(scene.kmh("BC"), 25);
  scene.run_until(2200);
  EXPECT_NEAR(scene.kmh("BC"), 36, 0.5);
}

}  // namespace
}  // namespace kestrel::traffic
