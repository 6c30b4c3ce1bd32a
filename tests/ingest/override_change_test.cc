#include "ingest/overrides/override_change.h"
#include "ingest/overrides/speed_file.h"

#include <gmock/gmock.h>

#include <cmath>

#include "ingest/overrides/road_choice.h"
#include "net/json.h"
#include "snapshot/overrides/overrides.h"
#include "support/known_bug.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "support/town.h"

namespace kestrel::ingest {
namespace {

using testing::HasSubstr;
using testing::Pair;
using testing::UnorderedElementsAre;

// The junctions' OSM nodes are A = 65, B = 66 and so on.
class Overrides : public testing::Test {
 protected:
  static v1::SetOverrideRequest request_of(const std::string& json) {
    v1::SetOverrideRequest request;
    value_or_fail(net::from_json("{" + json + "}", request));
    if (json.find("name") == std::string::npos) request.set_name("works");
    if (json.find("duration") == std::string::npos) request.set_duration_s(60);
    return request;
  }
  static v1::SetOverrideRequest speed_file(const std::string& text) {
    v1::SetOverrideRequest request = request_of("");
    request.set_speed_file(text);
    return request;
  }

  std::map<std::string, double> kmh(const v1::SetOverrideRequest& request) const {
    const PlannedOverride planned = value_or_fail(plan_override(town_.map(), request, 0));
    std::map<std::string, double> speeds;
    for (const auto& set : value_or_fail(snapshot::decode_override(planned.change.speeds()))) {
      speeds[town_.name(set.segment)] = set.speed.kmh();
    }
    return speeds;
  }
  std::string refusal(const v1::SetOverrideRequest& request) const {
    const Result<PlannedOverride> planned = plan_override(town_.map(), request, 0);
    return planned ? "accepted" : planned.error().message;
  }
  bool is_refused(const std::string& file) const { return !plan_override(town_.map(), speed_file(file), 0); }
  std::string close_at(char mark, const std::string& more = "") const {
    return fmt::format(R"("close":true,"roads":{{"points":[{{"lon":{},"lat":{}{}}}]}})", town_.place(mark).lon(),
                       town_.place(mark).lat(), more);
  }

  const test::Town town_{R"(
    A-1-B-2>C
        |
        |   3
        D)"};
};

TEST_F(Overrides, AClosureTakesOneStretchInTheDirectionGiven) {
  EXPECT_THAT(kmh(request_of(R"("close":true,"roads":{"paths":[{"nodes":[65,66]}]})")),
              UnorderedElementsAre(Pair("AB", 0)));
  EXPECT_THAT(kmh(request_of(close_at('1', R"(,"heading":265)"))), UnorderedElementsAre(Pair("BA", 0)));
}

TEST_F(Overrides, AWayOrAPointWithNoHeadingTakesBothDirections) {
  const int64_t way = town_.map().road(town_.map().segment(town_.segment("BD")).road).osm_way;
  EXPECT_THAT(kmh(request_of(fmt::format(R"("speedKmh":7.5,"roads":{{"ways":[{}]}})", way))),
              UnorderedElementsAre(Pair("BD", 7.5), Pair("DB", 7.5)));
  EXPECT_THAT(kmh(request_of(close_at('1'))), UnorderedElementsAre(Pair("AB", 0), Pair("BA", 0)));
}

TEST_F(Overrides, IgnoringAnAreaGivesItsRoadsTheirFreeFlow) {
  const Coordinate at = town_.place('D');
  EXPECT_THAT(kmh(request_of(fmt::format(
                  R"("ignoreLive":true,"roads":{{"boxes":[{{"west":{},"south":{},"east":{},"north":{}}}]}})",
                  at.lon() - 1e-4, at.lat() - 1e-4, at.lon() + 1e-4, at.lat() + 1e-4))),
              UnorderedElementsAre(Pair("BD", 36), Pair("DB", 36)));
}

TEST_F(Overrides, WhatMatchesNothingOrTooMuchIsRefusedByName) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"("close":true)", "no roads are named"},
      {R"("close":false,"roads":{"ways":[1]})", "give one of"},
      {R"("close":true,"durationS":0)", "every override expires"},
      {R"("close":true,"name":"")", "name must"},
      {R"("speedKmh":0)", "use close"},
      {R"("speedKmh":"NaN")", "speedKmh nan"},
      {R"("close":true,"roads":{"ways":[999]})", "OSM way 999"},
      {R"("close":true,"roads":{"paths":[{"nodes":[67,66]}]})", "67 to 66: the road is one-way"},
      {R"("close":true,"roads":{"paths":[{"nodes":[65,67]}]})", "no road joins"},
      {R"("close":true,"roads":{"boxes":[{"west":11,"south":44,"east":9,"north":46}]})", "swapped"},
      {close_at('B'), "at a junction"},
      {close_at('3'), "no road is within 50 m"},
      {close_at('2', R"(,"heading":270)"), "cannot be driven"},
  };
  for (const auto& [json, reason] : cases) EXPECT_THAT(refusal(request_of(json)), HasSubstr(reason)) << json;
}

