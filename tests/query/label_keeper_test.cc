#include "query/staging/label_keeper.h"

#include <gmock/gmock.h>

#include "overlay/all_costs.h"
#include "overlay/cells/heap.h"
#include "query/staging/memory_account.h"
#include "query/staging/shelf.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A budget in which labels can have so many bytes.
std::shared_ptr<MemoryBudget> room_for(uint64_t bytes) {
  const auto budget = std::make_shared<MemoryBudget>(2 * bytes);
  budget->set_base(budget->share(MemoryBudget::Use::kLabels) - bytes, {});
  return budget;
}

class Labelling : public testing::Test {
 protected:
  // Stages a snapshot after so many calls in each region, and returns the regions that have labels.
  std::vector<uint32_t> stage(LabelKeeper& keeper, const std::map<uint32_t, int>& calls) {
    for (const auto& [region, count] : calls) {
      for (int call = 0; call < count; call += LabelDemand::kSampling)
        demand_->add_sample(RegionId{region}, {2, distances});
    }
    overlay::Costs next = costs;
    demand_ = keeper.label(next, &costs, now_ += period);
    for (const RegionId region : keeper.unfinished(next)) {
      if (!is_interrupted) keeper.label_region(next, region);
    }
    costs = std::move(next);
    std::vector<uint32_t> labelled;
    for (const RegionId region : costs.labels.ids()) {
      if (costs.labels[region]) labelled.push_back(region.value);
    }
    return labelled;
  }

  const map::Map map = test::make_map(test::grid_network(40, 40), {.region_segments = 2000});
  overlay::Costs costs = test::all_costs(map, test::free_flow_weights(map));
  size_t distances = 0;
  bool is_interrupted = false;
  Duration period = 5s;

 private:
  std::shared_ptr<LabelDemand> demand_;
  Instant now_;
};

