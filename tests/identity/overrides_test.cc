// An override set on one map, fitted to another.
#include <gmock/gmock.h>

#include "identity/extracts.h"
#include "ingest/overrides/named_roads.h"
#include "ingest/overrides/override_change.h"
#include "net/json.h"

namespace kestrel::ingest {
namespace {

using import::DrawnOsm;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

snapshot::pb::Order plan(const map::Map& map, const std::string& json) {
  v1::SetOverrideRequest request;
  value_or_fail(net::from_json("{" + json + "}", request));
  request.set_name("works");
  request.set_duration_s(60);
  return value_or_fail(plan_override(map, request, 0)).change;
}

Fitted fit(const snapshot::pb::Order& change, const map::Map& map) {
  return value_or_fail(fit_override(map, change.override().about(), change.roads()));
}

struct Outcome {
  std::map<std::string, double> kmh;
  std::vector<int64_t> missing_ways;
  uint32_t missing_roads = 0;
};

Outcome carry(const DrawnOsm& before, const std::string& json, const DrawnOsm& after) {
  const map::Map map = test::map_of(after);
  const Fitted fitted = fit(plan(test::map_of(before), json), map);
  Outcome outcome{.missing_ways = {fitted.fit.missing_ways().begin(), fitted.fit.missing_ways().end()},
                  .missing_roads = fitted.fit.missing_roads()};
  for (const snapshot::SetSpeed& set : value_or_fail(snapshot::decode_override(fitted.speeds))) {
    outcome.kmh[test::name_of(map, set.segment)] = set.speed.kmh();
  }
  return outcome;
}

// The OSM nodes are A = 65, B = 66 and so on.
DrawnOsm town() { return DrawnOsm{{"A B C D", "E F G H"}}; }
constexpr const char* kCloseAb = R"("close":true,"roads":{"paths":[{"nodes":[65,66]}]})";
constexpr const char* kCloseFirstWay = R"("close":true,"roads":{"ways":[1]})";

TEST(OverrideOnNextMap, AClosureTakesEveryPartOfItsRoadInItsDirection) {
  const Outcome outcome = carry(town().way("ABCD"), kCloseAb, town().way("CBA").way("CD").way("BF"));
  EXPECT_THAT(outcome.kmh, ElementsAre(Pair("AB", 0), Pair("BC", 0), Pair("CD", 0)));
  EXPECT_EQ(outcome.missing_roads, 0);
}

TEST(OverrideOnNextMap, AClosedPartClosesTheStretchThatItIsJoinedInto) {
  EXPECT_THAT(carry(town().way("ABCD").way("BF"), kCloseAb, town().way("ABCD")).kmh, ElementsAre(Pair("ABCD", 0)));
}

TEST(OverrideOnNextMap, ASetSpeedCountsOnlyForItsPartOfAJoinedStretch) {
  const DrawnOsm after = town().way("ABC");
  const Outcome outcome = carry(town().way("ABC").way("BF"), R"("speedFile":"65,66,5\n")", after);
  const double expected = 2 / (1.0 / 5 + 1 / after.import().kmh("AC"));
  EXPECT_THAT(outcome.kmh, ElementsAre(Pair("ABC", map::Speed::from_kmh(expected).kmh())));
}

TEST(OverrideOnNextMap, IgnoringGivesTheNewMapsFreeFlow) {
  const DrawnOsm after = town().way("AB", "highway=primary,oneway=yes");
  EXPECT_THAT(carry(town().way("AB"), R"("ignoreLive":true,"roads":{"ways":[1]})", after).kmh,
              ElementsAre(Pair("AB", after.import().kmh("AB"))));
}

TEST(OverrideOnNextMap, AWayStaysClosedWhenItsOneWayIsTurnedRoundButADirectionDoesNot) {
  const DrawnOsm before = town().way("AB", "oneway=yes");
  const DrawnOsm after = town().way("BA", "oneway=yes");
  EXPECT_THAT(carry(before, kCloseFirstWay, after).kmh, ElementsAre(Pair("BA", 0)));
  EXPECT_THAT(carry(before, kCloseAb, after).kmh, IsEmpty());
  EXPECT_THAT(carry(before, kCloseAb, after).missing_ways, ElementsAre(1));
}

TEST(OverrideOnNextMap, DoesNotFollowAWayIdOntoAnotherRoad) {
  const Outcome outcome = carry(town().way("AB").way("BF"), kCloseFirstWay, town().way("BF").way("FG"));
  EXPECT_THAT(outcome.kmh, IsEmpty());
  EXPECT_THAT(outcome.missing_ways, ElementsAre(1));
}

TEST(OverrideOnNextMap, HoldsOnWhatIsLeftOfARoadAndReportsTheRest) {
  const Outcome outcome = carry(town().way("ABCD"), kCloseAb, town().way("AB"));
  EXPECT_THAT(outcome.kmh, ElementsAre(Pair("AB", 0)));
  EXPECT_EQ(outcome.missing_roads, 1);
}

TEST(OverrideOnNextMap, ABoxTakesRoadsThatAreNewInItAndReportsHavingNone) {
  const std::string around_b = R"("close":true,"roads":{"boxes":[
      {"west":-7.999,"east":-7.9986,"south":40.9998,"north":41.0002}]})";
  EXPECT_THAT(carry(town().way("AB", "oneway=yes"), around_b, town().way("FB", "oneway=yes")).kmh,
              ElementsAre(Pair("FB", 0)));
  EXPECT_EQ(carry(town().way("AB"), around_b, town().way("GH")).missing_roads, 1);
}