TEST(OverrideAtAPoint, NeverTakesAStreetInPlaceOfANearerMotorwayOrTunnel) {
  const auto make_motorway = [](map::Segment& segment) { segment.road_class = map::RoadClass::kMotorway; };
  const auto make_tunnel = [](map::Segment& segment) { segment.flags |= map::Segment::kTunnel; };
  for (const auto change : {+make_motorway, +make_tunnel}) {
    const auto edit = [&](std::string_view name, map::Segment& segment) {
      if (name == "AB" || name == "BA") change(segment);
    };
    const test::Town town{R"(
      A-1-B
      |   |
      C-2-D)",
                          {.row_m = 2, .edit = edit}};
    const auto closed = [&](char mark, std::optional<double> heading) {
      v1::Roads roads;
      v1::Point& point = *roads.add_points();
      point.set_lon(town.place(mark).lon());
      point.set_lat(town.place(mark).lat());
      if (heading) point.set_heading(*heading);
      const auto chosen = choose_roads(town.map(), roads);
      if (!chosen) return chosen.error().message;
      return std::string{chosen->front().road == town.map().segment(town.segment("AB")).road ? "AB" : "CD"};
    };
    EXPECT_THAT(closed('1', {}), HasSubstr("could mean OSM way"));
    EXPECT_THAT(closed('1', 90), HasSubstr(change == +make_tunnel ? "could mean OSM way" : "AB"));
    EXPECT_EQ(closed('2', {}), "CD");
    EXPECT_EQ(closed('2', 90), "CD");
  }
}

TEST_F(Overrides, ASpeedFileMeansTheSameHoweverItWasSaved) {
  for (const char* text : {"65,66,12.5\n66,68,0\n", "65,66,50\n65,66,12.5,3.1,rain\n66,68,0,,shut",
                           "\xEF\xBB\xBF"
                           "From_OSM_Node;To_OSM_Node;KM/H\r\n\r\n65;66;12,5\r\n66;68;0\r\n"}) {
    EXPECT_THAT(kmh(speed_file(text)), UnorderedElementsAre(Pair("AB", 12.5), Pair("BD", 0))) << text;
  }
}

