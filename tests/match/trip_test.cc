#include "match/trip.h"

#include "match/drawn_drives.h"
#include "support/known_bug.h"
#include "support/maps.h"

namespace kestrel::match {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Way = Mark::Way;

std::vector<Way> gaps_of(const Trip& trip) {
  std::vector<Way> ways;
  for (const Mark& mark : trip.marks) {
    if (mark.way != Way::kFollowed) ways.push_back(mark.way);
  }
  return ways;
}

// Every block is 400 m long. The map lacks a road from D to X.
class Trips : public testing::Test {
 protected:
  void match(bool keeps_to_roads = false) {
    trip_ = value_or_fail(match_trip(town_.map(), car_.fixes, keeps_to_roads));
  }
  double metres() const { return static_cast<double>(trip_.length_cm()) / 100; }
  std::vector<std::string> path() const {
    std::vector<std::string> names(trip_.segments.size());
    std::ranges::transform(trip_.segments, names.begin(), [&](SegmentId id) { return town_.name(id); });
    return names;
  }
  std::vector<Way> gaps() const { return gaps_of(trip_); }

  const test::Town town_{R"(
    A-B-C-D X-Y-Z
    | | | | |
    E-F-G-H-W)",
                         {.column_m = 200, .row_m = 200, .banned = {"BCG"}, .build = {.region_segments = 8}}};
  test::Drive car_{town_};
  Trip trip_;
};

TEST_F(Trips, ATraceGivesItsPathAndLengthAcrossRegionsAndABannedTurn) {
  car_.along("AB", 0.5).along("BC").along("CG").along("GH", 0, 0.5);
  match();
  EXPECT_THAT(path(), ElementsAre("AB", "BC", "CG", "GH"));
  EXPECT_NE(town_.map().region_of(trip_.segments.front()), town_.map().region_of(trip_.segments.back()));
  EXPECT_NEAR(metres(), 1200, 15);
  EXPECT_THAT(gaps(), IsEmpty());
  EXPECT_GT(trip_.confidence, 0.95);
}

TEST_F(Trips, ATraceNeedsNoTimes) {
  for (Fix& fix : car_.along("AB", 0.5).along("BF").along("FG", 0, 0.5).fixes) fix.unix_ms = 0;
  match();
  EXPECT_NEAR(metres(), 800, 15);
}

// No fix shows whether the car went round the block to the north, or to the south, which is 80 m longer.
TEST(RivalRoads, LowerTheConfidenceIfTheyChangeTheLength) {
  const auto confidence_in = [](const std::string& south) {
    const test::Town town{"\n  C-D\n  | |\nA-B E-H" + south, {.column_m = 100, .row_m = 20}};
    test::Drive car{town};
    car.along("AB").unix_ms += 28'000;
    car.add(map::pose_at(town.map(), town.position("EH", 0.1)));
    const Trip trip = value_or_fail(match_trip(town.map(), car.along("EH", 0.1).fixes));
    EXPECT_NEAR(trip.length_cm() / 100.0, 680, 20);
    return trip.confidence;
  };
  EXPECT_GT(confidence_in(""), 0.9);
  EXPECT_LT(confidence_in("\n  | |\n  | |\n  | |\n  F-G"), 0.8);
}

Plane from_south_west(const map::Map& map) {
  std::vector<Coordinate> junctions;
  for (const SegmentId id : map.segments()) junctions.push_back(map.junction(map.segment(id).tail));
  const Plane any{junctions.front()};
  return Plane{
      std::ranges::min(junctions, {}, [&](Coordinate at) { return any.to_metres(at).east + any.to_metres(at).north; })};
}

TEST(StrayFix, AddsNoLengthWithoutTimes) {
  const map::Map map = test::make_map(test::grid_network(20, 20, 200));
  const Plane plane = from_south_west(map);
  for (const double off_m : {300, 1100, 3100}) {
    std::vector<Fix> fixes(76);
    for (int at = 0; at < 76; ++at) fixes[at].place = plane.to_coordinate({100 + 40.0 * at, 200});
    fixes[37].place = plane.to_coordinate({1600, 200 + off_m});
    EXPECT_NEAR(value_or_fail(match_trip(map, fixes, false)).length_cm() / 100.0, 3000, 50) << off_m;
  }
}

