#include <gtest/gtest.h>

#include "import/drawn_osm.h"

namespace kestrel::import {
namespace {

DrawnOsm crossroads(std::string_view tags = "") {
  return DrawnOsm{{"  N  ",  //
                   "W X E",  //
                   "  S  "}}
      .way("WXE", tags)
      .way("NXS", tags);
}

TEST(Turns, CostMoreAcrossOncomingTraffic) {
  const Streets right_hand = crossroads().import();
  EXPECT_EQ(right_hand.turning_s("SXN"), 0);
  EXPECT_NEAR(*right_hand.turning_s("SXE"), 3, 0.01);
  EXPECT_NEAR(*right_hand.turning_s("SXW"), 6, 0.01);
  const Streets left_hand = crossroads().import(true);
  EXPECT_NEAR(*left_hand.turning_s("SXE"), 6, 0.01);
  EXPECT_NEAR(*left_hand.turning_s("SXW"), 3, 0.01);
}

TEST(Turns, AreFreeWhereARoadMerelyGoesOn) {
  const Streets streets = DrawnOsm{{"A B", "  C"}}.way("AB").way("BC").import();
  EXPECT_EQ(streets.turning_s("ABC"), 0);
  EXPECT_FALSE(streets.allow("ABA"));
}

TEST(Turns, CarsTurnBackAtDeadEndsAndAtJunctionsOfSlowRoads) {
  EXPECT_EQ(crossroads().import().turning_s("XNX"), 15);
  EXPECT_EQ(crossroads().import().turning_s("NXN"), 30);
  EXPECT_FALSE(crossroads("highway=trunk").import().allow("NXN"));
  EXPECT_EQ(DrawnOsm{{"A B C"}}.way("AB").way("CB", "oneway=yes").import().turning_s("ABA"), 15);
  EXPECT_EQ(DrawnOsm{{"A B C"}}.way("AB").way("BC", "highway=service").import().turning_s("ABA"), 15);
}

TEST(Turns, RoundaboutsTellTheSideOfTheRoad) {
  const auto with_ring = [](std::string_view ring) {
    return DrawnOsm{{"    N  ",  //
                     "A W   E",  //
                     "    S  "}}
        .way("AW")
        .way(ring, "junction=roundabout")
        .import();
  };
  EXPECT_TRUE(with_ring("WNESW").network.drives_on_left);
  EXPECT_FALSE(with_ring("WSENW").network.drives_on_left);
  EXPECT_EQ(with_ring("WSENW").turning_s("WWW"), 0);
  EXPECT_TRUE(with_ring("WSENW").allow("AWWA"));
}

TEST(Signals, DelayOnlyThoseWhoFaceThem) {
  EXPECT_EQ(crossroads().node('X', "highway=traffic_signals").import().turning_s("SXN"), 4);
  DrawnOsm osm{{"A s B C"}};
  const Streets streets =
      osm.way("AsB").way("BC").node('s', "highway=traffic_signals,traffic_signals:direction=forward").import();
  EXPECT_TRUE(streets.segment("AB").has(map::Segment::kSignal));
  EXPECT_FALSE(streets.segment("BA").has(map::Segment::kSignal));
}

TEST(Barriers, StopCarsUnlessTheyOpenOrAllowThem) {
  const auto route_past = [](std::string_view tags) {
    return DrawnOsm{{"A X B"}}.way("AXB").node('X', tags).import().route('A', 'B');
  };
  EXPECT_EQ(route_past("barrier=bollard"), "");
  EXPECT_EQ(route_past("barrier=bollard,motorcar=yes"), "AB");
  EXPECT_EQ(route_past("barrier=gate"), "AB");
  EXPECT_EQ(route_past("barrier=toll_booth"), "AB");
  EXPECT_EQ(route_past("barrier=gate,access=private"), "");
  EXPECT_EQ(route_past("barrier=gate,locked=yes"), "");
}

TEST(Barriers, CanBeDrivenUpToFromBothSides) {
  const Streets streets = DrawnOsm{{"A X B"}}.way("AXB").node('X', "barrier=block").import();
  EXPECT_TRUE(streets.allow("AXA"));
  EXPECT_TRUE(streets.allow("BXB"));
}

}  // namespace
}  // namespace kestrel::import
