#include <gmock/gmock.h>

#include <fstream>

#include "closures/nearest_open.h"
#include "import/drawn_osm.h"
#include "import/vehicle.h"
#include "map/hours/timed_rules.h"
#include "map/placing/snap.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "tools/generate/generate.h"

namespace kestrel::import {
namespace {

using enum Profile;

// A letter for each profile: its initial if it may go that way, "w" if it is walked, and else a dot.
std::string users_of(const DrawnOsm& osm, std::string_view junctions) {
  std::string users;
  for (const Profile profile : kProfiles) {
    const Streets streets = osm.import({}, {profile});
    const std::string_view first = junctions.substr(0, 2);
    users += !streets.has(first) || !streets.allow(junctions) ? '.'
             : streets.kmh(first) <= map::kPushingSpeed.kmh() ? 'w'
                                                              : name_of(profile).front();
  }
  return users;
}

DrawnOsm one_way_with(std::string_view tags, Coordinate origin = Coordinate::from_degrees(-8, 41)) {
  DrawnOsm osm{{"A B C"}, origin};
  osm.way("AB", tags).way("BC");
  return osm;
}

using Cases = std::initializer_list<std::pair<const char*, const char*>>;

TEST(Profiles, EachHasItsOwnRoads) {
  for (const auto& [tags, users] : Cases{{"highway=residential", "ctmb"},
                                         {"highway=cycleway", "...b"},
                                         {"highway=path", "...b"},
                                         {"highway=path,motorcycle=yes", "..mb"},
                                         {"highway=path,sac_scale=alpine_hiking", "...."},
                                         {"highway=track", "...b"},
                                         {"highway=footway", "...w"},
                                         {"highway=footway,bicycle=yes", "...b"},
                                         {"highway=footway,bicycle=no", "...."},
                                         {"highway=footway,footway=sidewalk", "...."},
                                         {"highway=footway,access=no", "...."},
                                         {"highway=steps", "...w"},
                                         {"highway=cycleway,bicycle=dismount", "...w"},
                                         {"highway=motorway", "ctm."},
                                         {"highway=motorway_link,access=yes", "ctm."},
                                         {"highway=motorway,motorcycle=no", "ct.."},
                                         {"highway=motorway,bicycle=yes", "ctmb"},
                                         {"highway=trunk", "ctmb"},
                                         {"highway=trunk,motorroad=yes", "ctm."},
                                         {"bicycle=no", "ctm."},
                                         {"bicycle=use_sidepath", "ctm."},
                                         {"motorcar=no", "..mb"},
                                         {"motor_vehicle=no", "...b"},
                                         {"vehicle=no", "...w"},
                                         {"access=no", "...."},
                                         {"access=no,psv=yes", ".t.."},
                                         {"access=no,psv=yes,taxi=no", "...."},
                                         {"access=no,bus=yes", "...."},
                                         {"motor_vehicle=taxi", ".t.b"},
                                         {"highway=busway", "...."},
                                         {"highway=busway,taxi=yes", ".t.."},
                                         {"lanes=2,lanes:psv=2,motorcycle=yes,bicycle=yes", ".tmb"},
                                         {"lanes=2,lanes:bus=2", "...w"},
                                         {"maxwidth=1.2", "..mb"},
                                         {"lanes=2,lanes:bus=2,cycleway=lane", "...b"},
                                         {"highway=service,bus=designated,cycleway=share_busway", "...b"},
                                         {"route=ferry,motorcar=no", "...b"},
                                         {"route=ferry,motorcar=no,motorcycle=yes", "..mb"},
                                         {"route=ferry,foot=yes,motorcar=yes", "ctmb"},
                                         {"route=ferry,foot=yes,motorcar=yes,motorcycle=no", "ct.b"},
                                         {"route=ferry,foot=yes", "...b"}}) {
    EXPECT_EQ(users_of(one_way_with(tags), "AB"), users) << tags;
  }
}

TEST(Profiles, AContraflowTagLeavesAStreetOpenToThroughTraffic) {
  for (const auto& [profile, tags] :
       {std::pair{kTaxi, "oneway=yes,psv=opposite"}, {kBicycle, "oneway=yes,bicycle=opposite"}}) {
    EXPECT_EQ(Vehicle::of(profile).access_named("opposite"), Access::kYes);
    EXPECT_TRUE(one_way_with(tags).import({}, {profile}).allow("ABC")) << tags;
  }
}

TEST(Profiles, OneWaysHaveTheirExceptions) {
  for (const auto& [tags, users] :
       Cases{{"oneway=yes", "...w"},
             {"oneway=yes,sidewalk=no", "...."},
             {"oneway=yes,foot=no", "...."},
             {"junction=roundabout", "...."},
             {"oneway=yes,oneway:bicycle=no", "...b"},
             {"oneway=yes,cycleway=opposite", "...b"},
             {"oneway=yes,cycleway:left=opposite_lane", "...b"},
             {"oneway=yes,cycleway:left=lane,cycleway:left:oneway=-1", "...b"},
             {"oneway=yes,cycleway:right=lane", "...w"},
             {"oneway=yes,cycleway:left=no,cycleway:left:oneway=no", "...w"},
             {"oneway=yes,cycleway:left=separate,cycleway:left:oneway=-1", "...w"},
             {"oneway=yes,lanes=2,lanes:psv:backward=1,oneway:bicycle=no", ".t.b"},
             {"oneway=yes,lanes=2,lanes:psv:backward=1,cycleway:left=opposite_share_busway", ".t.b"},
             {"lanes=2,bus:lanes:backward=designated,cycleway=lane", "...b"},
             {"lanes=2,bus:lanes:backward=designated,cycleway:right=lane,cycleway:right:oneway=yes", "...w"},
             {"oneway=yes,oneway:psv=no", ".t.w"},
             {"oneway=yes,lanes:psv:backward=1", ".t.w"},
             {"oneway=yes,oneway:motorcycle=no", "..mw"},
             {"oneway:motor_vehicle=yes", "...b"}}) {
    EXPECT_EQ(users_of(one_way_with(tags), "BA"), users) << tags;
  }
}

TEST(Profiles, ACycleLanesOneWayGoesByHowTheWayIsDrawn) {
  EXPECT_EQ(users_of(one_way_with("oneway=-1,cycleway:left=lane,cycleway:left:oneway=-1"), "AB"), "...w");
  EXPECT_EQ(users_of(one_way_with("oneway=-1,cycleway:right=lane,cycleway:right:oneway=yes"), "AB"), "...b");
}

TEST(Profiles, ABicycleIsWalkedInTheHoursWhenItMayNotBeRidden) {
  for (const auto& [tags, at_noon] : Cases{{"highway=pedestrian,bicycle:conditional=yes @ (20:00-08:00)", "walked"},
                                           {"bicycle:conditional=dismount @ (10:00-18:00)", "walked"},
                                           {"oneway:conditional=-1 @ (10:00-18:00)", "walked"},
                                           {"vehicle:conditional=no @ (10:00-18:00)", "walked"},
                                           {"vehicle:conditional=no @ (10:00-18:00),foot=no", "closed"},
                                           {"bicycle:conditional=no @ (10:00-18:00)", "closed"},
                                           {"access:conditional=no @ (10:00-18:00)", "closed"}}) {
    const map::Map map = test::make_map(one_way_with(tags).import({}, {kBicycle}).network);
    const auto state_at = [&](const std::string& time) {
      const map::InForce rules = map::rules_in_force(map, 1000 * seconds_at(time));
      return std::string{rules.closed.empty() ? "" : "closed"} + (rules.walked.empty() ? "" : "walked");
    };
    EXPECT_EQ(state_at("2027-01-04 12:00"), at_noon) << tags;
    EXPECT_EQ(state_at("2027-01-04 23:00"), "") << tags;
  }
}

TEST(Profiles, BarriersStopWhomTheyAreFor) {
  for (const auto& [tags, users] : Cases{{"barrier=bollard", "...b"},
                                         {"barrier=bollard,motorcycle=yes", "..mb"},
                                         {"barrier=bollard,taxi=yes", ".t.b"},
                                         {"barrier=bollard,bicycle=no", "...."},
                                         {"barrier=cycle_barrier,bicycle=dismount", "...b"},
                                         {"barrier=gate,access=no,foot=yes", "...b"},
                                         {"barrier=stile,foot=yes", "...."},
                                         {"highway=crossing,bicycle=no", "ctmb"}}) {
    EXPECT_EQ(users_of(one_way_with("").node('B', tags), "ABC"), users) << tags;
  }
}

TEST(Profiles, TurnRestrictionsHaveTheirExceptions) {
  for (const auto& [tags, users] : Cases{{"restriction=no_right_turn", "...."},
                                         {"restriction=no_right_turn,except=bicycle", "...b"},
                                         {"restriction=no_right_turn,except=psv;motorcycle", ".tm."},
                                         {"restriction:motorcar=no_right_turn", "..mb"},
                                         {"restriction:bicycle=no_right_turn", "ctm."}}) {
    DrawnOsm osm{{"A B C",  //
                  "  D  "}};
    osm.way("AB").way("BC").way("BD").restriction(tags, {"AB", "B", "BD"});
    EXPECT_EQ(users_of(osm, "ABD"), users) << tags;
  }
}

TEST(Profiles, ACountrysLawClosesRoadsUnlessASignOpensThem) {
  const Coordinate jakarta = Coordinate::from_degrees(106.8, -6.3);
  EXPECT_EQ(users_of(one_way_with("highway=motorway", jakarta), "AB"), "ct..");
  EXPECT_EQ(users_of(one_way_with("highway=motorway,motorcycle=yes", jakarta), "AB"), "ctm.");
  EXPECT_EQ(users_of(one_way_with("highway=motorway,motor_vehicle=designated", jakarta), "AB"), "ct..");
  EXPECT_EQ(users_of(one_way_with("highway=trunk", Coordinate::from_degrees(2, 47)), "AB"), "ctm.");
}

TEST(Profiles, EachKeepsItsOwnTimedRulesInOneNetwork) {
  DrawnOsm osm{{"A B C"}};
  osm.way("AB", "motorcar:conditional=no @ (07:00-09:00)").way("BC", "bicycle:conditional=no @ (10:00-12:00)");
  const map::RoadNetwork network = osm.import({}, {kCar, kBicycle}).network;
  std::set<std::pair<bool, bool>> found;
  for (const map::TimedRule& rule : network.timed_rules) {
    found.emplace(network.junctions_of(kBicycle).contains(network.segments[rule.segment].tail),
                  network.schedules[rule.when].find("10:00") != std::string::npos);
  }
  EXPECT_EQ(found, (std::set{std::pair{false, false}, {true, true}}));
}

TEST(Profiles, AMapPlacesAPointOnTheRoadsOfEachProfileThatItHas) {
  DrawnOsm osm{{"A B",  //
                "C D"}};
  osm.way("AB").way("ACDB", "highway=cycleway");
  const map::Map map = test::make_map(osm.import({}, {kMotorbike, kBicycle}).network).of(kBicycle);
  EXPECT_THAT(map.profiles(), testing::ElementsAre(kMotorbike, kBicycle));
  EXPECT_THAT(map.profile_named("").error().message, testing::EndsWith("which are: motorbike, bicycle"));

  const map::Pin pin{.place = Plane{Coordinate::from_degrees(-8, 41)}.to_coordinate({50, -100})};
  EXPECT_FALSE(map::snap(map.of(kCar), pin).placed());
  for (const auto& [profile, metres] : {std::pair{kMotorbike, 100}, {kBicycle, 0}}) {
    const map::Snap snap = map::snap(map.of(profile), pin);
    EXPECT_NEAR(snap.distance_m, metres, 1);
    EXPECT_EQ(map.profile_of(snap.positions().front().segment), profile);
  }
}

TEST(Profiles, TheNearestOpenRoadIsFoundAlsoAfterASearchForAnotherProfile) {
  DrawnOsm osm{{"A B",  //
                "C D"}};
  osm.way("AB", "highway=motorway,oneway=no").way("CD", "highway=cycleway");
  const map::Map map = test::make_map(osm.import({}, {kCar, kBicycle}).network);
  const auto finds_road = [&](Profile profile) {
    const Coordinate place = Coordinate::from_degrees(-8, 41);
    return closures::nearest_open(map.of(profile), {}, place, map::Visit::kEnds).segment.valid();
  };
  EXPECT_FALSE(finds_road(kCar));
  EXPECT_TRUE(finds_road(kBicycle));
}

TEST(Profiles, NeitherLanesNorOtherProfilesChangeTheCarsPartOfAMap) {
  const test::TempDir folder;
  generate::generate_map({.segments = 50'000}, folder / "plain.osm.pbf");
  generate::generate_map({.segments = 50'000, .lanes = true}, folder / "lanes.osm.pbf");
  const map::Map cars = test::make_map(read_osm(folder / "plain.osm.pbf").network);
  EXPECT_EQ(test::make_map(read_osm(folder / "lanes.osm.pbf").network).id(), cars.id());

  const map::Map all = test::make_map(read_osm(folder / "lanes.osm.pbf", {}, {}, {kCar, kTaxi, kBicycle}).network);
  const auto starts_with = [](const auto& whole, const auto& part) {
    return std::memcmp(whole.data(), part.data(), part.size_bytes()) == 0;
  };
  EXPECT_EQ(all.segments_of(kCar).size(), cars.segments().size());
  EXPECT_TRUE(starts_with(all.arrays().segments, cars.arrays().segments));
  EXPECT_TRUE(starts_with(all.arrays().turns, cars.arrays().turns));
  EXPECT_TRUE(starts_with(all.arrays().tiles.words, cars.arrays().tiles.words));
  EXPECT_GT(all.segments_of(kTaxi).size(), cars.segments().size());
  EXPECT_TRUE(std::ranges::any_of(all.arrays().segments, [](const map::Segment& one) { return one.has_own_lane; }));
}

}  // namespace
}  // namespace kestrel::import
