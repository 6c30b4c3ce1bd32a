#include "query/metrics/metric_cache.h"

#include <gtest/gtest.h>

#include "overlay/border_floor.h"
#include "query/metrics/metric_keeper.h"
#include "snapshot/weights/metric_recipe.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

constexpr size_t kPartBytes = 10 << 20;
constexpr RegionId kRegion{0};

map::Map grid_at(double lon, double lat) {
  return test::make_map(test::grid_network(12, 12, 500, Coordinate::from_degrees(lon, lat)), {.region_segments = 150});
}

struct MetricCacheTest : testing::Test {
  MetricCacheTest() {
    const auto snapshot = std::make_shared<snapshot::Snapshot>();
    overlay::Borders borders;
    for (const RegionId region : map.regions()) {
      snapshot->manifest.add_seals();
      borders.add(std::make_shared<const overlay::BorderCosts>(overlay::border_floor(map, region)));
    }
    live.snapshot = snapshot;
    live.costs.regions.resize(borders.size());
    live.costs.top = customize(std::make_shared<const overlay::TopLayout>(map), borders);
  }

  static MetricCache::Key key_of(int slot) { return {{.slot = TimeSlot{(100 + slot) * TimeSlot::kMs}}, kRegion}; }
  MetricPartPtr add(int slot) {
    auto part = std::make_unique<MetricPart>();
    part->key = snapshot::metric_key(live.snapshot->manifest, kRegion, key_of(slot).metric);
    part->border = std::make_shared<const overlay::BorderCosts>(live.costs.top->border(kRegion));
    part->bytes = kPartBytes;
    return cache.add(key_of(slot), std::move(part), now += 100ms);
  }
  bool has(int slot) const { return cache.part(live, key_of(slot)) != nullptr; }

  map::Map map = grid_at(10, 45);
  Staged live;
  const std::shared_ptr<MemoryBudget> memory = std::make_shared<MemoryBudget>(10 * kPartBytes);
  MetricCache cache{3 * kPartBytes + kPartBytes / 2, 0, {}, memory};
  Instant now = BootClock::now();
};

TEST_F(MetricCacheTest, APartInUseOutlastsAFloodThatStaysWithinTheBudget) {
  add(0);
  cache.part(live, key_of(0))->note_use(now += 30s);
  for (int slot = 1; slot <= 80; ++slot) {
    add(slot);
    ASSERT_LE(cache.bytes_alive(), 3 * kPartBytes);
  }
  EXPECT_TRUE(has(0) && has(79) && has(80));
  EXPECT_EQ(cache.in_demand(now), (std::map<MetricId, std::vector<RegionId>>{{key_of(0).metric, {kRegion}}}));
}

TEST_F(MetricCacheTest, ATourOfManyDaysLeavesOneDayOfItsSlotsHoweverLargeTheBudget) {
  MetricCache roomy{1000 * kPartBytes};
  const auto add_to_roomy = [&](int slot) {
    return roomy.add(key_of(slot), std::make_unique<MetricPart>(MetricPart{.bytes = kPartBytes}), now += 10ms);
  };
  for (int slot = 0; slot < 100; ++slot) add_to_roomy(slot)->note_use(now += 5s);
  EXPECT_EQ(roomy.bytes_alive(), 100 * kPartBytes) << "those that are used again stay";
  for (int slot = 100; slot < 600; ++slot) add_to_roomy(slot)->note_use(now);
  EXPECT_EQ(roomy.bytes_alive(), 148 * kPartBytes);
}

TEST(MetricCache, NoMetricGoesBeyondItsShareOfMemory) {
  const MetricId kept = *MetricId::parse("no-toll"), other = *MetricId::parse("no-ferry");
  const auto memory = std::make_shared<MemoryBudget>(800);
  const MetricCache cache{100, 400, {kept}, memory};
  for (const auto& [base, limit] : {std::pair{0, 400}, {500, 250}, {800, 50}}) {
    memory->set_base(base, {});
    EXPECT_EQ(cache.limit_for(kept), limit);
    EXPECT_EQ(cache.limit_for(other), std::min(limit, 100));
  }
}

