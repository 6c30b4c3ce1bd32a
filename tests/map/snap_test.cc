#include "map/placing/snap.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "map/geometry.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "support/town.h"

namespace kestrel::map {
namespace {

using test::Town;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr float kNorth = 0;
constexpr float kEast = 90;
constexpr float kWest = 270;

// The names of the segments that a pin at a mark snaps to.
std::vector<std::string> roads_for(const Town& town, char mark, Pin pin = {}) {
  pin.place = town.place(mark);
  const Snap placed = snap(town.map(), pin);
  std::vector<std::string> names;
  for (const Position position : placed.positions()) names.push_back(town.name(position.segment));
  return names;
}

test::TownOptions with_rows_of(double row_m, std::function<void(std::string_view, Segment&)> edit = {}) {
  return {.row_m = row_m, .edit = std::move(edit)};
}

TEST(Snap, WithoutAHeadingTakesBothDirections) {
  const Town town{R"(
    A---B
     1)",
                  with_rows_of(10)};
  const Snap placed = snap(town.map(), {.place = town.place('1')});
  EXPECT_THAT(roads_for(town, '1'), UnorderedElementsAre("AB", "BA"));
  EXPECT_NEAR(placed.distance_m, 10, 0.02);
  for (const Position position : placed.positions()) {
    EXPECT_NEAR(position.offset / 65535.0, town.name(position.segment) == "AB" ? 0.25 : 0.75, 0.001);
    EXPECT_LT(distance_m(pose_at(town.map(), position).place, placed.place), 0.03);
  }
}

TEST(Snap, AHeadingPicksTheDirectionUnlessItIsCrosswise) {
  const Town town{"A-1-B"};
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast}), ElementsAre("AB"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kWest + 50}), ElementsAre("BA"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kNorth + 10}), UnorderedElementsAre("AB", "BA"));
}

TEST(Snap, TakesBothOfTwoRoadsOnOneLineThatAreDrawnInOppositeDirections) {
  const Plane plane{Coordinate::from_degrees(10, 45)};
  Random random{1};
  for (int round = 0; round < 20; ++round) {
    const Metres end{random.uniform(-300, 300), random.uniform(100, 400)};
    test::NetworkBuilder builder;
    const JunctionId one = builder.add_junction(plane.to_coordinate({}));
    const JunctionId other = builder.add_junction(plane.to_coordinate(end));
    builder.add_road(one, other);
    builder.add_road(other, one);
    const Map map = test::make_map(std::move(builder).finish());
    for (int point = 0; point < 100; ++point) {
      const double share = random.uniform(0.25, 0.75);
      Pin pin{plane.to_coordinate({share * end.east + random.uniform(-15, 15), share * end.north})};
      ASSERT_EQ(snap(map, pin).count, 4) << round;
      pin.heading = heading_between(map.junction(one), map.junction(other)) + random.uniform(0, 20);
      ASSERT_EQ(snap(map, pin).count, 2) << round;
    }
  }
}

TEST(Snap, APinThatKnowsItsRoadStaysOnItWithinItsRadius) {
  const Town town{R"(
    A-1-B
    |   |
    C---D)"};
  const Position road = town.position("CD", 0.5);
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast, .road = road}), ElementsAre("CD"));
  EXPECT_THAT(roads_for(town, '1', {.road = road}), UnorderedElementsAre("CD", "DC"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast, .radius_m = 90, .road = road}), ElementsAre("AB"));
}

TEST(Snap, AHeadingPicksTheCarriageway) {
  const Town town{R"(
    A--<--B
    |  1  |
    |     |
    |     |
    C-->--D)",
                  with_rows_of(6)};
  EXPECT_THAT(roads_for(town, '1'), ElementsAre("BA"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast}), ElementsAre("CD"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kWest}), ElementsAre("BA"));
}

TEST(Snap, AWrongHeadingDoesNotSendThePinToAFarRoad) {
  const Town town{R"(
    A--1<-B
    |     |
    C-->--D)"};
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast}), ElementsAre("BA"));
}

TEST(Snap, AtAFlyoverAPickupIsOnTheStreetAndADriverFollowsTheHeading) {
  const auto motorway = [](std::string_view name, Segment& segment) {
    if (name == "AB" || name == "BA") segment.road_class = RoadClass::kMotorway;
  };
  const Town town{R"(
    E---C
    |   |
    A--1+---B
        |
        D)",
                  {.column_m = 8, .edit = motorway}};
  EXPECT_THAT(roads_for(town, '1'), UnorderedElementsAre("CD", "DC"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast}), ElementsAre("AB"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kNorth}), ElementsAre("DC"));
}