TEST_F(Overrides, RowsThatMatchNothingAreCountedWithTheirReason) {
  const auto reply = plan_override(town_.map(), speed_file("65,66,9\n1,2,9\n67,66,9\n65,3,9\n65,67,9\n"), 0)->reply;
  EXPECT_EQ(reply.rows_used(), 1);
  std::vector<std::string> skipped;
  for (const auto& rows : reply.skipped()) {
    skipped.push_back(fmt::format("{} from line {}: {}", rows.count(), rows.first_line(), rows.reason()));
  }
  EXPECT_THAT(skipped, testing::ElementsAre(HasSubstr("2 from line 2: a node is on no road"),
                                            HasSubstr("1 from line 3: the road is one-way"),
                                            HasSubstr("1 from line 5: no road joins")));
  for (const char* empty : {"", "\r\n", "from,to,kmh\n", "# no jams\n"})
    EXPECT_THAT(kmh(speed_file(empty)), testing::IsEmpty());
  EXPECT_THAT(refusal(speed_file("1,2,9\n")), HasSubstr("no row of the speed file matches"));
  EXPECT_THAT(refusal(speed_file("65,66,9\n65,66,fast\n")), HasSubstr("line 2"));
  EXPECT_THAT(refusal(speed_file("65,66,-9\n")), HasSubstr("negative"));
  EXPECT_THAT(refusal(speed_file("65,66,30" + std::string{"66,68,0\n"})), HasSubstr("is a line end missing?"));
}

TEST_F(Overrides, ARowWithASeriesOfSpeedsIsRefused) {
  std::string week = "65,66";
  for (int i = 0; i < 7 * 288; ++i) week += ",60";
  for (const std::string& row : std::vector<std::string>{week, "65;66;60;18,5;18;45;50", "65,66,,NA,,18,,NA,20,45"})
    EXPECT_THAT(refusal(speed_file(row)), HasSubstr("line 1: the row has a series of speeds"));
  EXPECT_THAT(kmh(speed_file("65,66,18,1,works in lanes, 1, 2, 3, 4")), UnorderedElementsAre(Pair("AB", 18)));
}

TEST_F(Overrides, ARowThatRunsOnFromASpeedsDecimalsIsRefused) {
  for (const std::string first : {"65,66,30.5", "65,66,30.0"})
    EXPECT_THAT(refusal(speed_file(first + "1000000066,1000000068,0\n")), HasSubstr("is a line end missing?"));
  for (const char* row : {"65,66,30.5,2000\n", "65,66,30.5,2000,rain\n", "65,66,30.5,8,17\n", "65,66,30.5,x,17\n"})
    EXPECT_THAT(kmh(speed_file(row)), UnorderedElementsAre(Pair("AB", 30.5))) << row;
}

TEST_F(Overrides, AClosureThatRunsOnFromARateOrACommentIsNotLost) {
  for (const std::string first :
       {"65,66,30,8", "65,66,30,8,rain", "65,66,30,8,", "65,66,30,8,lanes 1,2", "65,66,30,8,\"rain\""}) {
    EXPECT_THAT(kmh(speed_file(first + "\n66,68,0\n")), UnorderedElementsAre(Pair("AB", 30), Pair("BD", 0)));
    for (const char* second : {"66,68,0\n", "66,68,0,1,works", R"("66","68","0")", "66;68;0;8,3", "66\t68\t0"})
      EXPECT_THAT(refusal(speed_file(first + second)), HasSubstr("is a line end missing?")) << first << second;
  }
  for (const char* row : {"65,66,30,8,lanes 1,2,3", "65,66,30,8,\"as 66,68,0\"", "65,66,30,8,as 66,68"})
    EXPECT_THAT(kmh(speed_file(row)), UnorderedElementsAre(Pair("AB", 30))) << row;
}

TEST_F(Overrides, ARowThatRunsOnIsNotLostForSharingItsNodes) {
  for (const std::string second : {"68,66,5", "65,66,5"})
    EXPECT_THAT(refusal(speed_file("65,66,30,8" + second)), HasSubstr("is a line end missing?")) << second;
}

// Their nodes are 5001, 5002 and 5003.
map::Map two_roads() {
  test::NetworkBuilder builder;
  const auto junction = [&](int n) {
    return builder.add_junction(Coordinate::from_degrees(10 + n / 1000.0, 0), 5000 + n);
  };
  const JunctionId middle = junction(2);
  for (const int end : {1, 3}) builder.add_road(middle, junction(end));
  return test::make_map(std::move(builder).finish());
}