// The wait leaves many explanations that all take the rest of the trace for strays, and they must not crowd out the
// true.
TEST(Crossing, ThatTheMapLacksDoesNotCostTheDriveBeyondIt) {
  const test::Town town{"A---------B         C-------------------D", {.column_m = 200}};
  const Plane plane{town.place('A')};
  for (const int waits : {0, 5, 20, 60}) {
    for (const double step_m : {20, 40, 100}) {
      Random random{1};
      std::vector<Fix> fixes;
      const auto add = [&](double east_m) {
        const Metres place{east_m + random.uniform(-4, 4), random.uniform(-4, 4)};
        fixes.push_back(
            {1'700'000'000'000 + std::ssize(fixes) * std::lround(125 * step_m), plane.to_coordinate(place)});
      };
      for (int step = 0; step * step_m <= 8000; ++step) {
        for (int count = 0; count <= (step * step_m == 2000 ? waits : 0); ++count) add(step * step_m);
      }
      const Trip trip = value_or_fail(match_trip(town.map(), fixes));
      EXPECT_NEAR(trip.length_cm() / 100.0, 8000, 160) << waits << " waits, and steps of " << step_m;
      EXPECT_THAT(gaps_of(trip), testing::Contains(Way::kNoRoad));
    }
  }
}

// A cab drives 6 km east along a town's south edge, with a fix every 150 m and 15 s.
class Fare : public testing::Test {
 protected:
  Fare() {
    for (int at = 0; at <= 40; ++at) places_.push_back({100 + 150.0 * at, 0});
  }

  void match(int64_t step_ms = 15'000, int64_t tick_ms = 1) {
    std::vector<Fix> fixes;
    fixes.reserve(places_.size());
    for (const Metres place : places_)
      fixes.push_back({step_ms * std::ssize(fixes) / tick_ms * tick_ms, plane_.to_coordinate(place)});
    trip_ = value_or_fail(match_trip(map_, fixes));
  }
  double metres() const { return static_cast<double>(trip_.length_cm()) / 100; }

  const map::Map map_ = test::make_map(test::grid_network(35, 35, 200));
  const Plane plane_ = from_south_west(map_);
  std::vector<Metres> places_;
  Trip trip_;
};

TEST_F(Fare, ListsADriveOffTheMapAndBackByTheSameGate) {
  for (int at = 0; at < 12; ++at) places_.insert(places_.begin() + 21, {3100, -150.0 * (6 - std::abs(at - 6))});
  match();
  EXPECT_THAT(gaps_of(trip_), ElementsAre(Way::kOffRoad));
  EXPECT_LT(trip_.confidence, 0.3);
}

TEST_F(Fare, IsPossibleOrHasNoConfidenceIfTwoPhonesShareAnId) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Random random{seed};
    const int64_t step_ms = static_cast<int64_t>(random.uniform(2'000, 15'000));
    const double apart_m = 200.0 * static_cast<double>(5 + random.below(21));
    const bool lies_at_home = random.chance(0.5);
    places_.clear();
    for (int at = 0; at < 20; ++at)
      places_.insert(places_.end(), {{100 + 150.0 * at, 0}, {lies_at_home ? 900 : 100 + 150.0 * at, apart_m}});
    std::vector<Fix> fixes;
    fixes.reserve(places_.size());
    for (const Metres place : places_)
      fixes.push_back({1'800'000'000'000 + step_ms * std::ssize(fixes), plane_.to_coordinate(place)});
    trip_ = value_or_fail(match_trip(map_, fixes));
    const double m_s = metres() * 1000 / static_cast<double>(step_ms * 39);
    EXPECT_TRUE(m_s < 72 || (trip_.confidence == 0 && !gaps_of(trip_).empty())) << "seed " << seed << ": " << m_s;
  }
}

TEST_F(Fare, LeavesOutTwoNearStraysWithoutTimes) {
  places_.resize(10);
  places_.insert(places_.begin() + 7, {{1000, 400}, {800, 600}});
  match(0);
  test::expect_known_bug("back-untimed-match-bills-stray", metres() < 1.2 * 1350);
}

TEST(StrayFix, TwoWithoutTimesAreLeftOutIfTheRoadsToThemAreALongWayRound) {
  const test::Town town{R"(
    D---E---F---G---H
    |   |   |   |   |
    A---B---C---I---J)",
                        {.column_m = 200, .row_m = 200}};
  const Plane plane{town.place('A')};
  std::vector<Fix> fixes(20);
  for (int at = 0; at < 20; ++at) fixes[at].place = plane.to_coordinate({50 + 150.0 * at, 0});
  fixes.insert(fixes.begin() + 5, {{0, plane.to_coordinate({600, 400})}, {0, plane.to_coordinate({850, 400})}});
  EXPECT_NEAR(value_or_fail(match_trip(town.map(), fixes)).length_cm() / 100.0, 2850, 30);
  EXPECT_GT(value_or_fail(match_trip(town.map(), fixes, false, map::kSixthSnapRule)).length_cm() / 100.0, 4000);
}

