#include "traffic/match/silent_lines.h"

#include <gtest/gtest.h>

#include <set>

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

}  // namespace
}  // namespace kestrel::traffic