TEST(SpeedFile, NoRowIsLostAfterOneThatHasAllItsFilesColumns) {
  const map::Map map = two_roads();
  const std::vector<std::pair<std::string, std::vector<std::string>>> endings{
      {"", {""}},
      {",rate", {",", ",8", ",8.5"}},
      {",rate,comment", {",,", ",8,rain", ",8,rain.", ",8,as ", ",8,7", R"(,8,"a, b")"}},
      {",rate,source,day", {",,,", ",8,loop,2027-01-09", ",8,7,-"}}};
  for (const auto& [columns, rests] : endings) {
    for (const std::string& header : {std::string{}, "from,to,kmh" + columns + "\n"}) {
      for (const std::string& rest : rests) {
        for (const char* speed : {"0", "30", "30.5", "NaN"}) {
          const std::string first = fmt::format("{}5001,5002,{}{}", header, speed, rest);
          for (const std::string& second : {"5002,5003,0" + rest, "5003,5002,5.5" + rest}) {
            EXPECT_TRUE(read_speed_file(map, fmt::format("{}\n{}\n", first, second))) << first;
            EXPECT_FALSE(read_speed_file(map, first + second)) << first << second;
          }
        }
      }
    }
  }
}

TEST(SpeedFile, ARowThatRunsOnIsNotLostUnderAHeader) {
  const map::Map map = two_roads();
  const auto is_taken = [&](const std::string& file) {
    return read_speed_file(map, file, {Profile::kCar}, {Profile::kCar}).has_value();
  };
  for (const std::string first :
       {"from,to,kmh,rate,source,day\n5001,5002,30,8", "from,to,kmh,source,day,lane\n5001,5002,30,loop 7",
        "from,to,kmh,source,day,lane\n5001,5002,30,loop", "from,to,kmh,source,day,lane\n5001,5002,30,Maré",
        "from,to,kmh,source,day\n5001,5002,30.5"}) {
    EXPECT_TRUE(is_taken(first + "\n")) << first;
    for (const char* second : {"5002,5003,0", "5003,5002,5", "5001,5002,5"})
      EXPECT_FALSE(is_taken(first + second)) << first << second;
  }
  for (const std::string rest : {"node/5001,5002,0", "5002,5003,0"}) {
    const auto after = [&](const char* row) { return fmt::format("from,to,kmh,a,b,c\n{}5001,5002,0,{}", row, rest); };
    EXPECT_TRUE(is_taken(after("5002,5003,9,5003,5004,9\n"))) << rest;
    for (const char* row : {"", "5002,5003,9,12,50,1\n"}) EXPECT_FALSE(is_taken(after(row))) << row << rest;
  }
}

TEST_F(Overrides, AFileThatIsCutWithinItsLastCellSetsNoWrongSpeed) {
  const std::string cut = "66,68,20\n65,66,3";
  ASSERT_THAT(kmh(speed_file(cut + "0\n")), UnorderedElementsAre(Pair("AB", 30), Pair("BD", 20)));
  EXPECT_THAT(refusal(speed_file(cut)), HasSubstr("line 2: the file ends within this row"));
}

// Each text is a header, a row for B to D, and a row for A to B whose speed is still to be filled in.
TEST_F(Overrides, AFileThatIsCutAnywhereInItsLastRowIsRefusedOrHasThatRow) {
  const std::vector<std::pair<std::string, std::string>> layouts{{"66,68,20.5\n", "65,66,{}"},
                                                                 {"66,68,20.5,8,rain\r\n", "65,66,{},8,snow"},
                                                                 {"from;to;kmh\n66;68;20,5\n", "65;66;{}"},
                                                                 {"kmh,from,to\n20.5,66,68\n", "{},65,66"},
                                                                 {"66,68,2.05e+01\n", "65,66,{}e+00"},
                                                                 {"\"66\",\"68\",\"20.5\"\n", R"("65","66","{}")"}};
  for (const auto& [start, layout] : layouts) {
    for (const char* speed : {"0", "0.5", "5", "7.5", "12", "30", "30.5", "105", "190"}) {
      const std::string row = fmt::format(fmt::runtime(layout), speed);
      const auto whole = kmh(speed_file(start + row + "\n"));
      ASSERT_EQ(whole.size(), 2);
      for (size_t size = 1; size <= row.size(); ++size) {
        const std::string cut = start + row.substr(0, size);
        EXPECT_TRUE(is_refused(cut) || kmh(speed_file(cut)) == whole) << cut;
      }
    }
  }
}

