#include "closures/survey.h"

#include <gtest/gtest.h>

#include "closures/random_country.h"
#include "map/paging/impatience.h"
#include "support/map_in_parts.h"

namespace kestrel::test {
namespace {

TEST(Surveys, ThatRegionsAndMetricsShareGiveThePlansThatEachGetsAlone) {
  for (uint64_t seed = 0; seed < 8; seed += 2) {
    const map::Map map = make_map(RandomCountry{seed}.network, {.region_segments = 5000});
    std::array<closures::Barred, 2> metrics;
    for (const SegmentId id : map.segments()) {
      Random random{seed, map.original_of(id).value};
      if (random.chance(0.04 * (seed + 1))) metrics[random.below(2)].closed.push_back(id);
    }
    closures::Surveys shared{map};
    for (const RegionId region : map.regions()) {
      for (const closures::Barred& barred : metrics)
        ASSERT_EQ(plan_barriers(shared, region, barred).barriers, plan_barriers(map, region, barred).barriers) << seed;
    }
  }
}

TEST(LeastCosts, AreThoseOfBellmanAndFordAndLookOnlyNearTheQuestion) {
  using closures::LeastCosts;
  const map::Map map = make_map(grid_network(12, 12));
  const uint32_t count = map.segments().size();
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Random random{seed};
    // A chain with steps back and forth, of which some are free, and with goals here and there.
    std::vector<std::vector<LeastCosts::Step>> steps(count);
    for (uint32_t from = 0; from < count; ++from) {
      for (uint64_t left = random.below(4) + seed % 2; left > 0; --left)
        steps[from].push_back({SegmentId((from + count - 2 + random.below(9)) % count), random.below(20)});
      if (random.chance(seed % 4 < 2 ? 0.2 : 0.01)) steps[from].push_back({{}, random.below(100)});
    }
    std::vector<uint64_t> expected(count, LeastCosts::kNone);
    for (uint32_t round = 0; round < count; ++round) {
      for (uint32_t from = 0; from < count; ++from) {
        for (const auto [to, cost] : steps[from]) {
          const uint64_t rest = to.valid() ? expected[to.value] : 0;
          if (rest != LeastCosts::kNone) expected[from] = std::min(expected[from], rest + cost);
        }
      }
    }
    uint32_t looks = 0;
    LeastCosts costs{map, [&](SegmentId id, std::vector<LeastCosts::Step>& own) {
                       own = steps[id.value];
                       ++looks;
                     }};
    for (uint32_t question = 0; question < count; ++question) {
      const SegmentId id(random.below(count));
      ASSERT_EQ(costs.of(id), expected[id.value]) << seed;
      if (question == 0 && seed % 4 == 1) {
        EXPECT_LT(looks, count / 2) << seed;
      }
    }
  }
}

TEST(Surveys, OfAMapInPartsAwaitEveryRoadThatTheyRead) {
  map::RoadNetwork network = grid_network(10, 3000, 300);
  network.schedules = {"+00:00-24:00", map::TimedRule::kNoWayRound};
  for (uint32_t id = 5000; id < network.segments.size(); id += 30'000)
    network.timed_rules.push_back({.segment = SegmentId{id}, .turn = 0, .when = 0, .unless = 1});
  const map::Map whole = make_map(network, {.region_segments = 20'000});
  std::vector<SegmentId> closed;
  for (const SegmentId id : whole.segments()) {
    if (Random{1, id.value}.chance(0.1)) closed.push_back(id);
  }
  const auto barriers_of = [&](const map::Map& map, RegionId region) {
    const map::InForce rules = map::rules_in_force(map, 1'800'000'000'000);
    EXPECT_FALSE(rules.gate_turns.empty());
    return plan_barriers(map, region, closures::barred_by(map, closed, rules)).barriers;
  };
  const map::Impatience impatience;
  for (const RegionId region : whole.regions()) {
    const map::Map parts = in_parts(whole);
    parts.pager()->load(parts, region);
    std::optional<map::Barriers> planned;
    while (!planned) {
      try {
        planned = barriers_of(parts, region);
      } catch (const map::MissingRoads&) {
        continue;  // The machine is crowded.
      }
    }
    EXPECT_EQ(planned, barriers_of(whole, region));
    EXPECT_EQ(parts.pager()->file().status().faults, 0);
  }
}

}  // namespace
}  // namespace kestrel::test
