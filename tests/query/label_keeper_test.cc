#include "query/staging/label_keeper.h"

#include <gmock/gmock.h>

#include "overlay/all_costs.h"
#include "query/staging/shelf.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Labelling : public testing::Test {
 protected:
  // Stages a snapshot after so many calls in each region, and returns the regions that have labels.
  std::vector<uint32_t> stage(LabelKeeper& keeper, const std::map<uint32_t, int>& calls) {
    for (const auto& [region, count] : calls) {
      for (int call = 0; call < count; call += LabelDemand::kSampling)
        demand_->add_sample(RegionId{region}, 2, distances);
    }
    overlay::Costs next = costs;
    demand_ = keeper.label(next, &costs, held_segments, now_ += period);
    for (const RegionId region : keeper.chosen()) {
      if (!next.labels[region] && !is_interrupted) keeper.label_region(next, region);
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
  uint64_t held_segments = map.segments().size();
  size_t distances = 0;
  bool is_interrupted = false;
  Duration period = 5s;

 private:
  std::shared_ptr<LabelDemand> demand_;
  Instant now_;
};

TEST(LabelDemand, CountsTheDistancesOfAMatchingCallAndNotThoseOfALargeTable) {
  const auto saved = [](size_t points, size_t distances) {
    LabelDemand demand{1};
    demand.add_sample(RegionId{0}, points, distances);
    return demand.take(RegionId{0});
  };
  EXPECT_GT(saved(51, 50), 2 * saved(51, 0));
  EXPECT_GT(saved(14, 49), 2 * saved(14, 0));
  EXPECT_EQ(saved(200, 10'000), saved(200, 0));
}

TEST_F(Labelling, FollowsTheCallsAndOutlastsALull) {
  LabelKeeper keeper{1'000'000};
  EXPECT_THAT(stage(keeper, {}), IsEmpty());
  EXPECT_THAT(stage(keeper, {{1, 100}}), ElementsAre(1));
  const auto first = costs.labels[RegionId{1}];
  EXPECT_THAT(stage(keeper, {{2, 100}}), ElementsAre(1, 2));
  EXPECT_EQ(costs.labels[RegionId{1}], first);
  for (int i = 0; i < 20; ++i) stage(keeper, {{2, 100}});
  EXPECT_THAT(stage(keeper, {}), ElementsAre(2));
}

TEST_F(Labelling, TakesOnlyMemoryThatIsSpareAndGivesItToTheBusiest) {
  const uint64_t in_use = map.segments().size() * LabelKeeper::kBytesInUse;
  LabelKeeper full{in_use / kBytesForEachSegment};
  stage(full, {});
  EXPECT_THAT(stage(full, {{1, 1000}}), IsEmpty());

  const overlay::LabelLayout one{costs.regions[RegionId{2}]->shared_layout()};
  LabelKeeper tight{(in_use + 3 * one.most_label_bytes()) / kBytesForEachSegment};
  stage(tight, {});
  EXPECT_THAT(stage(tight, {{1, 100}, {2, 1000}}), ElementsAre(2));
}

// A node with room for one region's labels and lengths, and a step of the overrun.
class MeasuredMemory : public Labelling {
 protected:
  MeasuredMemory() {
    distances = 1;
    stage(keeper, {});
  }

  // After a snapshot in which the node has had `more` than its regions and labels were planned to take.
  std::string labels_after(uint64_t more, uint64_t more_pages = 0) {
    const uint64_t pages = held_segments * LabelKeeper::kPageBytes;
    keeper.note_memory({.limit = memory,
                        .pages = pages + more_pages,
                        .own = held_segments * LabelKeeper::kBytesInUse - pages + label_bytes + more,
                        .labels = label_bytes},
                       held_segments, now += period);
    if (stage(keeper, {{2, 1000}}).empty()) return "none";
    const overlay::RegionLabels& labels = *costs.labels[RegionId{2}];
    label_bytes = bytes_of(labels);
    return has_lengths(labels) ? "lengths" : "labels";
  }

  const overlay::LabelLayout one{costs.regions[RegionId{2}]->shared_layout()};
  const uint64_t room = one.bytes() + 2 * (one.most_label_bytes() + one.length_bytes()) + 2 * kBytesForEachSegment;
  const uint64_t memory = (held_segments * LabelKeeper::kBytesInUse + room) / 400 * 400;
  LabelKeeper keeper{memory / kBytesForEachSegment};
  uint64_t label_bytes = 0;
  Instant now;
};

TEST_F(MeasuredMemory, LengthsGiveWayFirstAndComeBackOnlyAfterMinutes) {
  for (int i = 0; i < 3; ++i) ASSERT_EQ(labels_after(0), "lengths");
  EXPECT_EQ(labels_after(2 * one.length_bytes()), "labels");
  for (int i = 0; i < 20; ++i) ASSERT_EQ(labels_after(0), "labels");
  for (int i = 0; i < 10; ++i) labels_after(0);
  EXPECT_EQ(labels_after(0), "lengths");
}

TEST_F(MeasuredMemory, LabelsGiveWayOnceAThirdOfThePagesWouldNotFit) {
  ASSERT_EQ(labels_after(0), "lengths");
  EXPECT_EQ(labels_after(room), "labels");
  EXPECT_EQ(labels_after(room + held_segments * LabelKeeper::kPageBytes / 3), "none");
}

TEST_F(MeasuredMemory, TheMarginsOfItsRegionsCountToo) {
  ASSERT_EQ(labels_after(0), "lengths");
  EXPECT_EQ(labels_after(0, 2 * room + held_segments * LabelKeeper::kPageBytes), "none");
}

TEST_F(Labelling, MakesLabelsThatRepayOnlyPartOfTheirWorkIfItHasThreadsToSpare) {
  const auto labelled_after = [&](int calls, int threads) {
    LabelKeeper keeper{1'000'000, threads};
    stage(keeper, {});
    return stage(keeper, {{1, calls}});
  };
  EXPECT_THAT(labelled_after(1, 1), ElementsAre(1));
  EXPECT_THAT(labelled_after(1, 0), IsEmpty());
  EXPECT_THAT(labelled_after(100, 0), ElementsAre(1));

  LabelKeeper unchanging{1'000'000, 0};
  for (int i = 0; i < 3; ++i) stage(unchanging, {});
  EXPECT_THAT(stage(unchanging, {{1, 1}}), ElementsAre(1));
}

TEST_F(Labelling, HasLengthsOnlyWhileCallsAreMeasured) {
  LabelKeeper keeper{1'000'000};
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
  const uint64_t room = one.bytes() + 2 * one.most_label_bytes() + 2 * kBytesForEachSegment;
  LabelKeeper keeper{(map.segments().size() * LabelKeeper::kBytesInUse + room) / kBytesForEachSegment};
  stage(keeper, {});
  distances = 1;
  ASSERT_THAT(stage(keeper, {{2, 1000}}), ElementsAre(2));
  EXPECT_FALSE(has_lengths(*costs.labels[RegionId{2}]));
  stage(keeper, {{2, 1000}});
  const auto settled = costs.labels[RegionId{2}];
  ASSERT_THAT(stage(keeper, {{2, 1000}}), ElementsAre(2));
  EXPECT_EQ(costs.labels[RegionId{2}], settled);
}

TEST_F(Labelling, LengthsTakeNoMemoryThatAnotherRegionsLabelsCanUse) {
  const overlay::LabelLayout one{costs.regions[RegionId{1}]->shared_layout()};
  const overlay::LabelLayout two{costs.regions[RegionId{2}]->shared_layout()};
  const uint64_t room = two.bytes() + 2 * two.most_label_bytes() + 2 * kBytesForEachSegment +
                        std::max(one.bytes() + 2 * one.most_label_bytes(), 2 * two.length_bytes());
  LabelKeeper keeper{(map.segments().size() * LabelKeeper::kBytesInUse + room) / kBytesForEachSegment};
  stage(keeper, {});
  distances = 1;
  ASSERT_THAT(stage(keeper, {{2, 1000}}), ElementsAre(2));
  ASSERT_TRUE(has_lengths(*costs.labels[RegionId{2}]));
  stage(keeper, {{1, 900}, {2, 1000}});
  for (int i = 0; i < 3; ++i) EXPECT_THAT(stage(keeper, {{1, 900}, {2, 1000}}), ElementsAre(1, 2));
}

TEST_F(Labelling, ANewerSnapshotPutsOffOnlyFirstLabels) {
  LabelKeeper keeper{1'000'000};
  stage(keeper, {});
  stage(keeper, {{1, 100}});
  is_interrupted = true;
  EXPECT_THAT(stage(keeper, {{1, 100}, {2, 100}}), ElementsAre(1));
  is_interrupted = false;
  EXPECT_THAT(stage(keeper, {}), ElementsAre(1, 2));
}

TEST_F(Labelling, ANodeThatIsLateTakesOnNoMoreLabels) {
  LabelKeeper keeper{1'000'000};
  stage(keeper, {});
  period = 10min;
  EXPECT_THAT(stage(keeper, {{1, 100}}), IsEmpty());
}

TEST_F(Labelling, ALateSnapshotGoesWithoutItsLeastRewardingLabels) {
  LabelKeeper keeper{1'000'000};
  stage(keeper, {});
  ASSERT_THAT(stage(keeper, {{1, 100}, {2, 1000}}), ElementsAre(1, 2));
  overlay::Costs next = costs;
  for (auto& region : next.regions) {
    const std::vector<map::Weight> weights(region->layout().segments().size(), map::Weight{1000});
    region = overlay::customize(region->shared_layout(), weights, nullptr);
  }
  int begun = 0;
  keeper.label(next, &costs, map.segments().size(), Instant{} + 15s, [&] { return begun++ > 0; });
  EXPECT_THAT(keeper.chosen(), ElementsAre(RegionId{2}, RegionId{1}));
  EXPECT_THAT(next.labels[RegionId{2}], testing::AllOf(testing::NotNull(), testing::Ne(costs.labels[RegionId{2}])));
  EXPECT_EQ(next.labels[RegionId{1}], nullptr) << "the last ones would give old times";
}

TEST_F(Labelling, MakesWayForTheNextMap) {
  const uint64_t held = map.segments().size();
  LabelKeeper keeper{held * 3 / 2};
  stage(keeper, {});
  ASSERT_THAT(stage(keeper, {{1, 1000}}), ElementsAre(1));
  EXPECT_FALSE(keeper.make_way_for(held));
  const std::weak_ptr labels = costs.labels[RegionId{1}];
  Shelf shelf;
  shelf.put(std::make_shared<const Staged>(std::make_shared<const snapshot::Snapshot>(), std::move(costs)));

  ASSERT_TRUE(keeper.make_way_for(2 * held));
  shelf.drop_labels();
  EXPECT_TRUE(labels.expired());
  EXPECT_TRUE(shelf.newest()->holds(RegionId{1}));
}

TEST_F(Labelling, AFewMoreSegmentsCostOnlyTheLeastRewardingLabels) {
  const uint64_t held = map.segments().size();
  LabelKeeper keeper{2 * held};
  stage(keeper, {});
  ASSERT_THAT(stage(keeper, {{1, 100}, {2, 1000}}), ElementsAre(1, 2));
  const uint64_t label_bytes = bytes_of(*costs.labels[RegionId{1}]) + bytes_of(*costs.labels[RegionId{2}]);
  // That leaves nine tenths of the room for two snapshots' labels.
  const uint64_t more = (2 * held * kBytesForEachSegment - label_bytes * 18 / 10) / LabelKeeper::kBytesInUse;
  EXPECT_FALSE(keeper.make_way_for(more));
  overlay::Costs next = costs;
  keeper.label(next, &costs, more, Instant{} + 10s);
  EXPECT_THAT(keeper.chosen(), ElementsAre(RegionId{2}));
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