TEST(Snap, APickupAboveATunnelIsOnTheSurface) {
  const auto tunnel = [](std::string_view name, Segment& segment) {
    if (name == "AB" || name == "BA") segment.flags |= Segment::kTunnel;
  };
  const Town town{R"(
    A--1--B
    |     |
    C-----D)",
                  with_rows_of(12, tunnel)};
  EXPECT_THAT(roads_for(town, '1'), UnorderedElementsAre("CD", "DC"));
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast}), ElementsAre("AB"));
}

TEST(Snap, ReachesAsFarAsTheRadius) {
  const Town town{R"(
    A---B

      1)"};
  EXPECT_NEAR(snap(town.map(), {.place = town.place('1')}).distance_m, 100, 0.1);
  EXPECT_THAT(roads_for(town, '1', {.radius_m = 101}), UnorderedElementsAre("AB", "BA"));
  EXPECT_THAT(roads_for(town, '1', {.radius_m = 99}), IsEmpty());
}

TEST(Snap, TheEndsOfTheEarthAreOffTheMap) {
  const Town town{"A-B"};
  for (const auto& [lon, lat] : {std::pair{0, 0}, {180, 90}, {-180, -90}, {180, 0}}) {
    EXPECT_FALSE(snap(town.map(), {.place = Coordinate::from_degrees(lon, lat), .radius_m = 1e30}).placed());
  }
}

TEST(Snap, AvoidsATinyIslandUnlessNothingElseIsNear) {
  const Town town{R"(
    A-B-C-D-E                    H-2-I

    F-1-G)"};
  EXPECT_EQ(snap(town.map(), {.place = town.place('1')}).place, town.place('B'));
  EXPECT_THAT(roads_for(town, '1', {.radius_m = 50}), UnorderedElementsAre("FG", "GF"));
  EXPECT_THAT(roads_for(town, '2'), UnorderedElementsAre("HI", "IH"));
}

TEST(Snap, ARealIslandKeepsItsRoads) {
  const Town town{R"(
    A-B-C-D-E

    F-1-G-H-I)"};
  EXPECT_THAT(roads_for(town, '1'), UnorderedElementsAre("FG", "GF"));
}

TEST(Snap, AvoidsAOneWayRoadWithNoWayOut) {
  const Town town{R"(
    A---B---C
    |
    D-1>E)"};
  EXPECT_THAT(roads_for(town, '1', {.heading = kEast}), ElementsAre("AB"));
}

TEST(Snap, CurbTakesTheDirectionWithThePinOnTheKerbSide) {
  constexpr std::string_view kDrawing = R"(
      1
    A-3-B
      2)";
  const Town right{kDrawing, with_rows_of(5)};
  EXPECT_THAT(roads_for(right, '1', {.curb = true}), ElementsAre("BA"));
  EXPECT_THAT(roads_for(right, '2', {.curb = true}), ElementsAre("AB"));
  EXPECT_THAT(roads_for(right, '3', {.curb = true}), UnorderedElementsAre("AB", "BA"));
  const Town left{kDrawing, {.row_m = 5, .drives_on_left = true}};
  EXPECT_THAT(roads_for(left, '1', {.curb = true}), ElementsAre("AB"));
}

TEST(Snap, AJunctionGivesAllItsRoads) {
  const Town town{R"(
    A-B>C
      | |
      D-E)"};
  EXPECT_THAT(roads_for(town, 'B'), UnorderedElementsAre("AB", "BA", "BC", "BD", "DB"));
}

// Like roads_for, for a pin that is some metres east and north of a mark.
std::vector<std::string> roads_beside(const Town& town, char mark, Metres away, Pin pin = {}) {
  pin.place = Plane{town.place(mark)}.to_coordinate(away);
  const Snap placed = snap(town.map(), pin);
  std::vector<std::string> names;
  for (const Position position : placed.positions()) names.push_back(town.name(position.segment));
  return names;
}

constexpr std::string_view kCrossroads = R"(
      N-F
      | |
    W-X-E
      v |
      S-G)";

TEST(Snap, APickupAFewMetresFromAJunctionGetsAllItsRoads) {
  const Town town{kCrossroads};
  for (const Metres away : {Metres{0, -0.06}, {0, -5.9}, {2, 2}, {-5, 1}}) {
    EXPECT_THAT(roads_beside(town, 'X', away), UnorderedElementsAre("WX", "XW", "NX", "XN", "EX", "XE", "XS"));
  }
  EXPECT_THAT(roads_beside(town, 'X', {0, -6.1}), ElementsAre("XS"));
  EXPECT_THAT(roads_beside(town, 'X', {0, -0.06}, {.rule = &kFirstSnapRule}), ElementsAre("XS"));
  EXPECT_THAT(roads_beside(town, 'X', {0, -5}, {.radius_m = 4}), ElementsAre("XS"));
}

