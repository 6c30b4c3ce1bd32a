#include <gtest/gtest.h>

#include "import/drawn_osm.h"
#include "import/values.h"

namespace kestrel::import {
namespace {

using map::Segment;

// The way AB has the tags. CD keeps the file from being without roads.
Streets with_way(std::string_view tags) { return DrawnOsm{{"A B C D"}}.way("AB", tags).way("CD").import(); }

std::string directions(std::string_view tags) {
  const Streets streets = with_way(tags);
  return std::string{streets.has("BA") ? "<" : ""} + (streets.has("AB") ? ">" : "");
}

TEST(Ways, AreCutWhereTheyMeetOrEndAndNotWhereTheyOnlyCross) {
  DrawnOsm osm{{"      F  ",  //
                "A b C   D E", "    H G  "}};
  const Streets streets = osm.way("AbCD", "name=Rua Nova").way("DE").way("CH").way("FG", "bridge=yes").import();
  EXPECT_EQ(streets.network.roads.size(), 5);
  EXPECT_EQ(streets.route('A', 'E'), "ACDE");
  EXPECT_EQ(streets.route('A', 'F'), "");
  EXPECT_NEAR(streets.segment("AC").length_cm, 20000, 5);
  EXPECT_EQ(streets.network.of_road(streets.network.points, streets.segment("AC").road).size(), 3);
  EXPECT_EQ(streets.network.names[streets.network.roads[streets.segment("CA").road].name], "Rua Nova");
  EXPECT_TRUE(streets.segment("FG").has(Segment::kBridge));
}

TEST(Ways, OneWaysAreStatedReversedOrImplied) {
  EXPECT_EQ(directions(""), "<>");
  EXPECT_EQ(directions("oneway=yes"), ">");
  EXPECT_EQ(directions("oneway=-1"), "<");
  EXPECT_EQ(directions("oneway=alternating"), "<>");
  EXPECT_EQ(directions("oneway=reversible"), "");
  EXPECT_EQ(directions("oneway=yes,oneway:bicycle=no"), ">");
  EXPECT_EQ(directions("oneway:motor_vehicle=yes"), ">");
  EXPECT_EQ(directions("junction=roundabout"), ">");
  EXPECT_EQ(directions("highway=motorway"), ">");
  EXPECT_EQ(directions("highway=motorway_link"), ">");
  EXPECT_EQ(directions("highway=motorway,oneway=no"), "<>");
  EXPECT_EQ(directions("highway=motorway,oneway=-1"), "<");
  EXPECT_EQ(directions("highway=motorway,oneway=unknown"), ">");
  EXPECT_EQ(directions("junction=roundabout,oneway=yes;no"), ">");
}

TEST(Ways, TheMostSpecificAccessTagDecides) {
  EXPECT_EQ(directions("access=no"), "");
  EXPECT_TRUE(with_way("access=yes,motorcar=private").segment("AB").has(Segment::kPrivate));
  EXPECT_EQ(directions("access=no,motor_vehicle=yes"), "<>");
  EXPECT_EQ(directions("access=yes,vehicle=no"), "");
  EXPECT_EQ(directions("motor_vehicle=no,motorcar=yes"), "<>");
  EXPECT_EQ(directions("motor_vehicle=yes,motorcar=no"), "");
  EXPECT_EQ(directions("access=no,motorcar=unknown"), "");
  EXPECT_EQ(directions("access=no,bus=yes"), "");
  EXPECT_EQ(directions("motor_vehicle=agricultural;forestry"), "");
  EXPECT_EQ(directions("motor_vehicle:backward=no"), ">");
  EXPECT_TRUE(with_way("motor_vehicle=agricultural; destination").segment("AB").has(Segment::kDestinationOnly));
}

TEST(Ways, ThoseKeptForOtherVehiclesAreClosed) {
  for (const char* tags :
       {"access=taxi", "motor_vehicle=share_taxi", "vehicle=minibus;bus", "access=foot", "access=bicycle",
        "access=emergency_vehicle", "status=impassable", "motor_vehicle=hgv", "vehicle=goods",
        "motor_vehicle=motorcycle;moped", "access=agricultural,forestry", "motor_vehicle=bus, taxi",
        "highway=service,bus=designated", "highway=service,service=bus"}) {
    EXPECT_EQ(directions(tags), "") << tags;
  }
}

TEST(Ways, AnAccessValueThatIsNotKnownBarsThroughTrafficAndIsReported) {
  const Streets streets = with_way("access=yes,motor_vehicle=autorizzati");
  EXPECT_TRUE(streets.segment("AB").has(Segment::kPrivate));
  EXPECT_EQ(streets.skipped("ways' rules that cannot be read, and so bar through traffic"), 1);
  EXPECT_FALSE(with_way("access=bus,yes").segment("AB").has(Segment::kDestinationOnly));
}

TEST(Ways, ADirectionNeedsALaneForCars) {
  for (const char* tags : {"lanes=2,lanes:psv=2", "oneway=yes,lanes=1,lanes:bus=1", "access:lanes=no|no",
                           "oneway=yes,bus:lanes=designated"}) {
    EXPECT_EQ(directions(tags), "") << tags;
  }
  for (const char* tags : {"lanes=2,lanes:psv:backward=1", "lanes=3,lanes:forward=2,lanes:bus:backward=1",
                           "vehicle:lanes:backward=no", "psv:lanes:backward=designated"}) {
    EXPECT_EQ(directions(tags), ">") << tags;
  }
  for (const char* tags : {"lanes=3,lanes:psv=1", "lanes=4,lanes:psv:backward=1", "access:lanes=|no",
                           "bus:lanes=|designated", "lanes:psv=1", "highway=primary,bus=designated"}) {
    EXPECT_EQ(directions(tags), "<>") << tags;
  }
}

TEST(Ways, ThoseWhereNoCarStopsAreMarked) {
  for (const char* tags : {"highway=motorway_link", "highway=trunk,motorroad=yes", "expressway=yes", "route=ferry"}) {
    EXPECT_TRUE(with_way(tags).segment("AB").has(Segment::kNoStopping)) << tags;
  }
  EXPECT_FALSE(with_way("highway=trunk,motorroad=no").segment("AB").has(Segment::kNoStopping));
}

TEST(Ways, CarpoolRoadsCarryNoThroughTraffic) {
  for (const char* tags : {"hov=designated", "hov:lanes=designated|designated", "access=hov"}) {
    EXPECT_TRUE(with_way(tags).segment("AB").has(Segment::kDestinationOnly)) << tags;
  }
  EXPECT_FALSE(with_way("hov:lanes=designated|").segment("AB").has(Segment::kDestinationOnly));
  EXPECT_EQ(directions("hov=designated,access=no"), "");
}

TEST(Ways, ThoseThatACarDoesNotFitAreClosed) {
  for (const char* tags : {"maxwidth=1.7 m", "maxheight=1.8", "maxheight:physical=6 ft", "maxweight=1.5",
                           "maxweight=1,5", "width=1.5", "maxlength=4", "maxwidth:physical=3,maxwidth=1.5"}) {
    EXPECT_EQ(directions(tags), "") << tags;
  }
  for (const char* tags : {"maxwidth=2", "maxheight=2", "maxheight=default", "maxheight=0", "maxweight=3.5 t"}) {
    EXPECT_EQ(directions(tags), "<>") << tags;
  }
  EXPECT_EQ(directions("maxheight:backward=1.8"), ">");
}

TEST(Nodes, StopCarsByTheirAccessTheirSizeOrTheirKerb) {
  const auto stops = [](std::string_view tags) {
    return DrawnOsm{{"A B C"}}.node('B', tags).way("AB").way("BC").import().route('A', 'C').empty();
  };
  for (const char* tags : {"motor_vehicle=no", "barrier=height_restrictor,maxheight=1.8", "barrier=kerb,kerb=raised",
                           "barrier=bollard,motorcar=yes,maxwidth=1.5"}) {
    EXPECT_TRUE(stops(tags)) << tags;
  }
  for (const char* tags : {"access=private", "access=no,motorcar=yes", "barrier=height_restrictor,maxheight=2.2",
                           "barrier=kerb,kerb=raised,highway=crossing"}) {
    EXPECT_FALSE(stops(tags)) << tags;
  }
}

bool is_passed_at_noon(std::string_view node_tags) {
  DrawnOsm osm{{"A B C D E", "", "", "  P   Q"}};
  osm.node('C', node_tags).way("AB").way("BC").way("CD").way("DE").way("BPQD");
  // A booth has a short road of its own on either side.
  const bool is_booth = node_tags.find("toll_booth") != std::string_view::npos;
  return osm.import().at("2027-01-04 12:00").allow(is_booth ? "ABCCCDE" : "ABCDE");
}

TEST(Nodes, ThatCarsCanPassCutNoRoad) {
  for (const char* tags : {"barrier=hampshire_gate", "barrier=sliding_beam", "barrier=gate;cattle_grid",
                           "barrier=toll_booth; lift_gate", "barrier=toll_booth,opening_hours=Tu-Su",
                           "barrier=kerb,kerb=raised,highway=traffic_signals,crossing=traffic_signals"}) {
    EXPECT_TRUE(is_passed_at_noon(tags)) << tags;
  }
  for (const char* tags :
       {"barrier=gate;bollard", "barrier=chain", "barrier=portcullis", "barrier=gate;kerb,kerb=raised",
        "barrier=toll_booth;lift_gate,opening_hours=Tu-Su", "barrier=border_control,opening_hours=Su"}) {
    EXPECT_FALSE(is_passed_at_noon(tags)) << tags;
  }
}

TEST(Ways, ALaneForEverybodyBesideACarpoolLaneCarriesThroughTraffic) {
  for (const char* tags : {"hov=designated,hov:lanes=designated|yes|yes", "hov=designated,hov:lanes=designated||",
                           "hov=designated,hov:lanes:forward=designated|", "hov=designated,motor_vehicle=yes"}) {
    EXPECT_FALSE(with_way(tags).segment("AB").has(Segment::kDestinationOnly)) << tags;
  }
}

TEST(Ways, ThoseDesignatedForOthersAreClosed) {
  EXPECT_EQ(directions("access=designated,bus=designated"), "");
  EXPECT_EQ(directions("access=designated,bus=designated,motorcar=yes"), "<>");
  EXPECT_EQ(directions("access=designated"), "<>");
}

TEST(Ways, EveryUnpavedSurfaceIsSlow) {
  const auto kmh = [](const std::string& surface) { return with_way("highway=primary,surface=" + surface).kmh("AB"); };
  for (const char* surface : {"mud", "compacted", "fine_gravel", "pebblestone", "rock", "clay", "woodchips",
                              "gravel;dirt", "asphalt; gravel", "dirt/sand"}) {
    EXPECT_EQ(kmh(surface), 25) << surface;
  }
  for (const char* surface : {"asphalt", "concrete:plates", "sett", "cobblestone", "new"}) {
    EXPECT_EQ(kmh(surface), 55) << surface;
  }
}

TEST(Ways, PathsAreForCarsOnlyIfSignedSo) {
  EXPECT_EQ(directions("highway=footway"), "");
  EXPECT_EQ(directions("highway=track,access=yes"), "");
  EXPECT_EQ(directions("highway=track,motorcar=yes"), "<>");
  EXPECT_EQ(directions("highway=pedestrian,motor_vehicle=destination"), "<>");
  EXPECT_EQ(directions("highway=steps,motorcar=yes"), "");
}

TEST(Ways, TheReportSaysWhatWasSkippedAndWhy) {
  DrawnOsm osm{{"A B"}};
  osm.way("AB").way("AB", "access=no").way("AB", "motorcar=no").way("AB", "highway=construction").way("AA");
  EXPECT_EQ(osm.way("AB", "area=yes").import().report.text(),
            "         2 ways closed to cars (such as 2)\n"
            "         1 ways not yet built (such as 4)\n"
            "         1 ways that outline an area (such as 6)\n"
            "         1 ways with fewer than two nodes (such as 5)\n");
}

TEST(Ways, CarsDriveSomewhatBelowTheLimitOfTheirDirection) {
  EXPECT_EQ(with_way("highway=primary").kmh("AB"), 55);
  EXPECT_EQ(with_way("highway=primary,maxspeed=signals").kmh("AB"), 55);
  EXPECT_EQ(with_way("highway=primary,maxspeed=100").kmh("AB"), 85);
  EXPECT_EQ(with_way("highway=residential,maxspeed=100").kmh("AB"), 35);
  EXPECT_EQ(with_way("highway=primary,surface=dirt").kmh("AB"), 25);
  const Streets streets = with_way("highway=primary,maxspeed=100,maxspeed:backward=40");
  EXPECT_EQ(streets.kmh("AB"), 85);
  EXPECT_EQ(streets.kmh("BA"), 34);
  EXPECT_EQ(with_way("highway=primary,maxspeed:forward=40,maxspeed:motorcar=100").kmh("AB"), 85);
}

TEST(Ways, KeepToTheLimitOfTheirZoneUnderAnyOfItsKeys) {
  const auto kmh = [](const std::string& tags) { return with_way("highway=secondary," + tags).kmh("AB"); };
  for (const char* tags :
       {"maxspeed:type=DE:zone30", "zone:maxspeed=ES:30", "zone:maxspeed=30", "source:maxspeed=DE:zone:30",
        "source:maxspeed=sign;FR:zone 30", "zone:traffic=BE-BRU:urban", "zone:traffic=DE:urban,zone:maxspeed=DE:30",
        "maxspeed:type=DE:urban,zone:maxspeed=DE:30", "maxspeed=signals,zone:maxspeed=DE:30",
        "source:maxspeed:forward=DE:zone30", "maxspeed=30,zone:traffic=DE:rural"}) {
    EXPECT_EQ(kmh(tags), 25.5) << tags;
  }
  EXPECT_EQ(kmh("source:maxspeed=UK:zone20"), kmh("maxspeed=20 mph"));
  EXPECT_EQ(kmh("maxspeed=70,zone:traffic=DE:urban"), kmh("maxspeed=70"));
  for (const std::string source : {"sign", "survey:2019", "2019", "12:30", "http://example.org:80"}) {
    EXPECT_EQ(kmh("source:maxspeed=" + source), 45) << source;
  }
}

TEST(Ways, AreLeftOutForTheirSizeOnlyIfACarDoesNotFit) {
  for (const char* tags :
       {"maxwidth=6 ft", "maxwidth=6&apos;0\"", "maxwidth=1.8", "maxheight=6 ft 6 in", "width=1.8",
        "highway=tertiary,width=1.50", "highway=primary_link,width=1", "width=1.5,lanes=2", "width=1.5,motorcar=yes"}) {
    EXPECT_EQ(directions(tags), "<>") << tags;
  }
  for (const char* tags : {"highway=tertiary,maxwidth=1.5", "highway=service,width=150 cm", "maxwidth=5 ft 6 in"}) {
    EXPECT_EQ(directions(tags), "") << tags;
  }
}

TEST(Ways, ForOffRoadVehiclesAreNoShortCutButLeadToWhatLiesOnThem) {
  for (const char* tags : {"smoothness=horrible", "smoothness=very_horrible", "4wd_only=yes"}) {
    DrawnOsm osm{{"ABXCD", "", "", "", "", "", "", "", " P Q"}};
    const Streets streets = osm.way("AB").way("BPQC").way("CD").way("BX", tags).way("XC", tags).import();
    EXPECT_EQ(streets.route('A', 'D'), "ABCD") << tags;
    EXPECT_EQ(streets.route('A', 'X'), "ABX") << tags;
    EXPECT_EQ(streets.kmh("BX"), 8) << tags;
  }
}

TEST(Ways, AreSlowerTheRougherTheyAre) {
  for (const auto& [tags, kmh] : std::map<std::string, double>{{"smoothness=intermediate", 55},
                                                               {"tracktype=grade4,surface=asphalt", 55},
                                                               {"smoothness=bad", 40},
                                                               {"tracktype=grade2", 25},
                                                               {"smoothness=very_bad", 15},
                                                               {"tracktype=grade5", 15},
                                                               {"4wd_only=recommended", 15}}) {
    EXPECT_EQ(with_way("highway=primary," + tags).kmh("AB"), kmh) << tags;
  }
}

// The main road bends, so the way by the ramps, which meet a street at T, is the shorter.
Streets exit_and_entry(const std::string& kind, const std::string& limit, const std::string& ramp_limit,
                       bool has_street) {
  DrawnOsm osm{{"              m", "A   B    R    T    S    C   D", "              U"}};
  const std::string ramp = "highway=" + kind + "_link,oneway=yes,maxspeed=" + ramp_limit;
  osm.way("ABmCD", "highway=" + kind + ",oneway=yes,maxspeed=" + limit);
  for (const char* piece : {"BR", "RT", "TS", "SC"}) osm.way(piece, ramp);
  if (has_street) osm.way("TU");
  return osm.import();
}

TEST(Ramps, NeverBeatTheRoadThatTheyLeaveAndJoin) {
  for (const char* kind : {"motorway", "trunk", "primary"}) {
    for (const auto& [limit, ramp_limit] :
         {std::pair{"100", "130"}, {"100", "100"}, {"", "130"}, {"50", ""}, {"30", "50"}}) {
      for (const bool has_street : {false, true}) {
        EXPECT_EQ(exit_and_entry(kind, limit, ramp_limit, has_street).route('A', 'D'), "ABCD")
            << kind << " at " << limit << ", ramps at " << ramp_limit << ", street " << has_street;
      }
    }
  }
}

TEST(Ramps, AreSlowWhereTheyMeetAStreetAndOtherwiseKeepALowerLimit) {
  const Streets fast = exit_and_entry("motorway", "120", "130", true);
  for (const char* piece : {"BR", "SC"}) EXPECT_EQ(fast.kmh(piece), 92);
  for (const char* piece : {"RT", "TS"}) EXPECT_EQ(fast.kmh(piece), 60);
  EXPECT_EQ(exit_and_entry("motorway", "120", "60", true).kmh("BR"), 51);
}

TEST(Values, SpeedLimitsComeInAnyUnit) {
  for (const char* fifty : {"50", "50 km/h", "50kmh", "PT:urban", "70;50", "DE:zone50", "DE:zone:50", "50.0"}) {
    EXPECT_EQ(speed_limit_kmh(fifty), 50) << fifty;
  }
  EXPECT_NEAR(*speed_limit_kmh("30 mph"), 48.28, 0.01);
  EXPECT_NEAR(*speed_limit_kmh("GB:nsl_single"), 96.56, 0.01);
  EXPECT_NEAR(*speed_limit_kmh("10 knots"), 18.52, 0.01);
  for (const char* nonsense : {"", "0", "-5", "nan", "inf", "fast", "50 furlongs", ":", ";"}) {
    EXPECT_EQ(speed_limit_kmh(nonsense), std::nullopt) << nonsense;
  }
}

TEST(Values, SizesComeInAnyUnit) {
  for (const char* two : {"2", "2 m", "2,0", "6'7\"", "6' 7\"", "6.56 ft"}) EXPECT_NEAR(*length_m(two), 2, 0.01) << two;
  for (const char* two : {"2", "2t", "2000 kg", "4410 lbs", "2.2 st"}) EXPECT_NEAR(*weight_t(two), 2, 0.01) << two;
  for (const char* text : {"", "none", "0", "-2", "2 cubits", "1;2"}) EXPECT_EQ(length_m(text), std::nullopt) << text;
}

TEST(Values, DurationsComeInFourForms) {
  for (const char* text : {"90", "1:30", "01:30:00", "PT1H30M"}) EXPECT_EQ(duration_s(text), 5400) << text;
  for (const char* text : {"", "soon", "1:2:3:4", "PT5", "-1"}) EXPECT_EQ(duration_s(text), std::nullopt) << text;
}

TEST(Ferries, KeepTheirTimetableAndTakeTimeToBoard) {
  const Streets streets =
      DrawnOsm{{"A B                   C D"}}.way("AB").way("BC", "route=ferry,duration=00:06").way("CD").import();
  EXPECT_EQ(streets.kmh("BC"), 10);
  EXPECT_EQ(streets.turning_s("ABCD"), 600);
  EXPECT_TRUE(streets.allow("ABA"));
}

TEST(Ferries, ForPassengersCarryNoCars) {
  EXPECT_EQ(directions("route=ferry,foot=yes"), "");
  EXPECT_EQ(directions("route=ferry,motor_vehicle=no"), "");
  EXPECT_EQ(directions("route=ferry,foot=yes,motorcar=yes"), "<>");
  EXPECT_EQ(directions("route=ferry,ferry=footway"), "");
  EXPECT_EQ(directions("route=ferry,bicycle=yes"), "");
  EXPECT_EQ(directions("route=ferry,ferry=primary,foot=yes"), "<>");
}

TEST(Ferries, TakeWhatTheirWaysLeaveUnsaidFromTheirRelation) {
  const auto line = [](std::string_view way_tags, std::string_view relation_tags) {
    DrawnOsm osm{{"A B       C           D"}};
    return osm.way("AB").way("BC", way_tags).way("CD", "route=ferry").relation(relation_tags, {"BC", "CD"}).import();
  };
  const Streets timed = line("route=ferry", "route=ferry,duration=00:12");
  EXPECT_EQ(timed.kmh("BC"), 5);
  EXPECT_EQ(timed.kmh("DC"), 5);
  EXPECT_EQ(line("route=ferry,duration=00:02", "route=ferry,duration=00:12").kmh("BC"), 12);
  EXPECT_FALSE(line("route=ferry", "route=ferry,motor_vehicle=no").has("BC"));
  EXPECT_TRUE(line("route=ferry,motorcar=yes", "route=ferry,foot=yes").has("BC"));
}

}  // namespace
}  // namespace kestrel::import