TEST(OverrideOnNextMap, DamagedRoadsAreRefused) {
  const map::Map map = test::map_of(town().way("ABCD"));
  const snapshot::pb::Order change = plan(map, kCloseAb);
  EXPECT_FALSE(fit_override(map, change.override().about(), change.roads().substr(0, change.roads().size() - 1)));
  EXPECT_FALSE(fit_override(map, change.override().about(), change.speeds()));
}

TEST(OverrideOnNextMap, OnARevisedCountryClosesItsWaysAndOnlyTheirHeirs) {
  const auto [before, after] = test::revised_country(4);
  const auto way_of = [](const map::Map& map, SegmentId id) { return map.road(map.segment(id).road).osm_way; };
  std::set<int64_t> old_ways;
  for (const SegmentId id : before.segments()) old_ways.insert(way_of(before, id));
  const auto is_closed = [](int64_t way) { return way % 3 == 0; };
  std::vector<int64_t> closed_ways;
  std::ranges::copy_if(old_ways, std::back_inserter(closed_ways), is_closed);
  const auto change = plan(before, fmt::format(R"("close":true,"roads":{{"ways":[{}]}})", fmt::join(closed_ways, ",")));

  for (const map::Map& map : {before, after}) {
    std::set<SegmentId> closed;
    for (const auto& set : value_or_fail(snapshot::decode_override(fit(change, map).speeds)))
      closed.insert(set.segment);
    for (const SegmentId id : map.segments()) {
      if (!old_ways.contains(way_of(map, id))) continue;
      ASSERT_EQ(closed.contains(id), is_closed(way_of(map, id))) << "way " << way_of(map, id);
    }
  }
  EXPECT_EQ(fit(change, before).fit.missing_roads(), 0);
  EXPECT_GT(fit(change, after).fit.missing_roads(), 0);
}

TEST(OverrideOnNextMap, AClosureIsLostWithAnyOfItsDirections) {
  const map::Map before = test::map_of(town().way("AB"));
  const map::Map divided = test::map_of(town().way("AB", "oneway=yes").way("BFEA", "oneway=yes"));
  const auto lost = [&](const snapshot::pb::Order& change) {
    return value_or_fail(closed_ways_lost(before, divided, change.override().about(), change.roads()));
  };
  const snapshot::pb::Order both = plan(before, kCloseFirstWay);
  EXPECT_THAT(lost(both), ElementsAre(1));
  EXPECT_THAT(lost(plan(before, kCloseAb)), IsEmpty());
  EXPECT_EQ(value_or_fail(fit_override(divided, both.override().about(), both.roads(), &before)).fit.missing_roads(),
            1);
}

TEST(OverrideOnNextMap, ARollBackLosesNoClosureThatItsMapHadInFull) {
  const map::Map first = test::map_of(town().way("AB", "oneway=yes"));
  const map::Map second = test::map_of(town().way("AB", "oneway=yes").way("BFEA"));
  const map::Map two_way = test::map_of(town().way("AB").way("BFEA"));
  const auto lost = [](const snapshot::pb::Order& change, const map::Map& served, const map::Map& next,
                       Going going = Going::kOn) {
    return value_or_fail(closed_ways_lost(served, next, change.override().about(), change.roads(), going));
  };
  EXPECT_THAT(lost(plan(second, kCloseFirstWay), two_way, second), IsEmpty());
  const snapshot::pb::Order older = plan(first, kCloseFirstWay);
  EXPECT_THAT(lost(older, first, second), IsEmpty());
  EXPECT_THAT(lost(older, second, two_way), IsEmpty());
  EXPECT_THAT(lost(older, two_way, second, Going::kBack), IsEmpty());
  EXPECT_THAT(lost(older, two_way, second), ElementsAre(1));
  const snapshot::pb::Order both = plan(test::map_of(town().way("AB")), kCloseFirstWay);
  EXPECT_THAT(lost(both, two_way, second, Going::kBack), ElementsAre(1));
}

}  // namespace
}  // namespace kestrel::ingest
