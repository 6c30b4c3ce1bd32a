#include <gtest/gtest.h>

#include <random>

#include "snapshot/places.h"
#include "snapshot/source_dates.h"

namespace kestrel::snapshot {
namespace {

PlaceIndex index_of(const std::map<Square, int64_t>& lags_ms) {
  std::vector<SquareFeed> places;
  places.reserve(lags_ms.size());
  for (const auto& [square, lag_ms] : lags_ms) places.push_back({square, lag_ms, false, 6000, 30});
  pb::Manifest manifest;
  set_places(places, *manifest.add_seals());
  return {manifest, std::array{std::optional{Instant{} + 24h}}};
}

// Taxis and motorbikes take their dates from the cars' seals in this way.
TEST(SourceDates, FromBeforeAStepBackOfTheCalendarDateNoPlace) {
  constexpr int64_t kHeardMs = 1'800'000'000'000;
  for (const Duration made_later : {Duration{3s}, Duration{-200s}, Duration{-24h}}) {
    pb::Seal seal;
    seal.set_fixes_stamp_ms(kHeardMs);
    seal.set_made_unix_ms(kHeardMs + to_ms(made_later));
    set_places(std::array{SquareFeed{}}, seal);
    EXPECT_EQ(SourceDates::of(seal).has_dated_probes(), made_later > 0s);
  }
}

TEST(StalePlaces, TheOldestNearbyIsThatOfASearchOfAllAlsoInTheFarNorthAndOverTheAntimeridian) {
  std::mt19937 random{1};
  std::uniform_real_distribution<double> degrees{-1, 1};
  for (const std::pair<double, double>& middle : {std::pair{-8.6, 41.1}, {20.0, 78.0}, {179.9, -17.0}, {0.0, 0.0}}) {
    const auto anywhere = [&] {
      return Coordinate::from_degrees(std::remainder(middle.first + 2 * degrees(random), 360),
                                      middle.second + degrees(random));
    };
    std::map<Square, int64_t> lags_ms{{Square::at(anywhere()), 0}};
    for (int64_t i = 1; i <= 2000; ++i) lags_ms.emplace(Square::at(anywhere()), 100 * i);
    const PlaceIndex index = index_of(lags_ms);
    const auto counts = [](Square square) { return square.key % 3 != 0; };
    int found = 0;
    for (int call = 0; call < 300; ++call) {
      const Coordinate point = anywhere();
      const double near_m = 15'000 * (1 + degrees(random));
      const uint32_t own_ms = index.lag_ms_at(point);
      std::optional<Square> oldest;
      int64_t most_ms = std::max(own_ms, 30'000U);
      for (const auto& [square, lag_ms] : lags_ms) {
        if (lag_ms <= most_ms || square.distance_m(point) > near_m || !counts(square)) continue;
        oldest = square;
        most_ms = lag_ms;
      }
      ASSERT_EQ(index.oldest_stale_near(point, near_m, own_ms, counts), oldest);
      found += oldest ? 1 : 0;
    }
    EXPECT_GT(found, 200);
  }
}

TEST(StalePlaces, ACallInALateRegionLooksAtFewOfItsPlaces) {
  std::mt19937 random{1};
  const Coordinate point = Coordinate::from_degrees(-42, 22);
  std::map<Square, int64_t> lags_ms{{Square::at(point).moved(100, 0), 0}};
  for (int row = -30; row < 30; ++row) {
    for (int column = -30; column < 30; ++column)
      lags_ms[Square::at(point).moved(row, column)] = 45'000 + random() % 4'000;
  }
  const PlaceIndex index = index_of(lags_ms);
  int asked = 0;
  EXPECT_TRUE(index.oldest_stale_near(point, 60'000, 0, [&](Square) { return ++asked > 0; }));
  EXPECT_LT(asked, 10);
}

}  // namespace
}  // namespace kestrel::snapshot
