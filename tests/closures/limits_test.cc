// Maps at the limits of the overlay, and closures at the limits of the planner.
#include <gmock/gmock.h>

#include <ctime>

#include "closures/country.h"
#include "overlay/cells/cell_tree.h"
#include "overlay/layout.h"

namespace kestrel::test {
namespace {

map::Map hub_of(int roads) {
  Drawing drawing;
  for (int road = 0; road < roads; ++road) drawing.road({{0, 0}, {road - roads / 2, 900}});
  return std::move(drawing).finish();
}

TEST(Limits, AMapThatCannotBeLaidOutIsRefusedWithThePlace) {
  overlay::check_limits(hub_of(300));
  EXPECT_THAT([] { overlay::check_limits(hub_of(600)); },
              testing::ThrowsMessage<Failure>(testing::HasSubstr("near 10.00000,45.00000")));
}

// The first of each three turns lets the other two share its fork.
TEST(Limits, ABannedTurnNeverMakesALayoutLarger) {
  Drawing drawing;
  for (const int east : {-100, 0, 100}) drawing.road({{0, 0}, {east, 100}});
  size_t turns = 0;
  const map::Map map = std::move(drawing).finish(1000, [&](const map::Segment& from, const map::Segment&) {
    return from.has(map::Segment::kReversed) ? std::array{70'000U, 130'000U, 70'000U}[turns++ % 3] : 0U;
  });
  const auto bytes_with = [&](const std::vector<map::TurnKey>& banned) {
    const overlay::RegionLayout layout{map, RegionId{0}, std::make_shared<map::Barriers>(banned)};
    size_t bytes = 0;
    for (const overlay::Cell& cell : std::span{layout.tree().cells.get(), layout.tree().cell_count})
      bytes += cell.fork_count * sizeof(overlay::Fork) + cell.swept_forks * sizeof(uint16_t);
    return bytes;
  };
  for (const SegmentId from : map.segments()) {
    for (const map::Turn& turn : map.turns(from)) EXPECT_LE(bytes_with({{turn.to, from}}), bytes_with({}));
  }
}

// Every 20th street is closed, which leaves 100 towns, and each can be entered from the one before it. The measure is
// the CPU time of a plan for one closed street, so it does not depend on the machine.
TEST(Limits, ClosingACitysMainRoadsTakesAFewPasses) {
  const map::Map map = make_map(grid_network(200, 200));
  const Plane plane{Coordinate::from_degrees(10, 45)};
  const auto blocks_at = [&](JunctionId id) {
    const Metres at = plane.to_metres(map.junction(id));
    return Spot{std::lround(at.east / 100), std::lround(at.north / 100)};
  };
  std::vector<SegmentId> closed;
  for (const SegmentId id : map.segments()) {
    const Spot from = blocks_at(map.segment(id).tail), to = blocks_at(map.segment(id).head);
    const bool is_way_in = from.second % 20 == 10 && to.first > from.first;
    if ((to.first % 20 == 0 || to.second % 20 == 0) && !is_way_in) closed.push_back(id);
  }
  const auto cpu_for = [&](std::span<const SegmentId> segments) {
    const std::clock_t start = std::clock();
    const closures::Plan plan = closures::plan_barriers(map, RegionId{0}, {{segments.begin(), segments.end()}});
    EXPECT_GE(plan.barriers.stuck.size(), segments.size());
    return std::clock() - start;
  };
  const std::clock_t one = cpu_for(std::span{closed}.first(1)), all = cpu_for(closed);
  EXPECT_LT(all, 150 * one);
}

TEST(Limits, APlanForOneClosedStreetLooksOnlyNearIt) {
  const auto runs_read_in_grid = [](int side) {
    const map::Map map = make_map(grid_network(side, side), {.region_segments = 10'000});
    const SegmentId closed{map.segments().size() / 2};
    const closures::Plan plan = closures::plan_barriers(map, map.region_of(closed), {{closed}});
    const auto runs = std::ranges::count(plan.runs_read, true);
    EXPECT_LT(runs, plan.runs_read.size() / 2);
    EXPECT_EQ(plan.barriers.stuck.size(), 1);
    EXPECT_LT(plan.barriers.banned.size() + plan.barriers.added.size() + plan.barriers.cut_off.size(), 100);
    return runs;
  };
  EXPECT_LT(runs_read_in_grid(600), runs_read_in_grid(400) * 3 / 2);
}

}  // namespace
}  // namespace kestrel::test
