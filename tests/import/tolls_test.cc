#include <gmock/gmock.h>

#include "import/drawn_osm.h"

namespace kestrel::import {
namespace {

// The directions that pay, on a way with a node in its middle.
std::string tolled(std::string_view way, std::string_view node, Profile profile = Profile::kCar) {
  const Streets streets = DrawnOsm{{"A X B"}}.way("AXB", way).node('X', node).import({}, {profile});
  const bool is_cut = streets.has("AX");
  return std::string{streets.segment(is_cut ? "BX" : "BA").has_toll ? "<" : ""} +
         (streets.segment(is_cut ? "AX" : "AB").has_toll ? ">" : "");
}

TEST(Tolls, ABoothOrGantryCountsUnlessItIsFree) {
  EXPECT_EQ(tolled("", "barrier=toll_booth"), "<>");
  EXPECT_EQ(tolled("", "barrier=lift_gate;toll_booth"), "<>");
  EXPECT_EQ(tolled("", "highway=toll_gantry,direction=forward"), ">");
  EXPECT_EQ(tolled("toll=yes,toll:forward=no", "barrier=toll_booth"), "<");
  EXPECT_EQ(tolled("", "barrier=toll_booth,toll=no"), "");
  EXPECT_EQ(tolled("", "barrier=toll_booth", Profile::kBicycle), "");
  EXPECT_EQ(tolled("toll=yes,toll:motorcycle=no", "barrier=toll_booth", Profile::kMotorbike), "");
}

TEST(Tolls, ABoothForOtherVehiclesCountsForNothing) {
  EXPECT_EQ(tolled("", "highway=toll_gantry,toll:hgv=yes"), "");
  EXPECT_EQ(tolled("toll=no,toll:hgv=yes", "highway=toll_gantry"), "");
  EXPECT_EQ(tolled("toll=no,toll:motorcar=no", "highway=toll_gantry"), "");
}

TEST(Tolls, TheRoadToABoothIsFreeUpToItsLastNode) {
  const Streets lone = DrawnOsm{{"A P X Q B"}}.way("APXQB").node('X', "barrier=toll_booth").import();
  ASSERT_TRUE(lone.has("AP"));
  EXPECT_FALSE(lone.segment("AP").has_toll);
  EXPECT_TRUE(lone.segment("PX").has_toll);
  const Streets bridge = DrawnOsm{{"A X B"}}.way("AX").way("XB", "toll=yes").node('X', "barrier=toll_booth").import();
  EXPECT_FALSE(bridge.segment("AX").has_toll);
}

TEST(Tolls, OneAtSomeHoursCountsIfItIsForTheVehicle) {
  EXPECT_EQ(tolled("toll=no,toll:conditional=yes @ (07:00-19:00)", ""), "<>");
  EXPECT_EQ(tolled("toll:conditional=yes @ (weight>7.5)", ""), "");
  EXPECT_EQ(tolled("toll:motorcar=no,toll:conditional=yes @ (07:00-19:00)", ""), "");
}

}  // namespace
}  // namespace kestrel::import
