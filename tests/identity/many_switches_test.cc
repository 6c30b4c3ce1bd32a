// What traffic remembers, after switches back and forth between maps whose regions differ.
#include <gmock/gmock.h>

#include <set>

#include "identity/extracts.h"
#include "map/identity/same_road.h"
#include "support/maps.h"
#include "traffic/carry_over.h"

namespace kestrel::traffic {
namespace {

using testing::SizeIs;

constexpr int64_t kNowUnixMs = 1'800'000'000'000;
constexpr int kRoundTrips = 3;

Estimate blank(const map::Map& map, RegionId region) {
  const size_t size = map.region(region).segments.size();
  return {std::vector(size, map::Speed::from_kmh(50)), std::vector<uint8_t>(size)};
}

// What its owner would seal next.
Estimate resealed(const map::Map& map, RegionId region, const Estimate& estimate) {
  RegionTraffic traffic{map, region, {}};
  value_or_fail(traffic.restore(estimate, kNowUnixMs));
  return traffic.estimate();
}

class ManySwitches : public testing::Test {
 protected:
  explicit ManySwitches(test::TwoWeeks maps = test::revised_country(1))
      : map_(std::move(maps.before)), other_(std::move(maps.after)) {
    for (const RegionId region : map_.regions()) sealed_.push_back(blank(map_, region));
  }

  void switch_maps() {
    IdVector<RegionId, Estimate> next;
    for (const RegionId region : other_.regions()) {
      CarryOver carry{map_, other_, region};
      for (const RegionId old : map::regions_overlapping(map_, other_, region)) carry.add(old, sealed_[old]);
      next.push_back(carry.estimate(kNowUnixMs));
    }
    sealed_ = std::move(next);
    std::swap(map_, other_);
  }

  void switch_and_seal() {
    switch_maps();
    for (const RegionId region : map_.regions()) sealed_[region] = resealed(map_, region, sealed_[region]);
  }