TEST(LabelDemand, CountsTheDistancesOfAMatchingCallAndNotThoseOfALargeTable) {
  const auto saved = [](size_t points, size_t distances, size_t stops = 0) {
    LabelDemand demand{1};
    demand.add_sample(RegionId{0}, {points, distances, stops});
    const auto [by_labels, by_lengths] = demand.take(RegionId{0});
    return by_labels + by_lengths;
  };
  EXPECT_GT(saved(60, 50, 9), 2 * saved(60, 50));
  EXPECT_GT(saved(51, 50), 2 * saved(51, 0));
  EXPECT_GT(saved(14, 49), 2 * saved(14, 0));
  EXPECT_EQ(saved(200, 10'000), saved(200, 0));
}

TEST_F(Labelling, FollowsTheCallsAndOutlastsALull) {
  LabelKeeper keeper{MemoryBudget::unlimited()};
  EXPECT_THAT(stage(keeper, {}), IsEmpty());
  EXPECT_THAT(stage(keeper, {{1, 100}}), ElementsAre(1));
  const auto first = costs.labels[RegionId{1}];
  EXPECT_THAT(stage(keeper, {{2, 100}}), ElementsAre(1, 2));
  EXPECT_EQ(costs.labels[RegionId{1}], first);
  for (int i = 0; i < 20; ++i) stage(keeper, {{2, 100}});
  EXPECT_THAT(stage(keeper, {}), ElementsAre(2));
}

TEST_F(Labelling, TakesOnlyMemoryThatIsSpareAndGivesItToTheBusiest) {
  LabelKeeper full{room_for(0)};
  stage(full, {});
  EXPECT_THAT(stage(full, {{1, 1000}}), IsEmpty());

  const overlay::LabelLayout one{costs.regions[RegionId{2}]->shared_layout()};
  LabelKeeper tight{room_for(3 * one.most_label_bytes())};
  stage(tight, {});
  EXPECT_THAT(stage(tight, {{1, 100}, {2, 1000}}), ElementsAre(2));
}

// A node with room for one region's labels and lengths.
class MeasuredMemory : public Labelling {
 protected:
  MeasuredMemory() {
    distances = 1;
    stage(keeper, {});
  }

  // After a snapshot in which the node's base has been larger by `more`.
  std::string labels_after(uint64_t more) {
    budget->set_base(base + more, now += period);
    if (stage(keeper, {{2, 1000}}).empty()) return "none";
    return has_lengths(*costs.labels[RegionId{2}]) ? "lengths" : "labels";
  }

  const overlay::LabelLayout one{costs.regions[RegionId{2}]->shared_layout()};
  const uint64_t room = one.bytes() + 2 * (one.most_label_bytes() + one.length_bytes()) + 800;
  const std::shared_ptr<MemoryBudget> budget = std::make_shared<MemoryBudget>(4 * room);
  const uint64_t base = budget->share(MemoryBudget::Use::kLabels) - room;
  LabelKeeper keeper{budget};
  Instant now;
};

TEST_F(MeasuredMemory, LengthsGiveWayFirstAndComeBackOnlyAfterAWhile) {
  for (int i = 0; i < 3; ++i) ASSERT_EQ(labels_after(0), "lengths");
  EXPECT_EQ(labels_after(2 * one.length_bytes()), "labels");
  for (int i = 0; i < 6; ++i) ASSERT_EQ(labels_after(0), "labels");
  EXPECT_EQ(labels_after(0), "lengths");
  EXPECT_EQ(labels_after(room), "none");
}

TEST_F(MeasuredMemory, AMetricGetsTheLabelsMemoryOnlyOnceTheyHaveGone) {
  for (int i = 0; i < 2; ++i) ASSERT_EQ(labels_after(0), "lengths");
  const uint64_t in_heaps = 2 * bytes_of(*costs.labels[RegionId{2}]);
  MemoryBudget::Charge metric{budget, MemoryBudget::Use::kMetrics};
  EXPECT_FALSE(keeper.must_make_way());
  EXPECT_FALSE(metric.try_set(room));
  ASSERT_TRUE(keeper.make_way());
  EXPECT_THAT(keeper.chosen(), IsEmpty());
  keeper.note_heaps(in_heaps);
  EXPECT_FALSE(metric.try_set(room)) << "a call still uses them";
  keeper.note_heaps(0);
  EXPECT_TRUE(metric.try_set(room));
}

TEST(MemoryAccount, TheBaseHasThePagesAndAllThatIsNotCharged) {
  const MemoryAccount account{.limit = 64'000, .pages = 20'000, .own = 30'000};
  const auto is_a_little_over = [](uint64_t bytes) {
    return testing::AllOf(testing::Gt(bytes + (32 << 20) + 500), testing::Le(bytes + (32 << 20) + 1002));
  };
  EXPECT_THAT(account.base(0, 0), is_a_little_over(50'000));
  EXPECT_THAT(account.base(10'000, 100), is_a_little_over(40'000));
  EXPECT_THAT(account.base(10'000, 200), is_a_little_over(20'000 + 200 * kOwnBytes)) << "regions are on their way";
}

TEST(MemoryAccount, TheLoanIsWhatIsSpareBeyondTheLimit) {
  const MemoryAccount account{.limit = 60'000, .pages = 20'000, .own = 30'000};
  EXPECT_EQ(account.loan(25'000, 160'000), 15'000);
  EXPECT_EQ(account.loan(5000, 160'000), 0);
  EXPECT_EQ(account.loan(-60'000, 160'000), 0);
  EXPECT_EQ(account.loan(25'000, 72'000), 12'000) << "its pages are not in memory yet";
}

// These sizes were measured on a continent of 20 M segments under live traffic.
TEST(MemoryAccount, ANodeOfTheAdvisedSizeHasRoomForASlotOfItsWholeMap) {
  constexpr uint64_t kMiB = 1 << 20, kSegments = 20'200'000, kBytesOfSlot = 90;
  const MemoryAccount account{.limit = 8192 * kMiB, .pages = 3009 * kMiB, .own = 2850 * kMiB};
  MemoryBudget budget{account.limit};
  budget.set_base(account.base(0, kSegments), {});
  EXPECT_TRUE(budget.try_take(MemoryBudget::Use::kMetrics, kSegments * kBytesOfSlot * 9 / 8));
}

TEST(MemoryAccount, TheLimitIsNeverMoreThanTheNodeHas) {
  constexpr uint64_t kGiB = uint64_t{1} << 30;
  for (const uint64_t segments : {uint64_t{0}, 8 * kGiB / kBytesForEachSegment, UINT64_MAX})
    EXPECT_EQ(memory_limit_for(8 * kGiB, segments), 8 * kGiB);
  EXPECT_EQ(memory_limit_for(8 * kGiB, 10'000'000), 4'000'000'000 + (128 << 20));
  EXPECT_EQ(memory_limit_for(8 * kGiB, 1000), kGiB);
  EXPECT_EQ(memory_limit_for(kGiB / 2, 1000), kGiB / 2);
}

TEST_F(Labelling, MakesLabelsThatRepayOnlyPartOfTheirWorkIfItHasThreadsToSpare) {
  period = 20s;  // The calls then count for a quarter.
  const auto labelled_after = [&](int calls, int threads) {
    LabelKeeper keeper{MemoryBudget::unlimited(), threads};
    stage(keeper, {});
    return stage(keeper, {{1, calls}});
  };
  EXPECT_THAT(labelled_after(1, 1), ElementsAre(1));
  EXPECT_THAT(labelled_after(1, 0), IsEmpty());
  EXPECT_THAT(labelled_after(100, 0), ElementsAre(1));

  LabelKeeper unchanging{MemoryBudget::unlimited(), 0};
  for (int i = 0; i < 3; ++i) stage(unchanging, {});
  EXPECT_THAT(stage(unchanging, {{1, 1}}), ElementsAre(1));
}

TEST_F(Labelling, HasLengthsOnlyWhileCallsAreMeasured) {
  LabelKeeper keeper{MemoryBudget::unlimited()};
  stage(keeper, {});
  const auto has_lengths_after = [&](int snapshots) {
    for (int i = 0; i < snapshots; ++i) EXPECT_THAT(stage(keeper, {{1, 100}}), ElementsAre(1));
    return has_lengths(*costs.labels[RegionId{1}]);
  };
  EXPECT_FALSE(has_lengths_after(1));
  distances = 1;
  EXPECT_TRUE(has_lengths_after(1));
  distances = 0;
  EXPECT_TRUE(has_lengths_after(2));
  EXPECT_FALSE(has_lengths_after(30));
}

TEST_F(Labelling, KeepsItsLabelsWhereLengthsDoNotFit) {
  const overlay::LabelLayout one{costs.regions[RegionId{2}]->shared_layout()};
  const uint64_t room = one.bytes() + 2 * one.most_label_bytes() + 800;
  LabelKeeper keeper{room_for(room)};
  stage(keeper, {});
  distances = 1;
  ASSERT_THAT(stage(keeper, {{2, 1000}}), ElementsAre(2));
  EXPECT_FALSE(has_lengths(*costs.labels[RegionId{2}]));
  stage(keeper, {{2, 1000}});
  const auto settled = costs.labels[RegionId{2}];
  ASSERT_THAT(stage(keeper, {{2, 1000}}), ElementsAre(2));
  EXPECT_EQ(costs.labels[RegionId{2}], settled);
}

TEST_F(Labelling, LengthsGiveWayToTheLabelsOfABusierRegion) {
  const overlay::LabelLayout one{costs.regions[RegionId{1}]->shared_layout()};
  const overlay::LabelLayout two{costs.regions[RegionId{2}]->shared_layout()};
  const uint64_t room = two.bytes() + 2 * two.most_label_bytes() + 800 +
                        std::max(one.bytes() + 2 * one.most_label_bytes(), 2 * two.length_bytes());
  LabelKeeper keeper{room_for(room)};
  stage(keeper, {});
  distances = 1;
  ASSERT_THAT(stage(keeper, {{2, 1000}}), ElementsAre(2));
  ASSERT_TRUE(has_lengths(*costs.labels[RegionId{2}]));
  distances = 0;
  for (int i = 0; i < 3; ++i) EXPECT_THAT(stage(keeper, {{1, 9000}, {2, 1000}}), ElementsAre(1, 2));
  EXPECT_FALSE(has_lengths(*costs.labels[RegionId{2}]));
}

TEST_F(Labelling, ANewerSnapshotPutsOffOnlyFirstLabels) {
  LabelKeeper keeper{MemoryBudget::unlimited()};
  stage(keeper, {});
  stage(keeper, {{1, 100}});
  is_interrupted = true;
  EXPECT_THAT(stage(keeper, {{1, 100}, {2, 100}}), ElementsAre(1));
  is_interrupted = false;
  EXPECT_THAT(stage(keeper, {}), ElementsAre(1, 2));
}

TEST_F(Labelling, ANodeThatIsLateTakesOnNoMoreLabels) {
  LabelKeeper keeper{MemoryBudget::unlimited()};
  stage(keeper, {});
  period = 10min;
  EXPECT_THAT(stage(keeper, {{1, 100}}), IsEmpty());
}

TEST_F(Labelling, ALateSnapshotGoesWithoutItsLeastRewardingLabels) {
  LabelKeeper keeper{MemoryBudget::unlimited()};
  stage(keeper, {});
  ASSERT_THAT(stage(keeper, {{1, 100}, {2, 1000}}), ElementsAre(1, 2));
  overlay::Costs next = costs;
  for (auto& region : next.regions) {
    const std::vector<map::Weight> weights(region->layout().segments().size(), map::Weight{1000});
    region = overlay::customize(region->shared_layout(), weights, nullptr);
  }
  int begun = 0;
  keeper.label(next, &costs, Instant{} + 15s, [&] { return begun++ > 0; });
  EXPECT_THAT(keeper.chosen(), ElementsAre(RegionId{2}, RegionId{1}));
  EXPECT_THAT(next.labels[RegionId{2}], testing::AllOf(testing::NotNull(), testing::Ne(costs.labels[RegionId{2}])));
  EXPECT_EQ(next.labels[RegionId{1}], nullptr) << "the last ones would give old times";
}

TEST_F(Labelling, LabelsThatALateSnapshotLackedAreReadyWithTheNext) {
  LabelKeeper keeper{MemoryBudget::unlimited()};
  stage(keeper, {});
  ASSERT_THAT(stage(keeper, {{1, 100}}), ElementsAre(1));
  costs.labels[RegionId{1}] = nullptr;
  is_interrupted = true;
  EXPECT_THAT(stage(keeper, {{1, 100}}), ElementsAre(1));
}

TEST_F(Labelling, LabelsServeUntilThoseWithLengthsAreMade) {
  LabelKeeper keeper{MemoryBudget::unlimited()};
  stage(keeper, {});
  ASSERT_THAT(stage(keeper, {{1, 100}}), ElementsAre(1));
  distances = 1;
  is_interrupted = true;
  EXPECT_THAT(stage(keeper, {{1, 100}}), ElementsAre(1));
  EXPECT_THAT(keeper.unfinished(costs), ElementsAre(RegionId{1}));
}

// Whatever the snapshots change, the charge covers the two that are alive before the second is made.
TEST_F(Labelling, LengthsAreChargedForAsMuchAsTwoSnapshotsDoNotShare) {
  const auto budget = MemoryBudget::unlimited();
  LabelKeeper keeper{budget};
  stage(keeper, {});
  distances = 1;
  const RegionId id{2};
  for (int i = 0; i < 2; ++i) stage(keeper, {{2, 1000}});
  const auto in_heaps = [] { return overlay::Heap::use_by(overlay::Heap::Kind::kLabels).taken; };
  const auto charged = [&] { return keeper.note_heaps(0), budget->held(MemoryBudget::Use::kLabels); };
  const uint64_t lengths = overlay::LabelLayout{costs.regions[id]->shared_layout()}.length_bytes();
  EXPECT_LT(charged(), 2 * in_heaps() - lengths / 2);

  overlay::Costs next = costs;
  const std::vector<map::Weight> weights(map.region(id).segments.size(), map::Weight{1000});
  next.regions[id] = overlay::customize(costs.regions[id]->shared_layout(), weights, costs.regions[id]);
  keeper.label(next, &costs, Instant{} + 20s);
  EXPECT_GT(in_heaps(), 2 * lengths);
  EXPECT_GE(charged(), in_heaps());
}

TEST_F(Labelling, MakesWayAtOnceWithTheLeastRewardingLabels) {
  const auto budget = std::make_shared<MemoryBudget>(map.segments().size() * 1000);
  LabelKeeper keeper{budget};
  stage(keeper, {});
  for (int i = 0; i < 2; ++i) ASSERT_THAT(stage(keeper, {{1, 100}, {2, 1000}}), ElementsAre(1, 2));
  keeper.note_heaps(0);
  EXPECT_FALSE(keeper.make_way());
  const std::weak_ptr idle = costs.labels[RegionId{1}], busy = costs.labels[RegionId{2}];
  Shelf shelf;
  shelf.put(std::make_shared<const Staged>(std::make_shared<const snapshot::Snapshot>(), std::move(costs)));
  const uint64_t share = budget->share(MemoryBudget::Use::kLabels), held = budget->held(MemoryBudget::Use::kLabels);
  const auto makes_way_with = [&](uint64_t left) {
    budget->set_base(share - left, {});
    const bool has_made_way = keeper.make_way();
    shelf.keep_only_labels_of(keeper.map_id(), keeper.chosen());
    return has_made_way;
  };

  EXPECT_FALSE(makes_way_with(held - 1)) << "that can wait for the next snapshot";
  EXPECT_TRUE(makes_way_with(held - budget->limit() / 32 - 1));
  EXPECT_TRUE(idle.expired() && !busy.expired());
  EXPECT_TRUE(makes_way_with(0));
  EXPECT_TRUE(busy.expired());
  EXPECT_TRUE(shelf.newest()->holds(RegionId{1}));
}

TEST_F(Labelling, TheShelfCountsEachSecondLayoutThatNewBarriersNeed) {
  const auto snapshot_with = [&](SnapshotId id, const std::vector<uint32_t>& barred) {
    auto made = std::make_shared<snapshot::Snapshot>();
    made->manifest.set_id(id);
    for (const RegionId region : map.regions()) {
      made->manifest.add_seals()->set_barriers(std::ranges::count(barred, region.value));
    }
    return made;
  };
  const auto size_of = [&](uint32_t region) { return map.region(RegionId{region}).segments.size(); };
  Shelf shelf;
  shelf.put(std::make_shared<const Staged>(snapshot_with(1, {}), costs));
  shelf.set_in_service(1);
  EXPECT_EQ(shelf.segments_laid_out_twice(*snapshot_with(2, {})), 0);
  EXPECT_EQ(shelf.segments_laid_out_twice(*snapshot_with(2, {1})), size_of(1));

  shelf.put(std::make_shared<const Staged>(snapshot_with(2, {1}), costs));
  EXPECT_EQ(shelf.segments_laid_out_twice(*snapshot_with(3, {1, 2})), size_of(1) + size_of(2));
  shelf.set_in_service(2);
  EXPECT_EQ(shelf.segments_laid_out_twice(*snapshot_with(3, {1, 2})), size_of(2));
}

}  // namespace
}  // namespace kestrel::query