TEST_F(Fare, IsNotSureOfStraysAtTheStartThatPassForAStandAndABriskDrive) {
  std::fill_n(places_.begin(), 3, Metres{400, 200});
  places_[1].east += 8;
  places_[2].east -= 8;
  std::vector<Fix> fixes(places_.size());
  for (int64_t at = 0; Fix & fix : fixes) {
    fix = {30'000 * at, plane_.to_coordinate(places_[at])};
    ++at;
  }
  EXPECT_LT(value_or_fail(match_trip(map_, fixes)).confidence, 0.8);
  EXPECT_GT(value_or_fail(match_trip(map_, fixes, false, map::kSixthSnapRule)).confidence, 0.8);
}

TEST_F(Fare, IsTheSameWhicheverFixesAreSentTwice) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Random random{seed};
    const int64_t tick_ms = std::array{1, 60'000, 1'000'000'000}[seed % 3];
    std::vector<Fix> once, repeated;
    for (Metres place : places_) {
      place.north += random.chance(0.1) ? 600 : 20 * random.uniform();
      once.push_back({15'000 * std::ssize(once) / tick_ms * tick_ms, plane_.to_coordinate(place)});
      repeated.insert(repeated.end(), 1 + random.below(3), once.back());
    }
    const Trip first = value_or_fail(match_trip(map_, once)), second = value_or_fail(match_trip(map_, repeated));
    EXPECT_EQ(second.length_cm(), first.length_cm()) << "seed " << seed;
    EXPECT_EQ(second.confidence, first.confidence) << "seed " << seed;
    EXPECT_EQ(second.segments, first.segments) << "seed " << seed;
    for (size_t at = 1; at < second.marks.size(); ++at) {
      const Mark &from = second.marks[at - 1], &to = second.marks[at];
      EXPECT_TRUE(repeated[from.fix].place != repeated[to.fix].place || from.position == to.position) << seed;
    }
  }
}

TEST_F(Fare, IsTheSameIfABatchIsSentAgainButIsRefusedIfNewFixesAreOutOfOrder) {
  std::vector<Fix> once;
  once.reserve(places_.size());
  for (const Metres place : places_) once.push_back({15'000 * std::ssize(once), plane_.to_coordinate(place)});
  for (const auto& [first, end] : {std::pair<ptrdiff_t, ptrdiff_t>{12, 15}, {0, std::ssize(once)}}) {
    std::vector<Fix> twice = once;
    twice.insert(twice.begin() + end, once.begin() + first, once.begin() + end);
    EXPECT_EQ(value_or_fail(match_trip(map_, twice)).length_cm(), value_or_fail(match_trip(map_, once)).length_cm());
    EXPECT_FALSE(match_trip(map_, twice, false, map::kSixthSnapRule));
    ++twice[end].unix_ms;
    EXPECT_FALSE(match_trip(map_, twice));
  }
}

TEST_F(Fare, LeavesOutSeveralStraysWithTimesOrWithout) {
  const std::vector<Metres> driven = places_;
  for (const std::vector<int>& strays : {std::vector{20, 21}, {20, 22}, {20, 21, 22}}) {
    for (const int64_t step_ms : {15'000, 0}) {
      places_ = driven;
      for (const int at : strays) places_[at].north += 2000;
      match(step_ms);
      EXPECT_NEAR(metres(), 6000, 20) << step_ms << testing::PrintToString(strays);
    }
  }
}

TEST_F(Fare, LeavesOutTheStraysOfACarThatOnlyStands) {
  for (const std::vector<int>& strays : {std::vector{12, 13}, {12, 13, 14}, {6, 7, 20, 21}}) {
    for (const int64_t step_ms : {15'000, 0}) {
      for (const double jitter_m : {0, 2}) {
        places_.clear();
        for (int at = 0; at < 28; ++at) places_.push_back({300 + jitter_m * (at % 3), 0});
        for (const int at : strays) places_[at] = {300.0 + at, 2000};
        match(step_ms);
        EXPECT_LT(metres(), 20) << step_ms << ' ' << jitter_m << testing::PrintToString(strays);
      }
    }
  }
}

TEST_F(Fare, AlsoIfTheyRepeatOnePlace) {
  places_.assign(28, {300, 0});
  for (const int at : {12, 13, 14}) places_[at] = {300, 1600};
  match(15'000);
  EXPECT_LT(metres(), 20);
}

TEST_F(Fare, ButKeepsASparseRoundTripWithNoTimes) {
  places_.assign(9, {300, 0});
  places_.insert(places_.end(), {{1100, 600}, {1900, 1200}, {1902, 1200}, {1904, 1200}, {1100, 600}});
  places_.insert(places_.end(), 9, {300, 0});
  match(0);
  EXPECT_GT(metres(), 3900);
}

TEST_F(Fare, AndOneWhosePhoneHoldsEachPlaceForMinutes) {
  const auto metres_via = [&](const std::vector<Metres>& far, int64_t step_ms) {
    places_.assign(12, {300, 0});
    for (const Metres place : far) places_.insert(places_.end(), 6 / far.size(), place);
    places_.insert(places_.end(), 12, {300, 0});
    match(step_ms);
    return metres();
  };
  EXPECT_GT(metres_via({{1500, 1000}}, 30'000), 3000);
  EXPECT_GT(metres_via({{1100, 600}, {1900, 1200}, {1100, 600}}, 0), 3900);
}

TEST_F(Fare, ListsARoundTripThatCouldAsWellBeAParkedCarsStrays) {
  places_.assign(30, {300, 0});
  std::fill_n(places_.begin() + 12, 6, Metres{1500, 1000});
  match(30'000);
  EXPECT_EQ(std::ranges::count(gaps_of(trip_), Way::kNoFixes), 2);
  match(0);
  EXPECT_LT(metres(), 20);
  EXPECT_THAT(gaps_of(trip_), ElementsAre(Way::kOffRoad));
}

TEST_F(Fare, KeepsAStartBeforeAClockSkipsInASparseTrace) {
  std::vector<Fix> fixes{{0, plane_.to_coordinate({100, 0})}, {200'000, plane_.to_coordinate({2100, 0})}};
  for (const double east : {4100, 4900, 5700, 5900, 6000, 6100, 6200, 6300, 6400, 6500})
    fixes.push_back({81'000 + 60'000 * std::ssize(fixes), plane_.to_coordinate({east, 0})});
  EXPECT_NEAR(value_or_fail(match_trip(map_, fixes)).length_cm(), 6400'00, 20'00);
}

TEST_F(Fare, ListsTheWayFromAFrozenPlaceThatIsLongOnlyByRoad) {
  places_ = {{200, 0}, {350, 0}};
  places_.insert(places_.end(), 12, {500, 0});
  for (const double east : {500, 350, 200}) places_.push_back({east, 200});
  match();
  EXPECT_THAT(gaps_of(trip_), ElementsAre(Way::kNoFixes));
}

TEST_F(Fare, LeavesOutTwoNearStrays) {
  for (const int at : {20, 21}) places_[at].north += 600;
  match();
  EXPECT_NEAR(metres(), 6000, 20);
}

TEST_F(Fare, LeavesOutTwoStraysAtEitherEnd) {
  for (const int at : {0, 1, 39, 40}) places_[at].north += 2000;
  match();
  EXPECT_NEAR(metres(), 5400, 20);
  EXPECT_TRUE(trip_.lacks_start && trip_.lacks_end);
}

TEST_F(Fare, LeavesOutAStrayAtEitherEndWithoutTimes) {
  for (const int at : {0, 40}) places_[at].north += 2000;
  match(0);
  EXPECT_NEAR(metres(), 5700, 20);
  EXPECT_TRUE(trip_.lacks_start && trip_.lacks_end);
}

TEST_F(Fare, CountsAndListsASilenceWithoutTimesThatTwoFixesFollow) {
  places_.erase(places_.begin() + 25, places_.end() - 2);
  match(0);
  EXPECT_NEAR(metres(), 6000, 20);
  EXPECT_THAT(gaps_of(trip_), ElementsAre(Way::kNoFixes));
}

TEST_F(Fare, CountsAndListsTheWayFromAFrozenPlace) {
  const std::vector<Metres> driven = places_;
  for (const auto& [first, count] : {std::pair{15, 4}, {15, 9}, {0, 12}, {25, 14}}) {
    places_ = driven;
    std::fill_n(places_.begin() + first, count, driven[first]);
    match();
    EXPECT_NEAR(metres(), 6000, 20) << first << ' ' << count;
    EXPECT_THAT(gaps_of(trip_), ElementsAre(Way::kNoFixes)) << first << ' ' << count;
  }
}

TEST_F(Fare, IsTheSameWhetherOrNotAPhoneRepeatsItsStalePlaces) {
  for (const std::vector<double>& easts : {std::vector<double>{100, 1300, 2100, 3300, 4100, 5300},
                                           {100, 900, 2100, 2900, 4100, 4200},
                                           {100, 1000, 1900, 2800, 3700}}) {
    places_.clear();
    for (const double east : easts) places_.insert(places_.end(), east == easts.back() ? 1 : 6, {east, 0});
    match();
    EXPECT_NEAR(metres(), easts.back() - 100, 20) << testing::PrintToString(easts);
    EXPECT_THAT(gaps_of(trip_), testing::Each(Way::kNoFixes)) << testing::PrintToString(easts);
  }
}

TEST_F(Fare, ReachesALastFixAfterItsOnlyFrozenPlace) {
  std::fill_n(places_.begin() + 31, 9, places_[30]);
  match();
  EXPECT_NEAR(metres(), 6000, 20);
}

TEST_F(Fare, KeepsADriveOutAndBackAfterAWaitWithTimesInWholeMinutes) {
  for (int wait = 120; wait < 124; ++wait) {
    places_.clear();
    for (int at = 0; at < wait; ++at) places_.push_back({200.0 + at % 2, 0});
    for (int at = 1; at <= 20; ++at) places_.push_back({2200 - 200.0 * std::abs(at - 10), 0});
    match(15'000, 60'000);
    EXPECT_NEAR(metres(), 4000, 50) << wait;
  }
}

TEST_F(Fare, KeepsTheWayToAStopInARoutesOwnLine) {
  places_ = {{100, 0},    {200, 0}, {400, 0},  {600, 0},  {600, 2000},
             {800, 2000}, {800, 0}, {1000, 0}, {1200, 0}, {1300, 0}};
  match(0);
  EXPECT_NEAR(metres(), 5200, 50);
}

TEST_F(Fare, KeepsTheWayToAStopThatIsOnePointOfARoutesOwnLine) {
  places_ = {{100, 0}, {400, 0}, {600, 0}, {600, 2000}, {600, 200}, {800, 200}, {1100, 200}};
  match(0);
  EXPECT_NEAR(metres(), 4800, 20);
}

TEST_F(Fare, ListsOnlyMinutesOfOnePlaceInWhichTheCarMayHaveBeenAway) {
  places_.insert(places_.begin() + 20, 7, Metres{places_[20]});
  match();
  EXPECT_NEAR(metres(), 6000, 20);
  EXPECT_THAT(gaps_of(trip_), IsEmpty());
  places_.insert(places_.begin() + 20, 2, Metres{places_[20]});
  match();
  EXPECT_NEAR(metres(), 6000, 20);
  EXPECT_EQ(gaps_of(trip_), std::vector(9, Way::kSamePlace));
}

TEST_F(Fare, KeepsTheWayBackOfACarThatTurnedRoundWhileItsClockSkipped) {
  for (const double skipped_m : {290, 400, 550}) {
    places_.clear();
    for (int at = 0; at <= 20; ++at) places_.push_back({500 + 60.0 * at, 0});
    for (int at = 0; at <= 20; ++at) places_.push_back({1700 + skipped_m - 60.0 * at, 0});
    match();
    EXPECT_GT(metres(), 2400 + skipped_m - 130) << skipped_m;
    EXPECT_LT(metres(), 2400 + skipped_m + 250) << skipped_m;
  }
}

TEST_F(Fare, IgnoresSpeedsInAnotherUnitAndAHeadingThatIsStuck) {
  places_.clear();
  for (int block = 0; block <= 40; ++block) places_.push_back({100.0 * (block + 1), 100.0 * block});
  for (const auto& [speed, heading] : {std::pair{3.6F * 13, -1.F}, {149, -1}, {-1, 235}}) {
    std::vector<Fix> fixes;
    fixes.reserve(places_.size());
    for (const Metres place : places_)
      fixes.push_back({15'000 * std::ssize(fixes), plane_.to_coordinate(place), heading, speed});
    trip_ = value_or_fail(match_trip(map_, fixes));
    EXPECT_NEAR(metres(), 8000, 50) << speed << ' ' << heading;
    EXPECT_EQ(trip_.marks.size(), fixes.size());
    EXPECT_THAT(gaps_of(trip_), IsEmpty());
  }
}

TEST_F(Fare, ListsARivalThatWouldChangeItsLength) {
  const std::vector<Metres> driven = places_;
  int disputed = 0;
  // Somewhere between a true start and a wild one, both are about as likely.
  for (double west_m = 150; west_m < 1000; west_m += 10) {
    places_.assign(driven.begin() + 7, driven.end());
    places_.front().east = places_[1].east - west_m;
    match();
    if (trip_.lacks_start) continue;
    EXPECT_NEAR(metres(), 4800 + west_m, 20);
    if (gaps_of(trip_).empty()) continue;
    EXPECT_THAT(gaps_of(trip_), testing::Each(Way::kDisputed));
    EXPECT_LT(trip_.confidence, 0.9);
    ++disputed;
  }
  EXPECT_TRUE(trip_.lacks_start);
  EXPECT_GE(disputed, 3);
}

TEST(Creep, RoundAHairpinIsNoStand) {
  const test::Town town{R"(
    A-B
      |
    D-C)",
                        {.column_m = 200, .row_m = 10}};
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Random random{seed};
    std::vector<Fix> fixes;
    for (const auto& [name, from_m, length_m] : {std::tuple{"AB", 360, 400}, {"BC", 0, 20}, {"CD", 0, 400}}) {
      for (int metres = from_m; metres < length_m; metres += 3) {
        const map::Pose pose = map::pose_at(town.map(), town.position(name, 1.0 * metres / length_m));
        fixes.push_back({4000 * std::ssize(fixes), pose.place});
        test::shift(fixes.back(), {random.uniform(-5, 5), random.uniform(-5, 5)});
      }
    }
    EXPECT_NEAR(value_or_fail(match_trip(town.map(), fixes)).length_cm() / 100.0, 460, 25) << seed;
  }
}

TEST_F(Fare, ListsASlowDriveAwayFromTheRoads) {
  places_.clear();
  for (int at = 0; at <= 150; ++at) places_.push_back({100 + 8.0 * at, -2.0 * at});
  match(4000);
  EXPECT_TRUE(trip_.lacks_end);
  EXPECT_GT(places_[trip_.marks.back().fix].north, -150);
}

TEST_F(Fare, ReachesASparseLastFixThatIsNearItsRoad) {
  places_ = {{100, 0}, {500, 0}, {900, 0}, {1300, -70}};
  match(60'000);
  EXPECT_NEAR(metres(), 1200, 50);
}

TEST_F(Fare, IsFoundThoughEveryFixIsOnlyNearTheRoad) {
  places_ = {{100, -80}, {250, -80}, {400, -80}};
  match();
  EXPECT_NEAR(metres(), 300, 50);
  EXPECT_LT(trip_.confidence, 0.8);
}

TEST(LongSilence, IsCrossedByRoadsThoughOneFixFollowsIt) {
  const map::Map map = test::make_map(test::grid_network(70, 70, 100));
  const Plane plane = from_south_west(map);
  std::vector<Fix> fixes;
  fixes.reserve(11);
  for (int step = 0; step < 10; ++step)
    fixes.push_back({1'700'000'000'000 + int64_t{5000} * step, plane.to_coordinate({2000 + 50.0 * step, 3000})});
  fixes.push_back({fixes.back().unix_ms + 480'000, plane.to_coordinate({6450, 6000})});
  const Trip trip = value_or_fail(match_trip(map, fixes, false));
  EXPECT_NEAR(trip.length_cm() / 100.0, 7450, 100);
  EXPECT_EQ(trip.marks.back().way, Way::kNoFixes);
}

TEST(LongSilence, CountsThoughTheOneFixAfterItLiesOffTheRoads) {
  const map::Map map = test::make_map(test::grid_network(20, 20, 400));
  const Plane plane = from_south_west(map);
  std::vector<Fix> fixes;
  fixes.reserve(11);
  for (int step = 0; step < 10; ++step)
    fixes.push_back({1'700'000'000'000 + int64_t{5000} * step, plane.to_coordinate({2000 + 50.0 * step, 2000})});
  fixes.push_back({fixes.back().unix_ms + 480'000, plane.to_coordinate({6200, 2150})});
  EXPECT_NEAR(value_or_fail(match_trip(map, fixes, false)).length_cm() / 100.0, 4200, 250);
  fixes.back() = {fixes[9].unix_ms + 50'000, plane.to_coordinate({4200, 2150})};
  EXPECT_NEAR(value_or_fail(match_trip(map, fixes, false)).length_cm() / 100.0, 450, 50);
}

TEST(LongSilence, IsAGapThoughNoRoadLeadsToTheLastFix) {
  const test::Town town{"A-B-C     X-Y-Z", {.column_m = 200}};
  test::Drive car{town};
  car.along("AB", 0.5).along("BC", 0, 0.5);
  car.fixes.push_back({car.unix_ms + 300'000, map::pose_at(town.map(), town.position("XY", 0.5)).place});
  const Trip trip = value_or_fail(match_trip(town.map(), car.fixes, false));
  EXPECT_TRUE(trip.lacks_end);
  EXPECT_FALSE(trip.lacks_start);
  EXPECT_NEAR(trip.length_cm() / 100.0, 400, 20);
  EXPECT_THAT(value_or_fail(match_trip(town.map(), std::span{car.fixes}.last(2), false)).marks, testing::IsEmpty());
}

TEST_F(Trips, EachOfManyFixesASecondGetsItsOwnPlace) {
  for (int metres = 100; metres < 700; metres += 2) {
    const map::Position position = town_.position(metres < 400 ? "AB" : "BF", metres % 400 / 400.0);
    car_.fixes.push_back({car_.unix_ms += 200, map::pose_at(town_.map(), position).place});
  }
  match();
  ASSERT_EQ(trip_.marks.size(), car_.fixes.size());
  for (const Mark& mark : trip_.marks) EXPECT_NEAR(mark.driven_cm / 100.0, 2 * mark.fix, 5);
}

TEST_F(Trips, AStopAddsNoLengthWhetherItsFixesDriftOrCease) {
  car_.gps = {10, test::Gps::Gives::kPlace, car_.random};
  car_.along("AB", 0.5).stand(600).along("BC", 0, 0.5).unix_ms += 86'400'000;
  car_.along("BC", 0.5).along("CD", 0, 0.5);
  match();
  EXPECT_THAT(path(), ElementsAre("AB", "BC", "CD"));
  EXPECT_NEAR(metres(), 800, 40);
  EXPECT_THAT(gaps(), IsEmpty());
}

TEST_F(Trips, AnHoursWaitAtAJunctionUnderPoorGpsAddsLittle) {
  constexpr int kTrips = 30;
  car_.gps = {15, test::Gps::Gives::kPlace, car_.random};
  double sum_m = 0;
  for (int trip = 0; trip < kTrips; ++trip) {
    car_.fixes.clear();
    car_.along("EF", 0.5).stand(3600).along("FG").along("GH", 0, 0.5);
    match();
    sum_m += std::abs(metres() - 800);
  }
  EXPECT_LT(sum_m / kTrips, 50);
}

TEST_F(Trips, TenMinutesWaitUnderVeryPoorGpsAddsLittle) {
  car_.gps = {25, test::Gps::Gives::kPlace, car_.random};
  int far_off = 0;
  for (int trip = 0; trip < 100; ++trip) {
    car_.fixes.clear();
    car_.along("EF", 0.5).along("FG", 0, 0.5).stand(600).along("FG", 0.5).along("GH", 0, 0.5);
    match();
    far_off += std::abs(metres() - 800) > 120 ? 1 : 0;
  }
  EXPECT_LE(far_off, 3);
}

TEST_F(Trips, TimesMayBeSecondsFromTheStart) {
  const int64_t first_ms = car_.along("AB", 0.5).along("BF").along("FG", 0, 0.5).fixes.front().unix_ms;
  for (Fix& fix : car_.fixes) fix.unix_ms = (fix.unix_ms - first_ms) / 1000;
  match();
  EXPECT_THAT(path(), ElementsAre("AB", "BF", "FG"));
}

TEST_F(Trips, ASpeedThatIsAlwaysZeroMeansNone) {
  car_.along("AB", 0.5).along("BF").along("FG").along("GC").along("CD", 0, 0.5);
  const std::vector<Fix> quick = std::exchange(car_.fixes, {});
  for (size_t at = 1; at < quick.size(); ++at) {
    const Plane plane{quick[at - 1].place};
    const auto [east, north] = plane.to_metres(quick[at].place);
    for (int step = 0; step < 5; ++step) car_.add({plane.to_coordinate({east * step / 5, north * step / 5})});
  }
  for (Fix& fix : car_.fixes) fix.speed_m_s = 0;
  match();
  EXPECT_THAT(path(), ElementsAre("AB", "BF", "FG", "GC", "CD"));
  EXPECT_NEAR(metres(), 1600, 25);
}

TEST_F(Trips, VagueFixesGiveLittleConfidence) {
  for (Fix& fix : car_.along("AB").along("BF").along("FG").fixes) fix.accuracy_m = 200;
  match();
  EXPECT_THAT(trip_.confidence, testing::AllOf(testing::Gt(0), testing::Lt(0.3)));
}

TEST_F(Trips, ACarThatTurnsInTheRoadIsNotSentToTheNextJunction) {
  car_.along("AB", 0.5).along("BC", 0, 0.5).stand(4).along("CB", 0.5).along("BF", 0, 0.5);
  match();
  EXPECT_THAT(path(), ElementsAre("AB", "BC", "CB", "BF"));
  EXPECT_NEAR(metres(), 800, 25);
}

TEST_F(Trips, OutliersAreLeftOutAloneInPairsAndAtTheEnds) {
  car_.along("AB", 0.1).along("BC").along("CD", 0, 0.9);
  for (const size_t index : {0, 6, 14, 15, 28}) test::shift(car_.fixes.at(index), {0, -400});
  car_.fixes[20].place = {};
  match();
  EXPECT_THAT(path(), ElementsAre("AB", "BC", "CD"));
  EXPECT_NEAR(metres(), 1040, 15);
}

TEST_F(Trips, ATunnelIsCrossedByRoadAndListed) {
  car_.along("AB", 0.5).along("BC").along("CD").along("DH").along("HW", 0, 0.5);
  car_.fixes.erase(car_.fixes.begin() + 8, car_.fixes.end() - 10);
  match();
  EXPECT_THAT(path(), ElementsAre("AB", "BC", "CD", "DH", "HW"));
  EXPECT_THAT(gaps(), ElementsAre(Way::kNoFixes));
  EXPECT_LT(trip_.confidence, 0.8);
}

TEST_F(Trips, ARoadThatTheMapLacksIsJumpedUnlessTheTripKeepsToRoads) {
  car_.along("BC", 0.5).along("CD");
  for (int step = 1; step <= 10; ++step) car_.add({Plane{town_.place('D')}.to_coordinate({40.0 * step, 0})});
  car_.along("XY").along("YZ", 0, 0.5);
  match();
  EXPECT_NEAR(metres(), 1600, 25);
  EXPECT_THAT(gaps(), ElementsAre(Way::kNoRoad));
  match(true);
  EXPECT_NEAR(metres(), 2400, 25);
  EXPECT_THAT(gaps(), ElementsAre(Way::kOffRoad));
}

TEST_F(Trips, FixesFarFromAnyRoadHaveNoPath) {
  for (Fix& fix : car_.along("AB").fixes) test::shift(fix, {0, 5000});
  match();
  EXPECT_THAT(trip_.marks, IsEmpty());
}

TEST(RandomTrips, AnyFixesGiveAPathWhoseSegmentsJoinAndRunForwards) {
  size_t steps = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const map::Map map = test::random_map(1 + seed / 10);
    if (map.segments().empty()) continue;
    Random random{seed};
    std::vector<Fix> fixes{{1, map.junction(JunctionId{0})}};
    const auto any = [&](double most) { return static_cast<float>(random.uniform(-most, most)); };
    while (fixes.size() < 100) {
      const Coordinate near = Plane{fixes.back().place}.to_coordinate({any(seed % 90), any(seed % 90)});
      const Coordinate place =
          random.chance(0.05) ? map.junction(JunctionId{random.below(map.junctions().size())}) : near;
      const auto step_ms = static_cast<int64_t>(random.below(uint64_t{1} << random.below(24)));
      fixes.push_back({fixes.back().unix_ms + step_ms, place, any(360), any(20), any(100)});
    }
    const Trip trip = value_or_fail(match_trip(map, fixes, seed % 2 == 0));
    ASSERT_TRUE(trip.confidence >= 0 && trip.confidence <= 1) << seed;
    for (size_t mark = 1; mark < trip.marks.size(); ++mark, ++steps) {
      ASSERT_GT(trip.marks[mark].fix, trip.marks[mark - 1].fix) << seed;
      if (trip.marks[mark].way == Way::kNoRoad) continue;
      const map::Path path = trip.path_to(mark);
      ASSERT_EQ(path.segments.back(), trip.marks[mark].position.segment) << seed;
      ASSERT_TRUE(path.segments.size() > 1 || path.start_offset <= path.end_offset) << seed;
      for (size_t at = 1; at < path.segments.size(); ++at)
        ASSERT_EQ(map.segment(path.segments[at - 1]).head, map.segment(path.segments[at]).tail) << seed;
    }
  }
  EXPECT_GT(steps, 5000);
}

}  // namespace
}  // namespace kestrel::match