TEST_F(MetricCacheTest, PartsInSteadyUseGoWhenTheNodeNeedsItsMemory) {
  Shelf shelf;
  shelf.put(std::make_shared<const Staged>(live));
  for (int slot = 0; slot < 3; ++slot) add(slot)->note_use(now + 2s);
  MetricPartPtr of_call = cache.part(live, key_of(0));
  EXPECT_EQ(memory->held(MemoryBudget::Use::kMetrics), 3 * kPartBytes);
  memory->set_base(memory->share(MemoryBudget::Use::kMetrics) - kPartBytes, now);
  cache.tidy(shelf, now + 2s);
  EXPECT_TRUE(!has(0) && !has(1) && has(2));
  EXPECT_EQ(memory->held(MemoryBudget::Use::kMetrics), 2 * kPartBytes);
  of_call = nullptr;
  EXPECT_EQ(memory->held(MemoryBudget::Use::kMetrics), kPartBytes);
}

TEST_F(MetricCacheTest, ADroppedPartTakesRoomUntilItsCallHasEnded) {
  add(0);
  StagedPtr view = cache.view_with(live, key_of(0).metric, IdVector<RegionId, MetricPartPtr>(map.regions().size()));
  EXPECT_TRUE(view->is_exact(kRegion));
  EXPECT_FALSE(view->is_exact(kRegion.next()));
  add(1);
  add(2);
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(3), now), MetricCache::Room::kOnceCallsHaveEnded);
  EXPECT_EQ(cache.find(live.id(), key_of(0).metric), nullptr);
  view = nullptr;
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(3), now), MetricCache::Room::kNow);
  EXPECT_TRUE(has(1) && has(2));
}

TEST_F(MetricCacheTest, PartsInSteadyUseLeaveNoRoomUntilOneRests) {
  const std::array parts{add(0), add(1), add(2)};
  for (const MetricPartPtr& part : parts) part->note_use(now += 1s);
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(3), now), MetricCache::Room::kNone);
  EXPECT_TRUE(has(0));
  EXPECT_NE(cache.make_room(kPartBytes, key_of(3), now + 1500ms), MetricCache::Room::kNone);
  EXPECT_TRUE(!has(0) && has(1) && has(2));
}

TEST_F(MetricCacheTest, OneCallAfterARestIsNoSteadyUse) {
  for (int slot = 0; slot < 3; ++slot) add(slot);
  const auto call_after = [&](Duration pause, int first_slot) {
    now += pause;
    for (int slot = first_slot; slot < first_slot + 3; ++slot) cache.part(live, key_of(slot))->note_use(now += 100ms);
  };
  call_after(20s, 0);
  ASSERT_EQ(cache.make_room(kPartBytes, key_of(3), now), MetricCache::Room::kNow);
  add(3);
  call_after(2s, 1);
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(4), now), MetricCache::Room::kNone);
}

TEST_F(MetricCacheTest, ACallDoesNotWaitForThePartsThatItHolds) {
  const std::array parts{add(0), add(1), add(2)};
  for (int slot = 0; slot < 3; ++slot) cache.pin(key_of(slot));
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(3), now), MetricCache::Room::kNone);
  cache.unpin(key_of(1));
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(3), now), MetricCache::Room::kOnceCallsHaveEnded);
  EXPECT_TRUE(has(0) && !has(1) && has(2));
}

TEST_F(MetricCacheTest, APartInSteadyUseGivesItsRoomOnlyToItsSuccessor) {
  for (const MetricPartPtr& part : {add(0), add(1)}) part->note_use(now + 2s);
  auto outdated = std::make_unique<MetricPart>();
  outdated->border = cache.part(live, key_of(0))->border;
  outdated->bytes = kPartBytes;
  cache.add(key_of(2), std::move(outdated), now)->note_use(now + 2s);
  const auto staged = std::make_shared<const Staged>(live);
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(2), now += 2s), MetricCache::Room::kNone);
  EXPECT_FALSE(cache.drop_doubles(kPartBytes, key_of(3), staged, now));
  EXPECT_TRUE(cache.drop_doubles(kPartBytes, key_of(2), staged, now));
  EXPECT_EQ(cache.make_room(kPartBytes, key_of(2), now), MetricCache::Room::kNow);
  EXPECT_TRUE(has(0) && has(1));
}

