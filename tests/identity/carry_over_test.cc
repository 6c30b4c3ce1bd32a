#include "traffic/carry_over.h"

#include <gmock/gmock.h>

#include <chrono>
#include <cstdlib>

#include "identity/extracts.h"
#include "map/identity/same_road.h"

namespace kestrel::traffic {
namespace {

using import::DrawnOsm;

struct Live {
  double kmh = 0;
  uint8_t evidence = 0;
};

Estimate uniform(const map::Map& map, RegionId region, Live live) {
  const size_t size = map.region(region).segments.size();
  return {std::vector(size, map::Speed::from_kmh(live.kmh)), std::vector(size, live.evidence)};
}

// Two drawn maps of one region each.
class Update {
 public:
  Update(const DrawnOsm& before, const DrawnOsm& after)
      : before_(test::map_of(before)), after_(test::map_of(after)), old_(uniform(before_, RegionId{0}, {.kmh = 1})) {}

  void set(std::string_view name, Live live) {
    old_.speeds[test::segment_named(before_, name).value] = map::Speed::from_kmh(live.kmh);
    old_.evidence[test::segment_named(before_, name).value] = live.evidence;
  }

  double free_flow_kmh(std::string_view name) const {
    return after_.segment(test::segment_named(after_, name)).free_flow.kmh();
  }

  std::pair<double, int> carried(std::string_view name) const {
    CarryOver carry{before_, after_, RegionId{0}};
    carry.add(RegionId{0}, old_);
    const uint32_t index = test::segment_named(after_, name).value;
    return {carry.estimate().speeds[index].kmh(), carry.estimate().evidence[index]};
  }