TEST_F(Overrides, AFileNeedsNoLastLineEndIfItsLastRowIsSurelyWhole) {
  for (const std::string file :
       {"65,66,20", "65,66,0", "66,68,5\n65,66,120", "66,68,5\n65,66,7.5", R"(65,66,"5")", "65,66,5,8", "65,66,5,,rain",
        "66,68,5\n65,66,NaN", "kmh,from,to\n5,65,66", "65,66,5\n "})
    EXPECT_EQ(kmh(speed_file(file)), kmh(speed_file(file + "\n"))) << file;
}

class JoinedFiles : public Overrides {
 protected:
  bool lose_no_closure_after(const std::string& first) const {
    const std::string closure = "66,68,0\n";
    const auto both = kmh(speed_file(first + "\n" + closure));
    EXPECT_THAT(both, UnorderedElementsAre(Pair("AB", 30), Pair("BD", 0)));
    return is_refused(first + closure) || kmh(speed_file(first + closure)) == both;
  }
};

TEST_F(JoinedFiles, LoseNoRowAfterAShortOneThatEndsInAnEmptyCell) {
  for (const std::string before : {"", "65,66,20,8,loop,Monday\n"}) {
    const std::string first = "from,to,kmh,rate,source,day\n" + before + "65,66,30,";
    EXPECT_TRUE(lose_no_closure_after(first)) << first;
  }
  EXPECT_THAT(refusal(speed_file("from,to,kmh,comment\n65,66,20,\n65,66,30,66;68;0\n")), HasSubstr("line end missing"));
}

TEST_F(JoinedFiles, LoseNoRowWithSmallNodeIds) {
  EXPECT_TRUE(lose_no_closure_after("65,66,30.0"));
  EXPECT_TRUE(is_refused("65,66,20.0\n65,66,30.066,68,0.0\n65,66,30.066,68,0.0\n"));
}

TEST_F(Overrides, ACommentWithNoQuotesMayNameAnotherRoadAndItsSpeed) {
  ASSERT_FALSE(is_refused("65,66,30,8,\"as 66,68,20\"\n"));
  test::expect_known_bug("week-sound-speed-file-refused", !is_refused("65,66,30,8,as 66,68,20\n"));
}

TEST_F(Overrides, ASoundRowIsNotTakenForTwo) {
  for (const char* file :
       {"from,to,kmh,samples,free_flow,confidence\n65,66,50,12,70,1\n65,66,66,166,68,1",
        "from,to,kmh,next from,next to,next kmh\n65,66,50,66,65,9\n65,66,66,66,68,0", "kmh,from,to,rate\n66,65,66,8.3",
        "speed,from,to,measured\n66,65,66,2027-01-09", "65,66,66,68,2027-01-09", "65,66,66,68,17",
        "65,66,66,8,by 66,68,9 January", "65,66,66,8,65;66;41", "65,66,66,8,\"as 66;68;0\"", "65;66;66;8,66;68,5"})
    EXPECT_THAT(kmh(speed_file(file)), UnorderedElementsAre(Pair("AB", 66))) << file;
}

