#include "tools/evaluate/evaluation.h"

#include <gtest/gtest.h>

#include <map>

#include "support/town.h"

namespace kestrel::evaluate {
namespace {

std::vector<Trip> trips_in(std::string text) { return read_trips(LineReader::of_text(std::move(text), "t"), 15); }

TEST(Trips, ReadsARowATrip) {
  const std::vector<Trip> trips = trips_in(R"("TRIP_ID","TIMESTAMP","POLYLINE"
"b","1372636900","[[-8.6,41.1],[-8.7,41.2]]"
"empty","1372636850","[]"
"a","1372636800","[[-8.5,41.0]]")");
  ASSERT_EQ(trips.size(), 2);
  EXPECT_EQ(trips[1].at(1).unix_ms, 1'372'636'915'000);
  EXPECT_EQ(trips[1].at(1).place, Coordinate::from_degrees(-8.7, 41.2));
  EXPECT_THROW(trips_in("timestamp,polyline\n1372636800,\"[[1,200]]\""), Failure);
}

TEST(Trips, MayHaveATitle) {
  for (const char* title : {"Trips in March,\n,\n", "Trips\n\n", "# taxis, March\n"}) {
    EXPECT_EQ(trips_in(fmt::format("{}timestamp,polyline\n1372636800,\"[[10,45]]\"", title)).size(), 1) << title;
  }
  EXPECT_EQ(trips_in("Not polylines,\ndriver,time,lon,lat\na,1372636800,10,45").size(), 1);
}

TEST(Trips, LeavesOutWhatAClusterWouldNotCount) {
  const std::vector<Trip> trips = trips_in(R"(driver,time,lon,lat,vehicle
taxi,1372636800,10,45,car
taxi,1372636815,0,0,car
taxi,1372636830,10,45.002,car
courier,1372636800,10,45,bicycle)");
  ASSERT_EQ(trips.size(), 1);
  EXPECT_EQ(trips[0].size(), 2);
}

TEST(Trips, CutsADriversDayWhereItStandsOrFallsSilent) {
  std::string text;
  int step = 0;
  for (int minute = 0; minute < 40; ++minute) {
    const bool stands = minute >= 10 && minute < 15;
    const bool is_silent = minute >= 25 && minute < 30;
    if (!is_silent) text += fmt::format("a,{},10,{}\n", 1'800'000'000 + 60 * minute, 45 + 0.005 * (step += !stands));
  }
  const std::vector<Trip> trips = trips_in(text);
  ASSERT_EQ(trips.size(), 3);
  EXPECT_EQ(trips[0].size(), 15);
  EXPECT_EQ(driving_part(trips[0]).size(), 10);
}

// The map says 10 m/s, and every car takes 100 s for 500 m.
TEST(Evaluation, LiveTrafficLearnsWhatTheMapGetsWrong) {
  const test::Town town{"A-B-C-D-E-F-G"};
  const Plane plane{town.place('A')};
  std::vector<Trip> trips(200);
  for (size_t index = 0; index < trips.size(); ++index) {
    for (int64_t second = 0; second <= 100; second += 10) {
      const Coordinate place = plane.to_coordinate({50 + 5.0 * static_cast<double>(second), 2});
      trips[index].push_back(
          {.unix_ms = 1'400'000'000'000 + (static_cast<int64_t>(index) * 15 + second) * 1000, .place = place});
    }
  }
  const pb::Evaluation result = evaluate(town.map(), trips, {});
  EXPECT_EQ(result.trips_replayed() + result.trips_compared(), 200);
  EXPECT_EQ(result.fixes_matched(), 11 * result.trips_replayed());
  EXPECT_NEAR(result.median_match_distance_m(), 2, 1);
  EXPECT_NEAR(result.free_flow().median_signed(), -0.5, 0.01);
  EXPECT_LT(result.live().median_absolute(), 0.15);
  EXPECT_NEAR(result.same_route().median_signed(), result.live().median_signed(), 0.05);
}

// Stepping through these years a minute at a time would take hours.
TEST(Evaluation, SkipsIdleYears) {
  const test::Town town{"A-B-C-D-E-F-G"};
  const Plane plane{town.place('A')};
  constexpr int64_t kCenturyMs = 100 * 365 * 86'400'000LL;
  constexpr size_t kCarsAtOnce = 5;
  std::vector<Trip> trips(100);
  for (size_t index = 0; index < trips.size(); ++index) {
    for (int64_t second = 0; second <= 100; second += 10) {
      trips[index].push_back({.unix_ms = static_cast<int64_t>(index / kCarsAtOnce) * kCenturyMs + second * 1000,
                              .place = plane.to_coordinate({50 + 5.0 * static_cast<double>(second), 2})});
    }
  }
  std::map<std::string_view, double> shown;
  const auto show = [&](std::string_view step, double done) { EXPECT_GT(done, std::exchange(shown[step], done)); };
  const pb::Evaluation result = evaluate(town.map(), trips, {.progress = show});
  EXPECT_EQ(shown, (decltype(shown){{"tracing", 1}, {"replaying", 1}}));
  EXPECT_EQ(result.fixes_matched(), 11 * result.trips_replayed());
  EXPECT_NEAR(result.live().median_signed(), -0.5, 0.01) << "a few cars' speeds must not stand for hours";
}

}  // namespace
}  // namespace kestrel::evaluate
