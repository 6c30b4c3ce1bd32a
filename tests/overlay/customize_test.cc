#include <gmock/gmock.h>
#include <tbb/task_arena.h>

#include "base/random.h"
#include "overlay/all_costs.h"
#include "overlay/cells/cell_tree.h"
#include "overlay/search.h"
#include "support/maps.h"

namespace kestrel::overlay {
namespace {

std::vector<map::Speed> random_speeds(size_t count, uint64_t seed) {
  Random random{seed};
  std::vector<map::Speed> speeds(count);
  for (map::Speed& speed : speeds) speed.code = random.below(256);
  return speeds;
}

// Wide enough that single cells are shared out between threads.
TEST(Customize, IsExactAndTheSameOnAnyNumberOfThreads) {
  const map::Map map = test::make_map(test::grid_network(130, 130), {.region_segments = 40'000});
  const std::vector<map::Speed> speeds = random_speeds(map.segments().size(), 1);
  test::Weights weights;
  for (const SegmentId id : map.segments()) weights.add(map.weight(id, speeds[id.value]));
  const Costs alone = tbb::task_arena{1}.execute([&] { return test::all_costs(map, weights); });
  const Costs together = tbb::task_arena{4}.execute([&] { return test::all_costs(map, weights); });
  ASSERT_GT(map.regions().size(), 1);
  for (const RegionId region : map.regions()) EXPECT_EQ(alone.top->border(region), together.top->border(region));

  Random random{2};
  std::vector<map::Position> points(100);
  std::vector<End> ends;
  for (map::Position& point : points) {
    point.segment = SegmentId{random.below(map.segments().size())};
    ends.push_back({{&point, 1}});
  }
  Search search;
  const Matrix table = search.matrix(together, ends, ends, false);
  for (size_t i = 0; i < ends.size(); i += 9) {
    const test::Dijkstra dijkstra{map, weights, ends[i].positions};
    for (size_t j = 0; j < ends.size(); ++j) {
      ASSERT_EQ(table.times_ms[i * ends.size() + j], dijkstra.time_to(ends[j].positions));
    }
    const Matrix column = search.matrix(together, ends, {&ends[i], 1}, false);
    for (size_t j = 0; j < ends.size(); ++j) ASSERT_EQ(column.times_ms[j], table.times_ms[j * ends.size() + i]);
  }
}

// Every time that a snapshot keeps, without the padding between them.
std::vector<uint32_t> contents(const RegionCosts& costs) {
  const CellTree& tree = costs.layout().tree();
  std::vector<uint32_t> all{costs.words(), costs.words() + costs.layout().segments().size()};
  for (const Cell& cell : std::span{tree.cells.get(), tree.cell_count}) {
    const CellCosts own{&cell, costs.words()};
    if (cell.kind == Cell::kLeaf) {
      all.insert(all.end(), own.matrices(), own.matrices() + matrix_words(cell));
      continue;
    }
    all.insert(all.end(), own.matrices(), own.cut_to_cut()[cell.cut_size()]);
    const size_t exits = cell.boundary[kExits], boundaries = exits + cell.boundary[kEntries];
    const size_t bytes = (cell.is_large ? exits * exits : 0) + (cell.has_floors ? 2 * kFloorGroups * boundaries : 0);
    all.insert(all.end(), own.margins().first, own.margins().first + bytes);
  }
  all.insert(all.end(), costs.times_through().begin(), costs.times_through().end());
  return all;
}

TEST(Customize, AfterAnyHistoryEqualsAFreshCustomization) {
  const map::Map map = test::make_map(test::grid_network(110, 110), {.region_segments = 30'000});
  const auto layout = std::make_shared<const RegionLayout>(map, RegionId{0});
  const size_t count = layout->segments().size();
  ASSERT_GT(layout->tree().units.size(), 15);
  Random random{3};
  std::vector<std::vector<map::Speed>> history{random_speeds(count, 1)};
  std::vector<map::Wait> waits(count);
  std::vector<std::shared_ptr<const RegionCosts>> held(3);
  for (int step = 0; step < 60; ++step) {
    // A step may go back to earlier speeds, change them all, or change a few speeds or waits, or nothing.
    std::vector<map::Speed> speeds = random.below(4) == 0 ? history[random.below(history.size())] : history.back();
    if (random.below(10) == 0) speeds = random_speeds(count, step);
    for (uint32_t left = random.below(4); left > 0; --left) speeds[random.below(count)].code = random.below(256);
    if (random.below(3) == 0) waits[random.below(count)].seconds = random.below(100);
    const auto given_waits = random.below(8) == 0 ? std::span<const map::Wait>{} : std::span<const map::Wait>{waits};
    history.push_back(speeds);

    held[random.below(held.size())] = nullptr;
    const auto costs = customize(layout, speeds, given_waits, held[random.below(held.size())].get());
    const auto fresh = customize(std::make_shared<const RegionLayout>(map, RegionId{0}), speeds, given_waits);
    ASSERT_TRUE(contents(*costs) == contents(*fresh)) << "step " << step;
    held[random.below(held.size())] = costs;
  }
}

TEST(Customize, ReusesOnlyTheMemoryOfDroppedSnapshots) {
  const map::Map map = test::make_map(test::grid_network(10, 10));
  const auto layout = std::make_shared<const RegionLayout>(map, RegionId{0});
  const std::vector<map::Speed> old_speeds = random_speeds(map.segments().size(), 1);
  const std::vector<map::Speed> new_speeds = random_speeds(map.segments().size(), 2);

  const auto kept = customize(layout, std::span{old_speeds});
  const uint32_t* const dropped = customize(layout, std::span{old_speeds})->words();
  const auto newest = customize(layout, std::span{new_speeds});
  EXPECT_EQ(newest->words(), dropped);
  for (const SegmentId id : map.segments()) {
    EXPECT_EQ(kept->weight(id).bits, map.weight(id, old_speeds[id.value]).bits);
    EXPECT_EQ(newest->weight(id).bits, map.weight(id, new_speeds[id.value]).bits);
  }
}

}  // namespace
}  // namespace kestrel::overlay