TEST(NodeFinder, TakesTheRoadThatCanBeDrivenFromTheOneNodeToTheOther) {
  constexpr auto kOneWay = test::NetworkBuilder::Flow::kForward;
  const auto at = [](double east, double north) { return Coordinate::from_degrees(10 + east / 1000, north / 1000); };
  test::NetworkBuilder builder;
  const JunctionId west = builder.add_junction(at(0, 0), 1);
  const JunctionId east = builder.add_junction(at(2, 0), 2);
  builder.add_road(east, west, kOneWay);
  builder.add_road(west, east, kOneWay, {at(1, 1)});
  builder.add_road(east, east, kOneWay, {at(3, 1), at(3, -1)});
  const int64_t on_loop = builder.network().point_nodes.end()[-3] = 3;
  const map::Map map = test::make_map(std::move(builder).finish());
  const NodeFinder finder{map, std::vector<int64_t>{1, 2, on_loop}};
  const auto ways = [&](int64_t from, int64_t to) {
    std::vector<int64_t> found;
    for (const Stretch& stretch : finder.between(from, to).value_or(std::vector<Stretch>{}))
      found.push_back(map.road(stretch.along.road).osm_way);
    return found;
  };
  EXPECT_THAT(ways(2, 1), UnorderedElementsAre(1));
  EXPECT_THAT(ways(1, 2), UnorderedElementsAre(2));
  EXPECT_THAT(ways(2, on_loop), UnorderedElementsAre(3));
  EXPECT_THAT(ways(on_loop, 2), testing::IsEmpty());
}

TEST(NodeFinder, NeighboursInTheWrongOrderNeverMeanTheRestOfARingWithTwoJunctions) {
  for (const bool is_one_osm_way : {false, true}) {
    const auto at = [](double east, double north) { return Coordinate::from_degrees(10 + east / 1000, north / 1000); };
    test::NetworkBuilder builder;
    const JunctionId west = builder.add_junction(at(0, 0), 1);
    const JunctionId east = builder.add_junction(at(1, 0), 2);
    builder.add_road(west, east, test::NetworkBuilder::Flow::kForward);
    builder.add_road(east, west, test::NetworkBuilder::Flow::kForward, {at(1, 1), at(0, 1)});
    if (is_one_osm_way) {
      builder.network().roads[RoadId{1}].osm_way = 1;
    } else {
      for (map::Segment& segment : builder.network().segments) segment.flags |= map::Segment::kRoundabout;
    }
    const map::Map map = test::make_map(std::move(builder).finish());
    const NodeFinder finder{map, std::vector<int64_t>{1, 2}};
    EXPECT_TRUE(finder.between(1, 2));
    EXPECT_FALSE(finder.between(2, 1)) << is_one_osm_way;
  }
}

TEST(SpeedFile, ARowForOnePieceOfABentRoadAddsThatPiecesTimeToEveryCopy) {
  int roads_tried = 0;
  const map::Map map = test::random_map(3, 400);
  for (const SegmentId id : map.segments()) {
    const map::Segment& segment = map.segment(id);
    const auto nodes = map.point_nodes(segment.road);
    if (nodes.size() < 3 || nodes.front() == nodes.back() || segment.has(map::Segment::kReversed)) continue;
    if (map.original_of(id) != id) continue;
    v1::SetOverrideRequest request;
    request.set_name("works");
    request.set_duration_s(1);
    request.set_speed_file(fmt::format("{},{},10\n", nodes[0], nodes[1]));

    const auto speeds = snapshot::decode_override(plan_override(map, request, 0).value().change.speeds()).value();

    const auto points = map.points(segment.road);
    const double first_m = distance_m(points[0], points[1]);
    double rest_m = 0;
    for (size_t i = 2; i < points.size(); ++i) rest_m += distance_m(points[i - 1], points[i]);
    const double kmh = (first_m + rest_m) / (first_m / 10 + rest_m / segment.free_flow.kmh());
    std::vector<snapshot::SetSpeed> expected;
    for (SegmentId copy = id; map.segments().contains(copy) && map.original_of(copy) == id; copy = copy.next()) {
      expected.push_back({copy, map::Speed::from_kmh(kmh), true});
    }
    EXPECT_EQ(speeds, expected) << "segment " << id.value;
    ++roads_tried;
  }
  EXPECT_GT(roads_tried, 5);
}

}  // namespace
}  // namespace kestrel::ingest
