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
  const Streets left_hand = crossroads().import({.drives_on_left = true});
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

TEST(Turns, CarsTurnBackWhereRoomIsMappedForIt) {
  const auto with = [](std::string_view tags) { return DrawnOsm{{"A B C"}}.way("ABC").node('B', tags).import(); };
  for (const char* tags : {"highway=turning_circle", "highway=turning_loop", "highway=mini_roundabout"}) {
    EXPECT_EQ(with(tags).turning_s("ABA"), 15) << tags;
    EXPECT_EQ(with(tags).turning_s("ABC"), 0) << tags;
  }
  EXPECT_FALSE(with("highway=crossing").allow("ABA"));
}

// Two carriageways, `median_m` apart, that a street crosses at B and E.
Streets avenue(double median_m, bool bans_u_turn) {
  DrawnOsm osm{{"  N  ", "", "F E D", "A B C", "  S  "}};
  for (const char node : {'D', 'E', 'F'}) osm.move(node, {0, median_m - 100});
  for (const char* way : {"AB", "BC", "DE", "EF"}) osm.way(way, "highway=primary,oneway=yes");
  osm.way("SB").way("BE").way("EN");
  return (bans_u_turn ? osm.restriction("restriction=no_u_turn", {"AB", "BE", "EF"}) : osm).import();
}

TEST(Turns, NoCarTurnsBackWithinAMedian) {
  EXPECT_FALSE(avenue(15, false).allow("SBEB"));
  EXPECT_TRUE(avenue(15, false).allow("ABEF"));
  EXPECT_TRUE(avenue(60, false).allow("SBEB"));
  for (const double median_m : {15, 60}) EXPECT_FALSE(avenue(median_m, true).allow("ABEBEF")) << median_m;
}

TEST(Turns, AHairpinWhereCarriagewaysMergeIsAUTurn) {
  const auto merge = [](const std::string& kind) {
    DrawnOsm osm{{"B                    ", "                  M E", "A                    "}};
    return osm.way("AM", kind + ",oneway=yes").way("MB", kind + ",oneway=yes").way("ME", kind).import();
  };
  EXPECT_EQ(merge("highway=trunk").route('A', 'B'), "AMEMB");
  EXPECT_EQ(merge("highway=trunk_link").route('A', 'B'), "AMEMB");
  EXPECT_EQ(merge("highway=primary").turning_s("AMB"), 30);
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
  EXPECT_TRUE(with_ring("WNESW").network.drives_on_left(JunctionId{0}));
  EXPECT_FALSE(with_ring("WSENW").network.drives_on_left(JunctionId{0}));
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
  EXPECT_EQ(route_past("barrier=toll_booth"), "AXXB");
  EXPECT_EQ(route_past("barrier=gate,access=no"), "");
  EXPECT_EQ(route_past("barrier=gate,motor_vehicle=hgv"), "");
}

TEST(Barriers, CanBeDrivenUpToFromBothSides) {
  const Streets streets = DrawnOsm{{"A X B"}}.way("AXB").node('X', "barrier=block").import();
  EXPECT_TRUE(streets.allow("AXA"));
  EXPECT_TRUE(streets.allow("BXB"));
}

}  // namespace
}  // namespace kestrel::import
