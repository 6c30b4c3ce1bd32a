// Cases that can be checked by eye. Every road of two characters is 100 m long and takes 10 s.
#include "overlay/search.h"

#include <gmock/gmock.h>

#include "overlay/all_costs.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "support/town.h"

namespace kestrel::overlay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Positions = std::vector<map::Position>;

// Every junction is a region of its own, so that every path crosses borders.
class Streets {
 public:
  explicit Streets(std::string_view drawing)
      : town(drawing, {.build = {.region_segments = 1, .leaf_junctions = 1}}),
        weights(test::free_flow_weights(town.map())) {}

  Costs costs() const { return test::all_costs(town.map(), weights); }
  Positions at(std::string_view segment, double share) const { return {town.position(segment, share)}; }
  RegionId region_of(std::string_view segment) const { return town.map().region_of(town.segment(segment)); }

  uint32_t time(const Positions& from, const Positions& to) {
    const End source{from}, target{to};
    return search.matrix(costs(), {&source, 1}, {&target, 1}, false).times_ms.front();
  }

  std::vector<std::string> names(const Route& route) const {
    std::vector<std::string> driven;
    driven.reserve(route.segments.size());
    for (const SegmentId segment : route.segments) driven.push_back(town.name(segment));
    return driven;
  }

  test::Town town;
  test::Weights weights;
  Search search;
};

constexpr std::string_view kOneWayBlock = R"(
  A>B
  ^ v
  D<C)";

