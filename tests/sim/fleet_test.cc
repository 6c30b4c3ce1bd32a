#include "tools/sim/fleet.h"

#include <gtest/gtest.h>

#include <set>

#include "sim/city.h"
#include "tools/sim/simulation.h"

namespace kestrel::sim {
namespace {

using test::city;
using test::kNoon;

std::vector<Upload> drive(Fleet& fleet, int seconds) {
  std::vector<Upload> uploads;
  for (int second = 1; second <= seconds; ++second) fleet.advance(kNoon + 1000 * second, uploads);
  return uploads;
}

TEST(Fleet, DriversTakeOnlyAllowedTurns) {
  size_t turns_taken = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    const Places places{map};
    const World world{places, seed};
    Fleet fleet{world, {.drivers = 200, .keep_trails = true}, kNoon};
    drive(fleet, 200);
    for (uint32_t member = 0; member < 200; ++member) {
      const Trail& trail = fleet.trail(member);
      for (size_t i = 1; i < trail.size(); ++i) {
        if (!trail[i - 1].valid() || !trail[i].valid()) continue;
        ASSERT_GT(std::ranges::count(map.turns(trail[i - 1]), trail[i], &map::Turn::to), 0) << "seed " << seed;
        ++turns_taken;
      }
    }
  }
  EXPECT_GT(turns_taken, 5000);
}

TEST(Fleet, UploadsHaveEveryFault) {
  const World world{city(), 1};
  Fleet fleet{world, {.drivers = 12'000}, kNoon};
  const std::vector<Upload> uploads = drive(fleet, 120);
  const auto share = [&](auto holds) { return 1.0 * std::ranges::count_if(uploads, holds) / uploads.size(); };
  EXPECT_NEAR(share([](const Upload& u) { return u.truth.habit == Habit::kParked; }), 0.2, 0.02);
  EXPECT_NEAR(share([](const Upload& u) { return u.truth.habit == Habit::kQueueing; }), 0.01, 0.001);
  EXPECT_GT(share([](const Upload& u) { return u.truth.habit == Habit::kFakingJam; }), 0);
  EXPECT_NEAR(share([](const Upload& u) { return !u.reading.heading; }), 0.15, 0.02);
  EXPECT_NEAR(share([](const Upload& u) { return u.reading.unix_ms != u.truth.unix_ms; }), 0.012, 0.004);
  EXPECT_NEAR(share([](const Upload& u) { return u.reading.place == Coordinate{}; }), 0.001, 0.0003);

  std::set<std::pair<uint64_t, int64_t>> distinct;
  std::map<uint64_t, int64_t> latest_ms;
  size_t out_of_order = 0;
  for (const Upload& upload : uploads) {
    distinct.emplace(upload.driver, upload.truth.unix_ms);
    out_of_order += upload.truth.unix_ms < latest_ms[upload.driver] ? 1 : 0;
    latest_ms[upload.driver] = std::max(latest_ms[upload.driver], upload.truth.unix_ms);
  }
  constexpr double kTaken = 12'000 * 30;
  EXPECT_NEAR(distinct.size() / kTaken, 0.975, 0.005);
  EXPECT_NEAR((uploads.size() - distinct.size()) / kTaken, 0.01, 0.002);
  EXPECT_GT(out_of_order / kTaken, 0.02);
}

TEST(Fleet, GpsErrorHasItsStatedSizeAndPersists) {
  const World world{city(), 1};
  Fleet fleet{world, {.drivers = 4000}, kNoon};
  struct Sums {
    double squares = 0;
    double products = 0;
    double count = 0;
  };
  std::array<Sums, 2> sums;
  std::map<uint64_t, double> last_error_m;
  for (const Upload& upload : drive(fleet, 120)) {
    const Metres off = Plane{map::pose_at(world.map(), upload.truth.position).place}.to_metres(upload.reading.place);
    const double sigma_m = upload.truth.downtown ? kDowntownErrorM : kOpenSkyErrorM;
    if (upload.truth.habit != Habit::kDriving || std::abs(off.east) > 4 * sigma_m) continue;
    Sums& sum = sums[upload.truth.downtown ? 1 : 0];
    sum = {sum.squares + off.east * off.east, sum.products + off.east * last_error_m[upload.driver], sum.count + 1};
    last_error_m[upload.driver] = off.east;
  }
  EXPECT_NEAR(std::sqrt(sums[0].squares / sums[0].count), 4, 0.3);
  EXPECT_NEAR(std::sqrt(sums[1].squares / sums[1].count), 35, 3);
  EXPECT_GT(sums[0].products / sums[0].squares, 0.7);
}

TEST(Fleet, DriversStayInEveryRegionAndPreferMainRoads) {
  const World world{city(), 1};
  const map::Map& map = world.map();
  Fleet fleet{world, {.drivers = 1000, .fix_interval_ms = 30'000}, kNoon};
  std::set<RegionId> regions;
  double driving = 0;
  double on_main_roads = 0;
  for (const Upload& upload : drive(fleet, 1800)) {
    if (upload.truth.unix_ms < kNoon + 1'500'000 || upload.truth.habit != Habit::kDriving) continue;
    regions.insert(map.region_of(upload.truth.position.segment));
    ++driving;
    on_main_roads += is_main_road(map.segment(upload.truth.position.segment)) ? 1 : 0;
  }
  EXPECT_EQ(regions.size(), map.regions().size());
  EXPECT_GT(on_main_roads / driving, 0.2) << "a tenth of the roads are main roads";
}

// The scorer's truth is only fair if it is what drivers live through.
TEST(Car, TakesTheWorldsWeightsOnAverage) {
  const World world{city(), 1};
  const map::Map& map = world.map();
  Random random{1};
  double driven_ms = 0;
  double expected_ms = 0;
  for (int i = 0; i < 500; ++i) {
    Car car{map, {city().anywhere(random).segment, 0}, Habit::kDriving, 50'000, random};
    Trail trail{car.segment()};
    constexpr int64_t kMs = 59'000;
    const int64_t start_ms = kNoon + 60'000 * i;
    car.drive(world, start_ms, kMs / 1000.0, random, &trail);
    driven_ms += kMs;
    expected_ms += world.weight(trail.back(), start_ms).part_ms(car.position(map).offset);
    for (size_t at = 0; at + 1 < trail.size(); ++at) {
      expected_ms += world.weight(trail[at], start_ms).ms() +
                     std::ranges::find(map.turns(trail[at]), trail[at + 1], &map::Turn::to)->cost_ms;
    }
  }
  EXPECT_NEAR(expected_ms / driven_ms, 1, 0.03);
}

TEST(Fleet, ShardsAndThreadsSplitOnePopulation) {
  const World world{city(), 1};
  const auto first_drivers = [&](const PopulationOptions& population, std::multiset<uint64_t>& drivers) {
    for (const auto& fleets : split_into_fleets(population)) {
      Fleet fleet{world, fleets.front(), kNoon};
      std::set<uint64_t> own;
      for (const Upload& upload : drive(fleet, 12)) own.insert(upload.driver);
      drivers.insert(own.begin(), own.end());
    }
  };
  std::multiset<uint64_t> drivers;
  for (uint32_t shard = 0; shard < 3; ++shard) first_drivers({1001, {4}, shard, 3, shard + 1}, drivers);
  EXPECT_EQ(drivers.size(), std::set(drivers.begin(), drivers.end()).size());
  EXPECT_NEAR(drivers.size(), 1001, 10) << "a few change shifts";
}

}  // namespace
}  // namespace kestrel::sim