  map::Map map_;
  map::Map other_;
  IdVector<RegionId, Estimate> sealed_;
};

TEST_F(ManySwitches, KeepEachEndedSpellAndDriverOnce) {
  for (Estimate& estimate : sealed_) {
    estimate.ended = {{7, -500, -400}, {7, -200, -100}};
    estimate.drivers = {{.driver = 7, .times = {kNowUnixMs}}};
  }
  for (int done = 0; done < 2 * kRoundTrips; ++done) {
    // Regions are sealed at slightly different times.
    for (EndedSpell& ended : sealed_[RegionId{0}].ended) ended = {7, ended.since - 1, ended.until - 1};
    switch_and_seal();
    for (const Estimate& estimate : sealed_) {
      ASSERT_THAT(estimate.ended, SizeIs(2));
      ASSERT_THAT(estimate.drivers, SizeIs(1));
    }
  }
}

// Every checkpoint lists its region's drivers, so what spreads here is stored many times over.
TEST_F(ManySwitches, SpreadNoDriverFurtherThanTheFirstRoundTripDoes) {
  for (const RegionId region : map_.regions())
    sealed_[region].drivers = {{.driver = region.value + 1, .times = {kNowUnixMs}}};
  std::vector<size_t> known;
  for (int done = 0; done < kRoundTrips; ++done) {
    switch_and_seal();
    switch_and_seal();
    known.push_back(0);
    for (const Estimate& estimate : sealed_) known.back() += estimate.drivers.size();
  }
  std::cout << sealed_.size() << " drivers are listed " << testing::PrintToString(known) << " times\n";
  ASSERT_GE(known.front(), sealed_.size());
  EXPECT_LE(known.back(), known.front());
}

TEST_F(ManySwitches, ASealThatIsFullOfCopiesShrinksAtTheNextRestore) {
  Estimate swollen = blank(map_, RegionId{0});
  for (int copy = 0; copy < 100'000; ++copy) swollen.ended.push_back({7, -200 - copy % 3, -100 - copy % 3});
  swollen.ended.insert(swollen.ended.end(), {{7, -50, -20}, {8, -200, -100}});
  const std::vector<EndedSpell> kept = resealed(map_, RegionId{0}, swollen).ended;
  ASSERT_EQ(kept.size(), 3);
  EXPECT_THAT(kept, testing::UnorderedElementsAre(EndedSpell{7, -202, -100}, EndedSpell{7, -50, -20},
                                                  EndedSpell{8, -200, -100}));
}

TEST_F(ManySwitches, AddNoWeightToALastingPace) {
  std::set<std::pair<int32_t, int32_t>> patches;
  for (const JunctionId id : map_.junctions()) patches.emplace(map_.junction(id).y >> 16, map_.junction(id).x >> 16);
  for (Estimate& estimate : sealed_) {
    for (const auto& [row, column] : patches) estimate.lasting.push_back({row, column, 1, 2, 10});
  }
  for (int done = 0; done < 2 * kRoundTrips; ++done) switch_and_seal();
  for (const Estimate& estimate : sealed_) {
    ASSERT_FALSE(estimate.lasting.empty());
    for (const LastingPace& one : estimate.lasting) {
      ASSERT_NEAR(one.weight, 10, 0.1);
      ASSERT_NEAR(one.pace, 2, 0.01);
    }
  }
}

TEST_F(ManySwitches, LeaveARegionTheHeardTimesOfJustItsOwnSquares) {
  const auto squares_of = [&](RegionId region) {
    std::set<Square> squares{Square{}};
    for (const SegmentId id : map_.region(region).segments)
      squares.insert(Square::at(map_.junction(map_.segment(id).tail)));
    return squares;
  };
  for (const RegionId region : map_.regions()) {
    for (const Square square : squares_of(region)) sealed_[region].heard.push_back({square, {kNowUnixMs / 10'000}});
  }
  for (int done = 0; done < 2 * kRoundTrips; ++done) switch_and_seal();
  for (const RegionId region : map_.regions()) {
    std::set<Square> heard;
    for (const HeardTimes::Slots& one : sealed_[region].heard) ASSERT_TRUE(heard.insert(one.square).second);
    const std::set<Square> own = squares_of(region);
    EXPECT_THAT(heard, testing::IsSupersetOf(own));
    const auto is_far = [&](Square square) {
      for (const SegmentId id : map_.region(region).segments) {
        for (const Coordinate point : map_.points(map_.segment(id).road)) {
          if (square.distance_m(point) < Square::kHeightM) return false;
        }
      }
      return true;
    };
    EXPECT_EQ(std::ranges::count_if(heard, is_far), 1) << "only that of the whole region";
  }
}

// One map has a tunnel in one piece. The other cuts it at a turn, where two regions meet.
class ManySwitchesAtABorder : public ManySwitches {
 protected:
  ManySwitchesAtABorder() : ManySwitches(maps()) {}

  static test::TwoWeeks maps() {
    const import::DrawnOsm whole = import::DrawnOsm{{"ABC", " D "}}.way("ABC", "tunnel=yes");
    return {test::map_of(whole),
            test::make_map(import::DrawnOsm{whole}.way("BD").import().network, {.region_segments = 2})};
  }

  void SetUp() override {
    ASSERT_NE(other_.region_of(test::segment_named(other_, "AB")), other_.region_of(test::segment_named(other_, "BC")));
  }

  Estimate& held() { return sealed_[RegionId{0}]; }

  const uint32_t tunnel_ = test::segment_named(map_, "ABC").value;
};

TEST_F(ManySwitchesAtABorder, KeepEachSpellOnceAndWhole) {
  held().spells = {{.driver = 7, .since = -90, .marks = {{tunnel_, 0, map::Position::kEnd, -90, 0}}},
                   {.driver = 7, .since = -280, .heard = -200, .marks = {{tunnel_, 0, 0, -280, -200}}},
                   {.driver = 8, .since = -90, .marks = {{tunnel_, 32'000, 32'000, -90, 0}}}};
  for (int done = 0; done < kRoundTrips; ++done) {
    switch_maps();
    for (Spell& spell : held().spells) spell.shift(-1);
    switch_maps();
    ASSERT_EQ(held().spells.size(), 3);
  }
  const Spell& present = *std::ranges::find(held().spells, 7, &Spell::driver);
  EXPECT_GE(present.heard, -kRoundTrips);
  ASSERT_EQ(present.marks.size(), 1);
  EXPECT_LT(present.marks[0].from, 1'000);
  EXPECT_GT(present.marks[0].to, map::Position::kEnd - 1'000);
}

TEST_F(ManySwitchesAtABorder, KeepEachOverdueCarAndGateOnce) {
  held().awaited = {{tunnel_, -100}, {tunnel_, -100}};
  held().gates = {{tunnel_}};
  for (int done = 0; done < kRoundTrips; ++done) {
    switch_maps();
    EXPECT_EQ(sealed_[map_.region_of(test::segment_named(map_, "AB"))].awaited.size(), 2);
    switch_maps();
    ASSERT_EQ(held().awaited.size(), 2);
    ASSERT_EQ(held().gates.size(), 1);
  }
}

}  // namespace
}  // namespace kestrel::traffic
