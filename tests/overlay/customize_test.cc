#include <gmock/gmock.h>
#include <tbb/task_arena.h>

#include "base/random.h"
#include "closures/planner.h"
#include "overlay/all_costs.h"
#include "overlay/border.h"
#include "overlay/border_keeper.h"
#include "overlay/cells/cell_tree.h"
#include "overlay/labels/region_labels.h"
#include "overlay/search.h"
#include "overlay/search/odometer.h"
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
  for (const Cell& cell : std::span{costs.cells(), tree.cell_count}) {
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
    const auto costs = customize(layout, speeds, given_waits, held[random.below(held.size())]);
    const auto fresh = customize(std::make_shared<const RegionLayout>(map, RegionId{0}), speeds, given_waits);
    ASSERT_TRUE(contents(*costs) == contents(*fresh)) << "step " << step;
    held[random.below(held.size())] = costs;
  }
}

size_t shared_cells(const auto& a, const auto& b) {
  size_t count = 0;
  for (size_t i = 0; i < a.layout().tree().cell_count; ++i)
    count += a.words() + a.cells()[i].first_word == b.words() + b.cells()[i].first_word ? 1 : 0;
  return count;
}

TEST(Customize, AfterAnyClosuresEqualsAFreshLayoutAndSharesTheRest) {
  const map::Map map = test::make_map(test::grid_network(110, 110), {.region_segments = 30'000});
  const RegionId region{0};
  auto layout = std::make_shared<const RegionLayout>(map, region);
  std::vector<map::Speed> open_speeds(layout->segments().size(), map::Speed::from_kmh(30));
  auto costs = customize(layout, std::span<const map::Speed>{open_speeds});
  Random random{4};
  const auto any_segment = [&] { return layout->segments()[random.below(open_speeds.size())]; };
  for (int step = 0; step < 40; ++step) {
    std::vector<SegmentId> closed;
    std::vector<map::TurnKey> ruled_out;
    if (random.chance(0.5)) closed.push_back(any_segment());
    if (const SegmentId from = any_segment(); random.chance(0.5)) ruled_out.push_back({map.turns(from)[0].to, from});
    if (random.chance(0.5)) open_speeds[random.below(open_speeds.size())] = map::Speed::from_kmh(5);
    std::vector<map::Speed> speeds = open_speeds;
    for (const SegmentId id : closed) speeds[layout->segments().index_of(id)] = map::Speed::closed();
    auto barriers =
        std::make_shared<const map::Barriers>(closures::plan_barriers(map, region, {closed, ruled_out}).barriers);
    if (*barriers == map::Barriers{}) barriers = nullptr;

    layout = std::make_shared<const RegionLayout>(*layout, barriers);
    const auto next = customize(layout, speeds, {}, costs);
    const auto fresh = customize(std::make_shared<const RegionLayout>(map, region, barriers), speeds, {});
    ASSERT_TRUE(contents(*next) == contents(*fresh)) << "step " << step;
    EXPECT_GT(shared_cells(*next, *costs), layout->tree().cell_count / 2) << "step " << step;
    costs = next;
  }
}

BorderCosts border_pair_by_pair(const RegionCosts& costs) {
  BorderCosts border{{costs.times_through().begin(), costs.times_through().end()}};
  const uint32_t exits = root_of(costs)->boundary[kExits];
  Odometer odometer;
  odometer.reset(costs.layout().map(), nullptr, true);
  for (uint32_t pair = 0; pair < border.times_ms.size(); ++pair) {
    const Crossing way = Crossing::through(root_of(costs), pair / exits, pair % exits, border.times_ms[pair]);
    border.lengths_cm.push_back(way.time == kNoPath ? 0 : odometer.length_of(way));
  }
  return border;
}

// With few different weights many paths tie, so lengths change where times do not.
TEST(Customize, BordersAfterAnyHistoryHaveTheLengthsOfTheirPaths) {
  const map::Map map = test::make_map(test::grid_network(110, 110), {.region_segments = 30'000});
  const RegionId region{0};
  auto layout = std::make_shared<const RegionLayout>(map, region);
  Random random{7};
  const auto any_weight = [&] { return map::Weight{static_cast<uint32_t>(10'000 * (1 + random.below(3)))}; };
  std::vector<map::Weight> weights(layout->segments().size());
  std::ranges::generate(weights, any_weight);
  BorderMeter meter;
  std::shared_ptr<const RegionCosts> costs;
  for (int step = 0; step < 40; ++step) {
    std::set<map::TurnKey> bans;
    for (uint32_t left = random.below(20); left > 0; --left) {
      const SegmentId from = layout->segments()[random.below(weights.size())];
      if (step % 2 == 0) weights[layout->segments().index_of(from)] = any_weight();
      if (step % 4 == 1) bans.insert({map.turns(from)[0].to, from});
    }
    const std::vector<map::TurnKey> ruled_out{bans.begin(), bans.end()};
    layout = std::make_shared<const RegionLayout>(
        *layout, std::make_shared<const map::Barriers>(closures::plan_barriers(map, region, {{}, ruled_out}).barriers));
    costs = customize(layout, weights, costs);
    ASSERT_TRUE(meter.measure(*costs) == border_pair_by_pair(*costs)) << "step " << step;
  }
}

TEST(Customize, CostsWithoutTheSmallMatricesGiveTheSameBorders) {
  const map::Map map = test::make_map(test::grid_network(110, 110), {.region_segments = 30'000});
  const RegionId region{1};
  auto layout = std::make_shared<const RegionLayout>(map, region);
  Random random{9};
  const auto any_speed = [&] { return map::Speed{static_cast<uint8_t>(20 << random.below(3))}; };
  std::vector<map::Speed> speeds(layout->segments().size());
  std::ranges::generate(speeds, any_speed);
  std::vector<map::Wait> waits(speeds.size());
  BorderKeeper keeper{map, region};
  for (int step = 0; step < 16; ++step) {
    std::set<map::TurnKey> bans;
    for (uint32_t left = random.below(40); left > 0; --left) {
      const uint32_t index = random.below(speeds.size());
      const SegmentId from = layout->segments()[index];
      if (step % 4 == 0) speeds[index] = step == 0 ? map::Speed::closed() : any_speed();
      if (step % 4 == 1) waits[index].seconds = 30;
      if (step % 4 == 2) bans.insert({map.turns(from)[0].to, from});
    }
    ASSERT_TRUE(keeper.update(speeds, waits, layout->barriers()) == border_costs(*customize(layout, speeds, waits)))
        << "step " << step;
    const std::vector<map::TurnKey> ruled_out{bans.begin(), bans.end()};
    layout = std::make_shared<const RegionLayout>(
        *layout, std::make_shared<const map::Barriers>(closures::plan_barriers(map, region, {{}, ruled_out}).barriers));
  }
}

TEST(Customize, AKeptBorderFollowsClosuresAsTheyComeAndGo) {
  const map::Map map = test::make_map(test::grid_network(70, 70), {.region_segments = 10'000});
  for (const RegionId region : map.regions()) {
    const IdRange<SegmentId> segments = map.region(region).segments;
    Random random{region.value};
    BorderKeeper keeper{map, region};
    for (int step = 0; step < 3; ++step) {
      std::vector speeds(segments.size(), map::Speed::from_kmh(30));
      std::set<SegmentId> closed;
      while (closed.size() < 300) closed.insert(segments[random.below(speeds.size())]);
      for (const SegmentId id : closed) speeds[segments.index_of(id)] = map::Speed::closed();
      const auto planned = std::make_shared<const map::Barriers>(
          closures::plan_barriers(map, region, {std::vector(closed.begin(), closed.end())}).barriers);
      for (const auto& barriers : {planned, {}, planned}) {
        const auto layout = std::make_shared<const RegionLayout>(map, region, barriers);
        ASSERT_TRUE(keeper.update(speeds, {}, barriers) == border_pair_by_pair(*customize(layout, speeds)))
            << "region " << region.value << ", step " << step;
      }
    }
  }
}

TEST(Customize, TheTopAfterAnyHistoryIsExactAndSharesTheCellsOfOtherRegions) {
  const map::Map map = test::make_map(test::grid_network(60, 60), {.region_segments = 600});
  test::Weights weights = test::free_flow_weights(map);
  const auto layout = std::make_shared<const TopLayout>(map);
  std::shared_ptr<const TopCosts> last;
  Random random{8};
  Search search;
  for (int step = 0; step < 12; ++step) {
    for (const SegmentId id : map.region(RegionId{random.below(map.regions().size())}).segments)
      weights[id] = map.weight(id, map::Speed::from_kmh(random.uniform(5, 150)));
    Costs costs = test::all_costs(map, weights);
    Borders borders;
    for (const RegionId region : map.regions()) borders.add(std::make_shared<BorderCosts>(costs.top->border(region)));
    costs.top = customize(layout, borders, last);
    EXPECT_TRUE(!last || shared_cells(*costs.top, *last) > layout->tree().cell_count * 3 / 4) << "step " << step;
    last = costs.top;

    const map::Position from{SegmentId{random.below(weights.size())}};
    const test::Dijkstra dijkstra{map, weights, {&from, 1}};
    for (int call = 0; call < 200; ++call) {
      const map::Position to{SegmentId{random.below(weights.size())}};
      ASSERT_EQ(search.route(costs, {{&from, 1}}, {{&to, 1}}).value().time_ms, dijkstra.time_to({&to, 1}));
    }
  }
}

TEST(Customize, SharesUnchangedCellsAndKeepsAnyNumberOfSnapshotsWhole) {
  const map::Map map = test::make_map(test::grid_network(70, 70), {.region_segments = 30'000});
  const auto layout = std::make_shared<const RegionLayout>(map, RegionId{0});
  std::vector<map::Speed> speeds = random_speeds(layout->segments().size(), 1);
  std::vector held{customize(layout, std::span{speeds})};
  std::vector<std::vector<uint32_t>> expected{contents(*held.back())};
  Random random{4};
  for (int step = 0; step < 20; ++step) {
    for (int change = 0; change <= step; ++change) ++speeds[random.below(speeds.size())].code;
    held.push_back(customize(layout, speeds, {}, held.back()));
    expected.push_back(contents(*customize(std::make_shared<const RegionLayout>(map, RegionId{0}), std::span{speeds})));
  }
  EXPECT_GT(shared_cells(*held[0], *held[1]), layout->tree().cell_count * 3 / 4);
  EXPECT_NE(held.front()->parts().heap, held.back()->parts().heap);
  for (size_t i = 0; i < held.size(); ++i) EXPECT_TRUE(contents(*held[i]) == expected[i]) << "snapshot " << i;
}

// The heap fills up in one task while others are half done. The ballast makes it do so at many different places.
TEST(Customize, StartsAgainWhenTheHeapFillsOnManyThreads) {
  const map::Map map = test::make_map(test::grid_network(130, 130), {.region_segments = 100'000});
  const auto layout = std::make_shared<const RegionLayout>(map, RegionId{0});
  const std::vector<map::Speed> speeds = random_speeds(layout->segments().size(), 1);
  const std::vector<uint32_t> expected = contents(*customize(layout, std::span{speeds}));
  const size_t snapshot_bytes = layout->tree().snapshot_bytes;
  for (size_t tenths = 1; tenths < 10; ++tenths) {
    const std::shared_ptr<Heap> heap = layout->tree().heaps->with_room(std::identity{});
    const Heap::Piece ballast =
        heap->take((HeapSource::kSnapshotsInAHeap - 1) * snapshot_bytes + snapshot_bytes * tenths / 10);
    const auto costs = tbb::task_arena{4}.execute([&] { return customize(layout, std::span{speeds}); });
    EXPECT_NE(costs->parts().heap, heap);
    EXPECT_TRUE(contents(*costs) == expected) << tenths << " tenths";
  }
}

// Each snapshot outlives the one whose blocks and kept lines it shares.
TEST(Customize, LabelsThatShareBlocksAnswerAsTheCellsDo) {
  const map::Map map = test::make_map(test::grid_network(70, 70), {.region_segments = 30'000});
  const RegionId region{0};
  Costs costs = test::all_costs(map, test::free_flow_weights(map));
  const auto layout = costs.regions[region]->shared_layout();
  std::vector<map::Speed> speeds = random_speeds(map.segments().size(), 1);
  for (map::Speed& speed : speeds) speed.code = 40 + speed.code / 2;
  Random random{5};
  Search search;
  for (const uint32_t block_segments : {300, 5000}) {
    const auto blocks = std::make_shared<LabelLayout>(layout, block_segments);
    std::shared_ptr<const RegionLabels> labels;
    size_t shared = 0;
    for (int step = 0; step < 8; ++step) {
      speeds[random.below(speeds.size())].code = 250;
      costs.regions[region] = customize(layout, speeds, {}, costs.regions[region]);
      const auto next = make_labels(blocks, costs.regions[region], labels.get());
      for (size_t i = 0; labels && i < next->parts().insides.size(); ++i)
        shared += next->parts().insides[i] == labels->parts().insides[i] ? 1 : 0;
      Costs labelled = costs;
      labelled.labels.assign(1, labels = next);
      Random same{6};
      for (int call = 0; call < 300; ++call) {
        const map::Position from{SegmentId{same.below(speeds.size())}}, to{SegmentId{same.below(speeds.size())}};
        const End source{{&from, 1}}, target{{&to, 1}};
        const Route expected = search.route(costs, source, target).value();
        ASSERT_EQ(search.matrix(labelled, {&source, 1}, {&target, 1}, false).times_ms[0], expected.time_ms);
        if (const auto line = search.line(labelled, source, target)) {
          ASSERT_EQ(line->length_cm, expected.length_cm);
        }
      }
    }
    EXPECT_GT(shared, 7);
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
