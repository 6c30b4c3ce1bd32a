#include <gmock/gmock.h>

#include "import/drawn_osm.h"

namespace kestrel::import {
namespace {

// The directions that pay, on a way with a node in its middle.
std::string tolled(std::string_view way, std::string_view node, Profile profile = Profile::kCar) {
  const Streets streets = DrawnOsm{{"A X B"}}.way("AXB", way).node('X', node).import({}, {profile});
  const auto pays = [&](bool is_reversed) {
    return std::ranges::any_of(streets.network.segments, [&](const map::Segment& segment) {
      return segment.has_toll && segment.has(map::Segment::kReversed) == is_reversed;
    });
  };
  return std::string{pays(true) ? "<" : ""} + (pays(false) ? ">" : "");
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

TEST(Tolls, ABoothThatChargesAVehicleCountsWhateverItsWaySaysOfOthers) {
  EXPECT_EQ(tolled("toll:hgv=yes", "barrier=toll_booth,toll=yes"), "<>");
  EXPECT_EQ(tolled("toll:hgv=yes", "barrier=toll_booth,toll:conditional=yes @ (07:00-19:00)"), "<>");
  EXPECT_EQ(tolled("toll=no,toll:bicycle=no", "barrier=toll_booth,toll=yes"), "<>");
  EXPECT_EQ(tolled("toll=yes", "barrier=toll_booth,toll:bicycle=yes", Profile::kBicycle), "<>");
}

TEST(Tolls, AVehicleThatABridgeFreesPaysNothingAtItsBooth) {
  DrawnOsm osm{{"A X B"}};
  osm.way("AX").way("XB", "toll=yes,toll:motorcycle=no").node('X', "barrier=toll_booth,toll=yes");
  const Streets streets = osm.import({}, {Profile::kMotorbike});
  EXPECT_FALSE(streets.segment("AX").has_toll);
  EXPECT_FALSE(streets.segment("BX").has_toll);
}

TEST(Tolls, TheRoadToABoothIsFree) {
  const Streets bridge = DrawnOsm{{"A X B"}}.way("AX").way("XB", "toll=yes").node('X', "barrier=toll_booth").import();
  EXPECT_FALSE(bridge.segment("AX").has_toll);
  const Streets lone = DrawnOsm{{"A X B"}}.way("AX").way("XB").node('X', "barrier=toll_booth").import();
  EXPECT_FALSE(lone.segment("AX").has_toll);
}

TEST(Tolls, ALongRoadHasItsTollOnlyBesideTheBooth) {
  const Streets streets = DrawnOsm{{"A       P X N       B"}}.way("APXNB").node('X', "barrier=toll_booth").import();
  ASSERT_EQ(streets.route('A', 'B'), "AXXB");
  for (const char* free : {"AX", "XA", "XB", "BX"}) EXPECT_FALSE(streets.segment(free).has_toll);
  EXPECT_TRUE(streets.segment("XX").has_toll);
  EXPECT_NEAR(streets.segment("XX").length_cm, 1300, 2);
  EXPECT_EQ(streets.turning_s("AXXB"), 0);
  EXPECT_FALSE(streets.allow("AXA"));
}

TEST(Tolls, OneAtSomeHoursCountsIfItIsForTheVehicle) {
  EXPECT_EQ(tolled("toll=no,toll:conditional=yes @ (07:00-19:00)", ""), "<>");
  EXPECT_EQ(tolled("toll:conditional=yes @ (weight>7.5)", ""), "");
  EXPECT_EQ(tolled("toll:motorcar=no,toll:conditional=yes @ (07:00-19:00)", ""), "");
}

}  // namespace
}  // namespace kestrel::import
