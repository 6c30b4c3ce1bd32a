// Steps on imported roads, which have signs.
#include "directions/steps.h"

#include <gmock/gmock.h>

#include "import/drawn_osm.h"
#include "support/maps.h"

namespace kestrel::import {
namespace {

using testing::ElementsAre;

// What is said between the departure and the arrival, on a drive through these junctions.
std::vector<std::string> words_along(const DrawnOsm& osm, std::string_view junctions, Profile profile = Profile::kCar) {
  const Streets streets = osm.import({}, {profile});
  const map::Map map = test::make_map(streets.network);
  directions::Leg leg;
  for (; junctions.size() > 1; junctions.remove_prefix(1)) {
    const map::Segment& wanted = streets.segment(junctions.substr(0, 2));
    SegmentId id{0};
    while (map.junction(map.segment(id).tail) != streets.network.junctions[wanted.tail] ||
           map.junction(map.segment(id).head) != streets.network.junctions[wanted.head])
      id = id.next();
    leg.push_back({id, directions::pieces_of(map, id, 0, map::Position::kEnd)});
  }
  std::vector<std::string> said;
  for (const auto& [step, line] : steps_of(map, leg)) {
    said.push_back(fmt::format("{} {}|{}|{}|{}{}", step.type(),
                               step.exit() > 0 ? std::to_string(step.exit()) : step.modifier(), step.name(),
                               step.destinations(), step.exits(), step.rotary_name()));
  }
  return {said.begin() + 1, said.end() - 1};
}

TEST(Steps, AnExitIsToldByItsSignsOrElseByTheRoadThatItLeadsTo) {
  for (const bool is_signed : {true, false}) {
    DrawnOsm osm{{"A   B       C", "D       E   F"}};
    osm.node('B', "highway=motorway_junction,ref=7")
        .way("ABC", "highway=motorway,ref=A 1")
        .way("DEF", "highway=motorway,ref=A 2,name=Ring")
        .way("BE",
             is_signed ? "highway=motorway_link,oneway=yes,destination=Braga" : "highway=motorway_link,oneway=yes");
    EXPECT_THAT(words_along(osm, "ABEF"),
                ElementsAre(is_signed ? "off ramp slight right||Braga|7" : "off ramp slight right||A 2: Ring|7",
                            "merge slight right|Ring||"));
  }
}

TEST(Steps, ARoundaboutIsToldWithItsNameAndTheRoadThatLeavesIt) {
  DrawnOsm osm{{"    E", "A B   D F", "    C", "    G"}};
  osm.way("AB", "name=In").way("BCDEB", "junction=roundabout,name=Circus").way("DF", "name=Out").way("CG");
  EXPECT_THAT(words_along(osm, "ABCDF"), ElementsAre("rotary 2|Out||Circus", "exit roundabout slight right|Out||"));
}

TEST(Steps, ASlipRoadOffAStreetIsTold) {
  DrawnOsm osm{{"A   B       C", "            E"}};
  osm.way("ABC", "highway=primary,name=Avenue").way("BE", "highway=primary_link,oneway=yes");
  EXPECT_THAT(words_along(osm, "ABE"), ElementsAre("turn slight right|||"));
}

TEST(Steps, ALinkThatEndsOnATwoWayTrunkRoadIsATurn) {
  DrawnOsm osm{{"A   B   C", "D   E"}};
  osm.way("ABC", "highway=trunk,name=Main");
  for (const char* link : {"DB", "EB"}) osm.way(link, "highway=trunk_link,oneway=yes");
  EXPECT_THAT(words_along(osm, "EBC"), ElementsAre("turn right|Main||"));
  EXPECT_THAT(words_along(osm, "EBA"), ElementsAre("turn left|Main||"));
  EXPECT_THAT(words_along(osm, "DBC"), ElementsAre("turn slight right|Main||"));
}

TEST(Steps, LeavingARoadThatGoesOnIsToldThoughTheNextHasNoName) {
  for (const auto& [first, onward, taken] :
       {std::array{"highway=primary", "highway=primary", "highway=residential"},
        {"highway=primary,name=Main", "highway=secondary,name=Main", "highway=primary"}}) {
    DrawnOsm osm{{"        D", "A   B   C"}};
    const bool bends = std::string_view{taken} == "highway=primary";
    osm.way("AB", first).way(bends ? "BC" : "BD", onward).way(bends ? "BD" : "BC", taken);
    EXPECT_THAT(words_along(osm, bends ? "ABD" : "ABC"),
                ElementsAre(bends ? "turn slight left|||" : "turn slight right|||"));
  }
}

TEST(Steps, CrossingAMainRoadIsNotTold) {
  DrawnOsm osm{{"  D", "A B C", "  E"}};
  EXPECT_THAT(words_along(osm.way("ABC").way("DBE", "highway=primary,name=Main"), "ABC"), ElementsAre());
}

TEST(Steps, EachBranchOfAForkHasItsOwnWords) {
  DrawnOsm osm{{"          C", "A B       D", "          E"}};
  osm.way("AB").way("BC").way("BD").way("BE");
  EXPECT_THAT(words_along(osm, "ABC"), ElementsAre("fork slight left|||"));
  EXPECT_THAT(words_along(osm, "ABD"), ElementsAre("fork straight|||"));
  EXPECT_THAT(words_along(osm, "ABE"), ElementsAre("fork slight right|||"));
}

TEST(Steps, ABranchBetweenTwoIsNotStraightIfAnotherIsStraighter) {
  DrawnOsm osm{{"A B       C", "          D", "          E"}};
  osm.way("ABC").way("BD").way("BE", "highway=service");
  EXPECT_THAT(words_along(osm, "ABD"), ElementsAre("fork slight right|||"));
}

TEST(Steps, ARampThatForksIsToldBySidesWhateverItLeadsOnto) {
  for (const char* right : {"highway=motorway", "highway=motorway_link"}) {
    DrawnOsm osm{{"          C", "A B", "          D"}};
    osm.way("AB", "highway=motorway_link").way("BC", "highway=motorway").way("BD", right);
    EXPECT_THAT(words_along(osm, "ABC"), ElementsAre("fork slight left|||"));
    EXPECT_THAT(words_along(osm, "ABD"), ElementsAre("fork slight right|||"));
  }
}

TEST(Steps, ACyclistIsToldWhereToWalkAndWhereToRideAgain) {
  DrawnOsm osm{{"A B C D"}};
  osm.way("AB", "name=Long").way("BC", "name=Long,oneway=-1").way("CD", "name=Long");
  EXPECT_THAT(words_along(osm, "ABCD", Profile::kBicycle),
              ElementsAre("notification straight|Long||", "notification straight|Long||"));
}

TEST(Steps, ACyclistIsToldToWalkInTheHoursWhenAStreetMayNotBeRidden) {
  const auto mode_at = [](map::Speed speed, std::string_view tags) {
    const map::Map map = test::make_map(DrawnOsm{{"A B"}}.way("AB", tags).import({}, {Profile::kBicycle}).network);
    const SegmentId id{0};
    const directions::Leg leg{{id, directions::pieces_of(map, id, 0, map::Position::kEnd),
                               map.segment(id).length_cm / 100.0, map.weight(id, speed).ms()}};
    return steps_of(map, leg).front().words.mode();
  };
  constexpr std::string_view kTimed = "bicycle:conditional=dismount @ (10:00-18:00)";
  EXPECT_EQ(mode_at(map::kPushingSpeed, "bicycle=dismount"), "pushing bike");
  EXPECT_EQ(mode_at(map::kPushingSpeed, kTimed), "pushing bike");
  EXPECT_EQ(mode_at(map::Speed::from_kmh(5), kTimed), "cycling");
  EXPECT_EQ(mode_at(map::kPushingSpeed, ""), "cycling");
}

TEST(Steps, AnEntranceIsNoExitThoughABicycleMayBeWalkedThere) {
  DrawnOsm osm{{"    E", "A B   D F", "    C", "    G"}};
  osm.way("AB").way("BCDEB", "junction=roundabout").way("DF").way("GC", "oneway=yes");
  EXPECT_EQ(words_along(osm, "ABCDF", Profile::kBicycle).front(), "roundabout 1|||");
}

}  // namespace
}  // namespace kestrel::import
