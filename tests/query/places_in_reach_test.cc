#include "query/reply/places_in_reach.h"

#include <gtest/gtest.h>

#include <random>

#include "query/closures.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

constexpr Instant kNow = Instant{} + 24h;

// What dates a trip, given each place's time.
snapshot::PlaceIndex::Oldest date(const std::map<Square, std::optional<Instant>>& times, Coordinate source,
                                  Coordinate target, double length_m) {
  snapshot::pb::Manifest manifest;
  std::vector<std::optional<Instant>> as_of;
  for (const auto& [square, time] : times) {
    snapshot::set_places(std::array{SquareFeed{square, 0, false, 6000, 30}}, *manifest.add_seals());
    as_of.push_back(time);
  }
  const snapshot::PlaceIndex places{manifest, as_of};
  std::vector<Coordinate> found;
  append_oldest_in_reach(places, {{&source, 1}, {&target, 1}, [=](size_t) { return length_m; }}, found);
  return places.oldest_of(std::array{source, target}, found);
}

// A place counts alike whether it is old or of unknown age.
bool counts(Square dead, Coordinate source, Coordinate target, double length_m) {
  std::map<Square, std::optional<Instant>> times{{Square::at(source), kNow}, {Square::at(target), kNow}};
  times[dead] = kNow - 1h;
  const bool ages = date(times, source, target, length_m).as_of == kNow - 1h;
  times[dead] = std::nullopt;
  EXPECT_EQ(date(times, source, target, length_m).unknown.has_value(), ages);
  return ages;
}

TEST(PlacesInReach, APlaceOfUnknownAgeHidesNoOldOne) {
  const Square own = Square::at(Coordinate::from_degrees(10, 1));
  for (const std::optional<Instant> own_time : {std::optional{kNow}, std::optional<Instant>{}}) {
    const auto oldest = date(
        {{own, own_time}, {own.moved(1, 0), std::nullopt}, {own.moved(2, 0), kNow - 5min}, {own.moved(90, 0), kNow}},
        own.centre(), own.centre(), 20'000);
    EXPECT_TRUE(oldest.unknown);
    EXPECT_EQ(oldest.as_of, kNow - 5min);
  }
}

// On a split map, the row from a driver with a `via` straight to the target may be searched all the same.
TEST(PlacesInReach, ARowThatIsOfNoUsePassesNoPlace) {
  const test::Town town{"A-B-C-D-E", {.column_m = 5000}};
  const Closures open{town.map(), {}};
  snapshot::pb::Manifest manifest;
  snapshot::set_places(std::array{SquareFeed{Square::at(town.place('C')), 0, false, 6000, 30}}, *manifest.add_seals());
  snapshot::set_places(std::array{SquareFeed{Square::at(town.place('A')), 0, false, 6000, 30}}, *manifest.add_seals());
  snapshot::set_places(std::array{SquareFeed{Square::at(town.place('E')), 0, false, 6000, 30}}, *manifest.add_seals());
  const snapshot::PlaceIndex places{manifest, std::vector<std::optional<Instant>>{kNow - 1h, kNow, kNow}};
  const auto at = [&](char name) { return std::array{map::snap(town.map(), {.place = town.place(name)})}; };
  for (const std::vector<uint32_t>& needless : {std::vector<uint32_t>{}, {0}}) {
    PairTimes pairs{town.map(), at('A'), at('E')};
    overlay::Search search;
    ASSERT_TRUE(pairs.solve_here(open.costs(), search));
    std::vector<Coordinate> passed;
    pairs.take(&places, passed, needless);
    EXPECT_EQ(passed.empty(), !needless.empty());
  }
}

// With its target named twice, a call searches every way to pass the drop-off, as a node without its region does. The
// way that is not driven leads round by the dead place.
TEST(PlacesInReach, AViaPassesOnlyThoseOfTheWayThatIsDriven) {
  const test::Town town{"A-B-C-----------D", {.column_m = 2500}};
  const Closures open{town.map(), {}};
  snapshot::pb::Manifest manifest;
  for (const char name : {'D', 'A', 'B'})
    snapshot::set_places(std::array{SquareFeed{Square::at(town.place(name)), 0, false, 6000, 30}},
                         *manifest.add_seals());
  const snapshot::PlaceIndex places{manifest, std::vector<std::optional<Instant>>{kNow - 1h, kNow, kNow}};
  v1::MatrixRequest request;
  request.set_with_distances(true);
  *request.add_sources() = point_on(town.map(), town.position("AB", 0.5), true);
  *request.mutable_sources(0)->add_via() = point_on(town.map(), town.position("CD", 0.01), false);
  while (request.targets_size() < 2) {
    *request.add_targets() = request.sources(0).via(0);
    MatrixJob job{open.costs(), request, map::kSnapRule, &places};
    overlay::Search search;
    ASSERT_TRUE(job.solve_here(open.costs(), search));
    ASSERT_GT(value_or_fail(job.reply()).durations_ms(0), 0);
    EXPECT_TRUE(job.places_passed().empty()) << request.targets_size();
  }
}

TEST(PlacesInReach, AStraightTripBesideADeadPlaceCannotPassIt) {
  const Square dead = Square::at(Coordinate::from_degrees(10, 1));
  const Plane plane{dead.centre()};
  const Coordinate source = plane.to_coordinate({-900, 1900});
  const Coordinate target = plane.to_coordinate({900, 1900});
  EXPECT_FALSE(counts(dead, source, target, 1800));
  EXPECT_TRUE(counts(dead, source, target, 2010));
}

TEST(PlacesInReach, NoPlaceThatATripPassesIsMissedAtAnyLatitudeOrLength) {
  std::mt19937 random{1};
  std::uniform_real_distribution<double> share{-1, 1};
  for (int trip = 0; trip < 20'000; ++trip) {
    const Coordinate passed = Coordinate::from_degrees(180 * share(random), 70 * share(random));
    const double reach_m = 3000 * std::pow(4, trip % 4);
    const Metres way{reach_m * share(random), reach_m * share(random)};
    const double bend = trip % 3 * share(random);
    const Coordinate source = Plane{passed}.to_coordinate(way);
    const Coordinate target = Plane{passed}.to_coordinate({bend * way.north - way.east, -way.north});
    ASSERT_TRUE(counts(Square::at(passed), source, target, distance_m(source, passed) + distance_m(passed, target) + 1))
        << trip;
  }
}

}  // namespace
}  // namespace kestrel::query
