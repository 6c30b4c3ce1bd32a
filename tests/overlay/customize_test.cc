#include <gmock/gmock.h>
#include <tbb/task_arena.h>

#include "base/random.h"
#include "overlay/all_costs.h"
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