TEST_F(MetricCacheTest, AnIdlePartGivesItsMemoryBack) {
  Shelf shelf;
  shelf.put(std::make_shared<const Staged>(live));
  add(0);
  cache.tidy(shelf, now + 9min);
  EXPECT_TRUE(has(0));
  cache.tidy(shelf, now + 11min);
  EXPECT_EQ(cache.bytes_alive(), 0U);
}

TEST_F(MetricCacheTest, WhatAPartSharesWithTheOneBeforeCountsOnce) {
  Shelf shelf;
  shelf.put(std::make_shared<const Staged>(live));
  const auto part_with = [&](uint64_t key, const MetricPartPtr& earlier) {
    return std::make_unique<MetricPart>(MetricPart{.key = key,
                                                   .border = std::make_shared<const overlay::BorderCosts>(),
                                                   .bytes = kPartBytes,
                                                   .earlier = earlier,
                                                   .bytes_in_common = kPartBytes - 100});
  };
  const uint64_t key = snapshot::metric_key(live.snapshot->manifest, kRegion, key_of(0).metric);
  cache.add(key_of(0), part_with(key, cache.add(key_of(0), part_with(key + 1, nullptr), now)), now);
  EXPECT_EQ(cache.bytes_alive(), kPartBytes + 100);
  cache.tidy(shelf, now);
  EXPECT_EQ(cache.bytes_alive(), kPartBytes);
}

TEST_F(MetricCacheTest, OnlyNearSlotsAndKeptMetricsMayPassTheBudget) {
  const MetricId kept{.avoid = {Avoid::kToll}};
  MetricCache roomy{kPartBytes, 3 * kPartBytes, {kept}};
  const auto add_to_roomy = [&](const MetricId& metric) {
    roomy.add({metric, kRegion}, std::make_unique<MetricPart>(MetricPart{.bytes = kPartBytes}), now);
  };
  for (int slot = 0; slot < 3; ++slot) add_to_roomy(key_of(slot).metric);
  EXPECT_EQ(roomy.bytes_alive(), kPartBytes);
  for (const MetricId& metric : {kept, MetricId{.slot = TimeSlot{0}}}) add_to_roomy(metric);
  EXPECT_EQ(roomy.bytes_alive(), 3 * kPartBytes);
  for (int slot = 3; slot < 6; ++slot) add_to_roomy(key_of(slot).metric);
  EXPECT_EQ(roomy.bytes_alive(), 3 * kPartBytes);
}

TEST(KeptMetrics, PutOffASwitchOnlyWhileNoClosureWouldBeLate) {
  const Instant now = BootClock::now();
  snapshot::Snapshot in_service;
  in_service.overdue.add(Instant::max());
  in_service.overdue.add(now + 6s);
  EXPECT_EQ(hold_up_for_kept(in_service, now), 3s);
  EXPECT_EQ(hold_up_for_kept(in_service, now + 2s), 1s);
}

TEST(BorderFloor, NoWayBeatsItAtTopSpeed) {
  for (const map::Map& map : {grid_at(10, 0), grid_at(-70, -54), grid_at(15, 78)}) {
    ASSERT_GT(map.regions().size(), 2U);
    for (const RegionId region : map.regions()) {
      const std::vector<map::Speed> speeds(map.region(region).segments.size(), {UINT8_MAX});
      const auto costs = customize(std::make_shared<const overlay::RegionLayout>(map, region), std::span{speeds});
      EXPECT_TRUE(
          std::ranges::equal(overlay::border_floor(map, region).times_ms, costs->times_through(), std::less_equal{}));
    }
  }
}

TEST(MetricId, OnlyItsOwnNameIsRead) {
  const MetricId metric{Profile::kTaxi, {Avoid::kToll | Avoid::kFerry}, TimeSlot::at(1'799'483'999'000)};
  EXPECT_EQ(metric.name(), "taxi,no-toll,no-ferry,2027-01-09T08:30Z");
  EXPECT_EQ(MetricId::parse(metric.name()), metric);
  for (const char* name : {"toll", "no-tolls", "no-ferry,no-toll", "2027-01-09T08:10Z", "2027-02-30T08:00Z", ",", "Z"})
    EXPECT_FALSE(MetricId::parse(name)) << name;
}

}  // namespace
}  // namespace kestrel::query
