// Cases that can be checked by eye. Every road of two characters is 100 m long and takes 10 s.
#include "overlay/search.h"

#include <gmock/gmock.h>

#include "overlay/all_costs.h"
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