TEST(Snap, ADriverJustPastAJunctionMayStillTurnThere) {
  const Town town{kCrossroads};
  for (const Metres away : {Metres{-3, 0}, {3, 0}, {0, 3}}) {
    EXPECT_THAT(roads_beside(town, 'X', away, {.heading = kEast + 20}), UnorderedElementsAre("WX", "XE"));
  }
  EXPECT_THAT(roads_beside(town, 'X', {7, 0}, {.heading = kEast}), ElementsAre("XE"));
}

TEST(Snap, CurbAtACornerKeepsTheDirectionsThatPassIt) {
  const Town town{kCrossroads};
  EXPECT_THAT(roads_beside(town, 'X', {3, 4}, {.curb = true}), UnorderedElementsAre("EX", "XW", "XN", "XS"));
}

TEST(Snap, JunctionsAFewMetresApartCountAsOne) {
  const Town town{R"(
    A-<-B-<-C
    |   |   |
    D->-E->-F)",
                  with_rows_of(2)};
  EXPECT_THAT(roads_for(town, 'B'), UnorderedElementsAre("CB", "BA", "DE", "EF", "BE", "EB"));
  EXPECT_THAT(roads_for(town, 'B', {.heading = kEast}), UnorderedElementsAre("DE", "EF"));
}

TEST(Snap, AJunctionDoesNotStartATripOnItsPrivateRoad) {
  const auto fence = [](std::string_view name, Segment& segment) {
    if (name == "XS") segment.flags |= Segment::kDestinationOnly;
  };
  const Town town{kCrossroads, {.edit = fence}};
  EXPECT_THAT(roads_beside(town, 'X', {0, -3}), UnorderedElementsAre("WX", "XW", "NX", "XN", "EX", "XE"));
}

TEST(Snap, NoCarWaitsOnAFerryAMotorwayOrAFlyover) {
  struct Kind {
    RoadClass road_class;
    uint16_t flags;
    // From that road to the street.
    double street_m;
    const char* with_heading;
  };
  for (const Kind kind : {Kind{RoadClass::kFerry, 0, 90, "CD"},
                          {RoadClass::kMotorway, 0, 90, "AB"},
                          {RoadClass::kTrunk, Segment::kBridge, 90, "AB"},
                          {RoadClass::kPrimary, Segment::kNoStopping, 90, "AB"},
                          {RoadClass::kPrimary, Segment::kTunnel, 90, "AB"},
                          {RoadClass::kPrimary, Segment::kBridge, 18, "AB"},
                          {RoadClass::kTrunk, Segment::kLink, 18, "AB"}}) {
    const auto edit = [&](std::string_view name, Segment& segment) {
      if (name != "AB" && name != "BA") return;
      segment.road_class = kind.road_class;
      segment.flags |= kind.flags;
    };
    const Town town{R"(
      A---1---B
      |       |
      C-------D)",
                    with_rows_of(kind.street_m / 2, edit)};
    EXPECT_THAT(roads_for(town, '1'), UnorderedElementsAre("CD", "DC"));
    EXPECT_THAT(roads_for(town, '1', {.heading = kEast}), ElementsAre(kind.with_heading));
    EXPECT_THAT(roads_for(town, '1', {.radius_m = 10}), UnorderedElementsAre("AB", "BA"));
  }
}

TEST(Snap, APinBesideALongStraightRoadGetsItsNearestPlaceAllAlong) {
  const Town town{"A\n \\\n  B", {.column_m = 617, .row_m = 331}};
  const Plane plane{town.place('A')};
  const Metres along = plane.to_metres(town.place('B'));
  for (const double aside_m : {20, 140}) {
    double worst_m = 0;
    for (int step = 2000; step < 8000; ++step) {
      const Coordinate place = plane.to_coordinate({along.east * step / 10'000, along.north * step / 10'000 + aside_m});
      const Plane near{place};
      const Metres a = near.to_metres(town.place('A')), b = near.to_metres(town.place('B'));
      const Snap placed = snap(town.map(), {place, 180});
      for (const Coordinate got : {placed.place, pose_at(town.map(), placed.positions()[0]).place}) {
        const auto [east, north] = near.to_metres(got);
        const double ahead_m2 = east * (b.east - a.east) + north * (b.north - a.north);
        worst_m = std::max(worst_m, std::abs(ahead_m2) / std::hypot(along.east, along.north));
      }
    }
    EXPECT_LT(worst_m, 0.1) << aside_m;
  }
}

}  // namespace
}  // namespace kestrel::map