 private:
  map::Map before_;
  map::Map after_;
  Estimate old_;
};

using testing::Pair;

DrawnOsm whole() { return DrawnOsm{{"A B C", "  D  "}}.way("ABC"); }
DrawnOsm cut() { return whole().way("BD"); }

TEST(CarryOver, BothPartsOfACutSegmentKeepItsSpeedInItsDirection) {
  Update update{whole(), cut()};
  update.set("ABC", {12, 40});
  EXPECT_THAT(update.carried("AB"), Pair(12, 40));
  EXPECT_THAT(update.carried("BC"), Pair(12, 40));
  EXPECT_THAT(update.carried("BA"), Pair(update.free_flow_kmh("BA"), 0));
  EXPECT_THAT(update.carried("BD"), Pair(update.free_flow_kmh("BD"), 0));
}

TEST(CarryOver, JoinedSegmentsAddUpTheirTimes) {
  Update update{cut(), whole()};
  update.set("AB", {10, 20});
  update.set("BC", {30, 60});
  EXPECT_THAT(update.carried("ABC"), Pair(15, 40));
}

TEST(CarryOver, AJamOnOnePartIsAJamOnTheWhole) {
  Update update{cut(), whole()};
  update.set("AB", {2, kJamEvidence});
  EXPECT_THAT(update.carried("ABC"), Pair(testing::DoubleNear(3.75, 0.25), kJamEvidence));
}

TEST(CarryOver, TheTimeThatACarLostOnACutSegmentIsSharedByItsParts) {
  const DrawnOsm street = DrawnOsm{{"A B C D E", "  F G H  "}}.way("ABCDE");
  const map::Map before = test::map_of(street);
  const map::Map after = test::map_of(DrawnOsm{street}.way("BF").way("CG").way("DH"));
  constexpr uint16_t kEighth = map::Position::kEnd / 8;
  Estimate old = uniform(before, RegionId{0}, {.kmh = 1});
  old.spells = {{.marks = {{test::segment_named(before, "ABCDE").value, kEighth, 5 * kEighth, -200, 0}}}};
  CarryOver carry{before, after, RegionId{0}};
  carry.add(RegionId{0}, old);

  const Spell carried = carry.estimate().spells.at(0);
  std::vector<std::string> marks;
  std::ranges::transform(carried.marks, std::back_inserter(marks), [&](const Spell::Mark& mark) {
    return fmt::format("{} {:.1f} to {:.1f}, {} to {} s", test::name_of(after, SegmentId{mark.index}),
                       mark.from / 8.0 / kEighth, mark.to / 8.0 / kEighth, mark.since, mark.until);
  });
  EXPECT_THAT(marks, testing::ElementsAre("AB 0.5 to 1.0, -200 to -150 s", "BC 0.0 to 1.0, -150 to -50 s",
                                          "CD 0.0 to 0.5, -50 to 0 s"));
}

// What becomes of a gate and an overdue car on one segment: the names of the new segments that have each.
using Names = std::vector<std::string>;
std::pair<Names, Names> carry_tunnel_state(const DrawnOsm& old_osm, const DrawnOsm& new_osm, std::string_view name) {
  const map::Map before = test::map_of(old_osm);
  const map::Map after = test::map_of(new_osm);
  Estimate old = uniform(before, RegionId{0}, {.kmh = 1});
  old.gates = {{test::segment_named(before, name).value}};
  old.awaited = {{test::segment_named(before, name).value}};
  CarryOver carry{before, after, RegionId{0}};
  carry.add(RegionId{0}, old);
  const Estimate carried = carry.estimate();
  std::pair<Names, Names> names;
  for (const SavedGate& gate : carried.gates) names.first.push_back(test::name_of(after, SegmentId{gate.index}));
  for (const AwaitedCar& car : carried.awaited) names.second.push_back(test::name_of(after, SegmentId{car.index}));
  return names;
}

TEST(CarryOver, PassersCountForThePartsOfASegmentButNotForALongerOne) {
  using testing::IsEmpty;
  EXPECT_THAT(carry_tunnel_state(whole(), cut(), "ABC"), Pair(testing::UnorderedElementsAre("AB", "BC"), IsEmpty()));
  EXPECT_THAT(carry_tunnel_state(cut(), whole(), "AB"), Pair(IsEmpty(), IsEmpty()));
}

TEST(CarryOver, ATunnelThatIsCutOrJoinedKeepsItsPassersAndEachOverdueCarOnce) {
  const DrawnOsm tunnel = DrawnOsm{{"A B C", "  D  "}}.way("ABC", "tunnel=yes");
  const DrawnOsm with_turn = DrawnOsm{tunnel}.way("BD");
  EXPECT_THAT(carry_tunnel_state(tunnel, with_turn, "ABC"), Pair(testing::SizeIs(2), testing::SizeIs(1)));
  EXPECT_THAT(carry_tunnel_state(with_turn, tunnel, "AB"), Pair(Names{"ABC"}, Names{"ABC"}));
}

TEST(CarryOver, TheTimesOfAnOlderEstimateCountFromTheNewOne) {
  const map::Map map = test::map_of(DrawnOsm{{"A B C"}}.way("ABC", "tunnel=yes"));
  const uint32_t index = test::segment_named(map, "ABC").value;
  Estimate old = uniform(map, RegionId{0}, {.kmh = 1});
  old.spells = {{.driver = 1, .since = -100, .heard = -2, .marks = {{index, 0, 0, -90, -2}}}};
  old.ended = {{2, -300, -200}};
  old.gates = {{index}};
  old.gates[0].gate.passers[0].entered = -120;
  old.awaited = {{.index = index, .heard = -60}};
  CarryOver carry{map, map, RegionId{0}};
  carry.add(RegionId{0}, old, 25'000);
  const Estimate carried = carry.estimate();
  EXPECT_EQ(carried.spells.at(0).since, -125);
  EXPECT_EQ(carried.spells.at(0).marks.at(0).until, -27);
  EXPECT_THAT(carried.ended, testing::ElementsAre(EndedSpell{2, -325, -225}));
  EXPECT_EQ(carried.gates.at(0).gate.passers[0].entered, -145);
  EXPECT_EQ(carried.gates.at(0).gate.passers[1].entered, Gate::kNever);
  EXPECT_EQ(carried.awaited.at(0).heard, -85);
}

// Every old segment is at 7 km/h.
Estimate carry_into(const test::TwoWeeks& maps, RegionId region, const std::vector<RegionId>& sources) {
  CarryOver carry{maps.before, maps.after, region};
  for (const RegionId source : sources) carry.add(source, uniform(maps.before, source, {7, 100}));
  return carry.estimate();
}

TEST(CarryOver, OverlappingRegionsGiveAllThatTheWholeMapWould) {
  const test::TwoWeeks maps = test::revised_country(1);
  ASSERT_NE(maps.before.regions().size(), maps.after.regions().size());
  std::vector<RegionId> all;
  for (const RegionId region : maps.before.regions()) all.push_back(region);

  size_t carried = 0;
  for (const RegionId region : maps.after.regions()) {
    const std::vector<RegionId> sources = map::regions_overlapping(maps.before, maps.after, region);
    const Estimate estimate = carry_into(maps, region, sources);
    EXPECT_EQ(estimate.speeds, carry_into(maps, region, all).speeds);
    EXPECT_TRUE((RegionTraffic{maps.after, region, {}}.restore(estimate, 0)));
    carried += std::ranges::count(estimate.speeds, map::Speed::from_kmh(7));
  }
  EXPECT_GT(carried, maps.after.segments().size() * 9 / 10);
}

TEST(CarryOver, DriversComeOnlyFromRegionsThatHadSomeOfTheRoads) {
  const map::Map map = test::revised_country(1).before;
  size_t neighbours = 0;
  for (const RegionId region : map.regions()) {
    CarryOver carry{map, map, region};
    for (const RegionId source : map::regions_overlapping(map, map, region)) {
      Estimate old = uniform(map, source, {.kmh = 7});
      old.drivers = {{.driver = source.value}};
      carry.add(source, old);
      neighbours += source != region;
    }
    const std::vector<KnownDriver> drivers = carry.estimate().drivers;
    ASSERT_EQ(drivers.size(), 1);
    EXPECT_EQ(drivers[0].driver, region.value);
  }
  EXPECT_GT(neighbours, 0);
}

TEST(CarryOver, FewOfTheOldRegionsHaveAllOfANewOnesProbes) {
  const test::TwoWeeks maps = test::revised_country(1);
  const map::RegionGrid& old_grid = maps.before.region_grid();
  const map::RegionGrid& new_grid = maps.after.region_grid();
  IdVector<RegionId, std::vector<RegionId>> read;
  size_t saved = 0;
  for (const RegionId region : maps.after.regions()) {
    read.push_back(old_grid.covering(new_grid, region));
    saved += old_grid.overlapping(new_grid, region).size() - read.back().size();
  }
  EXPECT_GT(saved, 0);

  for (const JunctionId junction : maps.before.junctions()) {
    const Coordinate place = maps.before.junction(junction);
    for (const RegionId region : new_grid.near(place)) {
      ASSERT_NE(std::ranges::find_first_of(read[region], old_grid.near(place)), read[region].end()) << junction.value;
    }
  }
}

// Times the map files that KESTREL_OLD_MAP and KESTREL_NEW_MAP name, with evidence on every segment.
TEST(CarryOver, DISABLED_Measure) {
  ASSERT_TRUE(std::getenv("KESTREL_OLD_MAP") != nullptr && std::getenv("KESTREL_NEW_MAP") != nullptr);
  const test::TwoWeeks maps{map::Map::open(std::getenv("KESTREL_OLD_MAP")),
                            map::Map::open(std::getenv("KESTREL_NEW_MAP"))};
  size_t left_out = 0;
  std::chrono::duration<double> total{};
  std::chrono::duration<double> longest{};
  for (const RegionId region : maps.after.regions()) {
    const auto start = std::chrono::steady_clock::now();
    const Estimate estimate = carry_into(maps, region, map::regions_overlapping(maps.before, maps.after, region));
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
    total += took;
    longest = std::max(longest, took);
    left_out += std::ranges::count(estimate.evidence, 0);
  }
  fmt::print("{} of {} segments carried; {:.2f} s for {} regions, and {:.2f} s for the slowest\n",
             maps.after.segments().size() - left_out, maps.after.segments().size(), total.count(),
             maps.after.regions().size(), longest.count());
}

}  // namespace
}  // namespace kestrel::traffic
