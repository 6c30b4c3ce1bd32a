#include "traffic/match/silent_lines.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "map/geometry.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::traffic {
namespace {

class SilentLinesTest : public testing::Test {
 protected:
  // They have drawn up one behind another over five minutes, along a street of 100 m.
  std::vector<SilentCar> line_of(uint32_t count) const {
    const match::PieceId piece = graph_.spot_at({town_.segment("AB"), 0}).piece;
    std::vector<SilentCar> cars;
    for (uint32_t i = 0; i < count; ++i) {
      const float share = static_cast<float>(i) / static_cast<float>(count);
      cars.push_back({.driver = i, .spot = {piece, 95 - 90 * share}, .silent_s = 400 - 300 * share});
    }
    return cars;
  }

  std::set<uint32_t> held_among(std::span<const SilentCar> cars) {
    std::set<uint32_t> drivers;
    for (const auto& held : lines_.review(cars).held) drivers.insert(std::get<Hold>(held).driver);
    return drivers;
  }

 private:
  test::Town town_{"A-B-C"};
  PieceGraph graph_{town_.map(), RegionId{0}};
  SilentLines lines_{graph_};
};

TEST_F(SilentLinesTest, EachCarOfAQueueCountsOnceFourHaveJoinedIt) { EXPECT_EQ(held_among(line_of(12)).size(), 8); }

TEST_F(SilentLinesTest, OfACrowdOnlyAsManyAreComparedAsTheStreetCouldHold) {
  const std::vector<SilentCar> crowd = line_of(5000);
  const std::set<uint32_t> held = held_among(crowd);
  EXPECT_GT(held.size(), 50);
  EXPECT_LE(held.size(), 80);
  EXPECT_TRUE(held_among(crowd).empty());
}

// The rule for a first review of cars that are no crowd, with every pair compared.
std::set<uint32_t> held_by_pairs(const PieceGraph& graph, const std::vector<SilentCar>& cars) {
  const auto place_of = [&](const SilentCar& car) {
    return map::pose_at(graph.map(), graph.position_of(car.spot)).place;
  };
  const auto behind_m = [&](const SilentCar& car, const SilentCar& other) -> std::optional<float> {
    const match::Vec ahead = graph[car.spot.piece].direction();
    if (graph[other.spot.piece].direction().dot(ahead) < 0.7F) return std::nullopt;
    const Coordinate place = place_of(car);
    const match::Vec apart = match::Frame{place, match::Frame::metres_per_x_at(place)}.to_metres(place_of(other));
    const float along = apart.dot(ahead);
    if (std::abs(along) > 300 || (apart + ahead * -along).length() > 15 + std::abs(along) / 4) return std::nullopt;
    return -along;
  };
  std::set<uint32_t> passed;
  for (const SilentCar& car : cars) {
    for (const SilentCar& other : cars) {
      if (other.silent_s < car.silent_s - 20 && behind_m(car, other).value_or(INFINITY) < 4) passed.insert(car.driver);
    }
  }
  std::set<uint32_t> held;
  for (const SilentCar& car : cars) {
    int joiners = 0;
    float least_s = car.silent_s;
    for (const SilentCar& other : cars) {
      const std::optional<float> behind = behind_m(car, other);
      if (!behind) continue;
      joiners += passed.contains(other.driver) ? -2 : int{other.silent_s < car.silent_s && *behind >= 4};
      least_s = std::min(least_s, other.silent_s);
    }
    const bool stood = car.silent_s - least_s + 20 >= match::kLongestMoveMs / 1000.F + 1;
    if (!passed.contains(car.driver) && joiners >= 4 && stood) held.insert(car.driver);
  }
  return held;
}

TEST(SilentLinesOnAGrid, HoldTheCarsThatAComparisonOfAllPairsDoes) {
  const map::Map grid = test::make_map(test::grid_network(6, 6, 130));
  const PieceGraph graph{grid, RegionId{0}};
  size_t all_held = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Random random{seed};
    std::vector<SilentCar> cars;
    const double crowd_s = random.uniform(80, 400);
    const double queue_share = random.uniform(0, 0.3);
    for (const SegmentId segment : grid.segments()) {
      const bool is_queue = random.uniform() < queue_share;
      if (!is_queue && random.uniform() < 0.6) continue;
      for (float along_m = 3; along_m < 125; along_m += static_cast<float>(random.uniform(6, 30))) {
        const double silent_s = is_queue ? crowd_s * along_m / 130 + 20 : crowd_s + random.uniform(0, 21);
        cars.push_back({.driver = static_cast<uint32_t>(cars.size()),
                        .spot = {graph.spot_at({segment, 0}).piece, along_m},
                        .silent_s = static_cast<float>(silent_s)});
      }
    }
    std::set<uint32_t> held;
    for (const auto& one : SilentLines{graph}.review(cars).held) held.insert(std::get<Hold>(one).driver);
    EXPECT_EQ(held, held_by_pairs(graph, cars)) << "seed " << seed;
    all_held += held.size();
  }
  EXPECT_GT(all_held, 100);
}

}  // namespace
}  // namespace kestrel::traffic
