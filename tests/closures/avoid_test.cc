// The way off an avoided road. A block takes 10 s.
#include <gmock/gmock.h>

#include "closures/country.h"

namespace kestrel::test {
namespace {

using testing::Optional;

// A toll road runs south of a town, with a near exit and a far one.
map::Map town_with(Street near_exit, Flow toll_flow = Flow::kForward) {
  Drawing drawing;
  drawing.grid({0, 0}, 41, 10);
  drawing.road({{0, 0}, {0, -100}, {1000, -100}, {4000, -100}}, {.flow = toll_flow, .has_toll = true});
  drawing.road({{1000, -100}, {1000, 0}}, near_exit);
  drawing.road({{4000, -100}, {4000, 0}});
  return std::move(drawing).finish();
}

std::vector<SegmentId> exit_at(const map::Map& map, int east) { return along(map, {{east, -100}, {east, 0}}); }

closures::Barred without_tolls(closures::Barred barred) {
  value_or_fail(barred.avoid.add("toll"));
  return barred;
}

// From just before the near exit to the street behind it.
std::optional<int64_t> seconds_off(const map::Map& map, const closures::Barred& barred) {
  Planned planned{map, barred.closed};
  planned.barriers = all_barriers(map, without_tolls(barred));
  return planned.seconds({{0, -100}, {1000, -100}}, {{1000, 0}, {1000, 100}});
}

TEST(Avoid, TheWayOffEntersNoClosedRoad) {
  const map::Map map = town_with({});
  EXPECT_THAT(seconds_off(map, {}), Optional(10));
  std::vector<SegmentId> closed = exit_at(map, 1000);
  EXPECT_THAT(seconds_off(map, {closed}), Optional(610));
  std::ranges::copy(exit_at(map, 4000), std::back_inserter(closed));
  EXPECT_EQ(seconds_off(map, {closed}), std::nullopt);
}

TEST(Avoid, TheWayOffBreaksNoTimedRule) {
  const map::Map map = town_with({});
  const map::TurnKey turn{exit_at(map, 1000).front(), along(map, {{0, -100}, {1000, -100}}).front()};
  EXPECT_THAT(seconds_off(map, {.ruled_out = {turn}}), Optional(610));
  EXPECT_THAT(seconds_off(map, {.shut = {turn}}), Optional(610));
  EXPECT_THAT(seconds_off(map, {.closed = exit_at(map, 4000), .shut = {turn}}), Optional(10));
}

TEST(Avoid, TheWayOffTakesAPrivateRoadOnlyIfItHasNoOther) {
  const map::Map map = town_with({.is_zone = true, .is_private = true});
  EXPECT_THAT(seconds_off(map, {}), Optional(610));
  EXPECT_THAT(seconds_off(map, {exit_at(map, 4000)}), Optional(10));
}

TEST(Avoid, TurningRoundOntoAClosedSideIsNoShorter) {
  const map::Map map = town_with({}, Flow::kBothWays);
  const std::vector<SegmentId> back = along(map, {{4000, -100}, {1000, -100}});
  const map::MapBarriers barriers = all_barriers(map, without_tolls({back}));
  const SegmentId ahead = along(map, {{1000, -100}, {4000, -100}}).front();
  EXPECT_GT(barriers.way_out_cm(map, back.front()),
            barriers.way_out_cm(map, ahead).value() + map.segment(ahead).length_cm);
}

TEST(Avoid, FromAClosedStreetTurningRoundIsShorterThanAnAvoidedRoad) {
  Drawing drawing;
  drawing.grid({0, 0}, 41, 10);
  drawing.road({{0, 0}, {0, -900}});
  drawing.road({{0, -900}, {100, -900}}, {.has_toll = true});
  drawing.road({{100, -900}, {100, 0}});
  const map::Map map = std::move(drawing).finish();
  const SegmentId ahead = along(map, {{0, 0}, {0, -900}}).front(), back = along(map, {{0, -900}, {0, 0}}).front();
  const map::MapBarriers barriers = all_barriers(map, without_tolls({{std::min(ahead, back), std::max(ahead, back)}}));
  EXPECT_GE(barriers.way_out_cm(map, ahead).value(), map.segment(back).length_cm - 100);
  EXPECT_EQ(barriers.way_out_cm(map, back), 0);
}

TEST(Avoid, ASnapshotOfLevelOneKeepsItsTurns) {
  const map::Map map = town_with({});
  EXPECT_THAT(seconds_off(map, {.closed = exit_at(map, 1000), .level = 1}), Optional(10));
  EXPECT_THAT(seconds_off(town_with({.is_zone = true, .is_private = true}), {.level = 1}), Optional(10));
}

}  // namespace
}  // namespace kestrel::test