TEST(Search, GoesRoundTheBlockToAPointJustBehind) {
  Streets streets{kOneWayBlock};
  EXPECT_NEAR(streets.time(streets.at("AB", 0.4), streets.at("AB", 0.6)), 2'000, 5);
  EXPECT_NEAR(streets.time(streets.at("AB", 0.6), streets.at("AB", 0.4)), 38'000, 20);
  EXPECT_EQ(streets.time(streets.at("AB", 0.6), streets.at("AB", 0.6)), 0);
}

// From AB, the way on by D and the way back by A reach CE at the same time.
//
//   A-B
//   | |
// E-C-D
TEST(Search, TakesTheMapsFirstOfTwoTiedTurnsInALeaf) {
  for (const bool are_reversed : {false, true}) {
    test::NetworkBuilder builder;
    const auto at = [&](int x, int y) { return builder.add_junction(Coordinate::from_degrees(x / 1e3, y / 1e3)); };
    const JunctionId a = at(1, 1), b = at(2, 1), c = at(1, 0), d = at(2, 0), e = at(0, 0);
    for (const auto& [tail, head] : {std::pair{a, b}, {b, d}, {d, c}, {a, c}, {c, e}}) builder.add_road(tail, head);
    map::RoadNetwork network = std::move(builder).finish([](const auto&, const auto&) { return 0U; });
    if (are_reversed) std::swap(network.turns[0], network.turns[1]);
    const map::Map map = test::make_map(network);
    const auto middle_of = [&](JunctionId tail, JunctionId head) {
      for (const SegmentId id : map.segments()) {
        if (map.junction(map.segment(id).tail) == network.junctions[tail] &&
            map.junction(map.segment(id).head) == network.junctions[head])
          return Positions{{id, map::Position::kEnd / 2}};
      }
      return Positions{};
    };
    test::Weights weights = test::free_flow_weights(map);
    std::ranges::fill(weights, map::Weight{10'000});
    const Positions from = middle_of(a, b), to = middle_of(c, e);
    const Route route = Search{}.route(test::all_costs(map, weights), {from}, {to}).value();
    EXPECT_EQ(route.segments.at(1), middle_of(b, are_reversed ? d : a).at(0).segment);
  }
}

TEST(Search, LetsADriverLeaveAClosedRoadAndNobodyEnter) {
  Streets streets{kOneWayBlock};
  streets.weights[streets.town.segment("AB")].bits |= map::Weight::kClosedBit;
  EXPECT_NEAR(streets.time(streets.at("AB", 0.5), streets.at("CD", 0.5)), 20'000, 20);
  EXPECT_EQ(streets.time(streets.at("DA", 0.5), streets.at("AB", 0.5)), kNoPath);
  EXPECT_EQ(streets.time(streets.at("DA", 0.5), streets.at("BC", 0.5)), kNoPath);
}

TEST(Search, AnswersUpToTheLongestTime) {
  Streets streets{kOneWayBlock};
  for (map::Weight& weight : streets.weights) weight.bits = map::Weight::kMaxMs;
  EXPECT_EQ(streets.time(streets.at("AB", 0), streets.at("CD", 0)), kNoPath - 1);
  EXPECT_EQ(streets.time(streets.at("AB", 0), streets.at("CD", 0.001)), kNoPath);
}

TEST(Search, DrivesRoundAJamAndNamesOnlyTheRegionsOnTheWay) {
  Streets streets{R"(
    A-B-C-D-G
      | |
      E-F)"};
  streets.weights[streets.town.segment("BC")].bits = 90'000;
  const Positions from = streets.at("AB", 0.5), to = streets.at("CD", 0.5);
  const Route route = streets.search.route(streets.costs(), {from}, {to}).value();
  EXPECT_THAT(streets.names(route), ElementsAre("AB", "BE", "EF", "FC", "CD"));
  EXPECT_NEAR(route.length_cm, 40'000, 20);
  EXPECT_THAT(route.regions, testing::Contains(streets.region_of("EF")));
  EXPECT_THAT(route.regions, testing::Not(testing::Contains(streets.region_of("GD"))));
}

TEST(Search, LeavesAGapWhereARegionIsNotHeld) {
  Streets streets{"A-B-C-D"};
  const Costs all = streets.costs();
  Costs some = all;
  some.regions[streets.region_of("BC")] = nullptr;
  const Positions from = streets.at("AB", 0.5), to = streets.at("CD", 0.5);
  Route route = streets.search.route(some, {from}, {to}).value();
  EXPECT_THAT(streets.names(route), ElementsAre("AB", "CD"));
  ASSERT_EQ(route.gaps.size(), 1);

  Gap gap = route.gaps.front();
  EXPECT_EQ(streets.search.fill(some, gap, {}).error().code, Code::kUnavailable);
  splice(streets.town.map(), route, std::vector{streets.search.fill(all, gap, {}).value()});
  EXPECT_THAT(streets.names(route), ElementsAre("AB", "BC", "CD"));
  EXPECT_EQ(route.length_cm, streets.search.route(all, {from}, {to})->length_cm);

  gap.exit = streets.town.segment("CD");
  EXPECT_EQ(streets.search.fill(all, gap, {}).error().code, Code::kInvalidArgument);
  gap.entry = {};
  EXPECT_EQ(streets.search.fill(all, gap, from).error().code, Code::kInvalidArgument);
}

TEST(Search, TakesMatricesWithNoEnds) {
  Streets streets{kOneWayBlock};
  const std::vector<End> off_the_map(20);
  for (const bool with_lengths : {false, true}) {
    EXPECT_THAT(streets.search.matrix(streets.costs(), {}, off_the_map, with_lengths).times_ms, testing::IsEmpty());
    EXPECT_THAT(streets.search.matrix(streets.costs(), off_the_map, off_the_map, with_lengths).times_ms,
                testing::AllOf(testing::SizeIs(400), testing::Each(kNoPath)));
  }
}

TEST(Bytes, AreRefusedUnlessTheyFitTheMap) {
  Streets streets{"A-B-C"};
  const map::Map& map = streets.town.map();
  const Costs costs = streets.costs();
  const RegionId middle = streets.region_of("BC"), end = streets.region_of("AB");
  BorderCosts border = costs.top->border(middle);
  EXPECT_THAT(BorderCosts::from_bytes(map, end, border.to_bytes()).error().message, HasSubstr("another map"));
  EXPECT_THAT(BorderCosts::from_bytes(map, middle, "").error().message, HasSubstr("version 0"));
  EXPECT_THAT(BorderCosts::from_bytes(map, middle, "\xff").error().message, HasSubstr("cannot be read"));
  border.times_ms.front() = kNoPath + 1;
  EXPECT_THAT(BorderCosts::from_bytes(map, middle, border.to_bytes()).error().message, HasSubstr("a time above"));

  Label label = streets.search.label(costs, streets.at("BC", 0.5), Direction::kToTarget, true);
  EXPECT_EQ(Label::from_bytes(map, label.to_bytes()).value(), label);
  label.region = end;
  EXPECT_THAT(Label::from_bytes(map, label.to_bytes()).error().message, HasSubstr("another map"));
  label.region = RegionId{99};
  EXPECT_THAT(Label::from_bytes(map, label.to_bytes()).error().message, HasSubstr("region 99"));
}

}  // namespace
}  // namespace kestrel::overlay
