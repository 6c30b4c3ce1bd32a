#include "snapshot/publishing/level_keeper.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "support/known_bug.h"

namespace kestrel::snapshot {
namespace {

// Query nodes that are named "0", "1" and so on.
cluster::pb::Layout layout_of(std::initializer_list<FeatureLevel> levels) {
  cluster::pb::Layout layout;
  for (const FeatureLevel level : levels) {
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name(std::to_string(layout.nodes_size() - 1));
    node.set_role(cluster::pb::QUERY);
    node.set_level(level);
  }
  return layout;
}

cluster::ClusterView view_from(const cluster::pb::Layout& layout, bool from_minority = false) {
  cluster::pb::View wire;
  wire.set_term(1);
  wire.set_layout(layout.SerializeAsString());
  wire.set_layout_hash(hash64(wire.layout()));
  wire.set_loads(std::string(layout.nodes_size(), '\0'));
  wire.set_from_minority(from_minority);
  return cluster::ClusterView::from(wire, {}).value();
}

cluster::ClusterView view_of(std::initializer_list<FeatureLevel> levels, bool from_minority = false) {
  return view_from(layout_of(levels), from_minority);
}

const Instant kStart{1h};
constexpr FeatureLevel kNew = kOwnFeatureLevel;
constexpr FeatureLevel kOld = kNew - 1;

TEST(LevelKeeper, StartsANewClusterAtTheLowestLevelOfItsNodes) {
  LevelKeeper keeper;
  keeper.observe(view_of({kNew, kOld}), kStart);
  EXPECT_EQ(keeper.next({}, kStart), kOld);
  keeper.observe(view_of({kNew, kNew}), kStart);
  EXPECT_EQ(keeper.next({}, kStart), kNew);
}

TEST(LevelKeeper, RisesOnlyOnceTheLastOldNodeHasStayedAway) {
  LevelKeeper keeper;
  keeper.observe(view_of({kNew, kNew}), kStart);
  EXPECT_EQ(keeper.next(kOld, kStart + 9s), kOld);
  keeper.observe(view_of({kNew, kNew, kOld}), kStart + 9s);
  EXPECT_EQ(keeper.next(kOld, kStart + 1min), kOld);
  keeper.observe(view_of({kNew, kNew, kNew}), kStart + 1min);
  EXPECT_EQ(keeper.next(kOld, kStart + 69s), kOld);
  EXPECT_EQ(keeper.next(kOld, kStart + 70s), kNew);
}

TEST(LevelKeeper, DoesNotCountTheTimeOnTheSmallSideOfASplit) {
  LevelKeeper keeper;
  keeper.observe(view_of({kNew}, true), kStart);
  keeper.observe(view_of({kNew}, true), kStart + 1min);
  keeper.observe(view_of({kNew, kNew}), kStart + 61s);
  EXPECT_EQ(keeper.next(kOld, kStart + 61s), kOld);
}

TEST(LevelKeeper, WaitsTenMinutesForAnOldNodeThatHasOnlyGoneSilent) {
  LevelKeeper keeper;
  keeper.observe(view_of({kNew, kOld}), kStart);
  for (const Duration later : {Duration{2s}, Duration{9min}}) keeper.observe(view_of({kNew}), kStart + later);
  EXPECT_EQ(keeper.next(kOld, kStart + 9min), kOld);
  keeper.observe(view_of({kNew}), kStart + 11min);
  EXPECT_EQ(keeper.next(kOld, kStart + 12min), kNew);
}

TEST(LevelKeeper, WaitsForANodeThatWentSilentBeforeItStarted) {
  cluster::pb::Layout layout = layout_of({kNew});
  layout.add_silent()->set_name("crashed");
  cluster::pb::View wire = view_from(layout).to_wire(0);
  wire.set_level(kOld);
  LevelKeeper keeper;
  keeper.observe(value_or_fail(cluster::ClusterView::from(wire, {})), kStart);
  for (const Duration later : {Duration{2s}, Duration{9min}}) keeper.observe(view_of({kNew}), kStart + later);
  EXPECT_EQ(keeper.next(kOld, kStart + 9min), kOld);
  keeper.observe(view_of({kNew}), kStart + 11min);
  EXPECT_EQ(keeper.next(kOld, kStart + 12min), kNew);
}

TEST(LevelKeeper, LeavesAnOldNodeAWayBackAfterALongCut) {
  LevelKeeper keeper;
  FeatureLevel level = kOld;
  for (Duration time = 0s; time <= 15min; time += 5s) {
    const bool is_cut_off = time > 0s && time < 15min;
    keeper.observe(is_cut_off ? view_of({kNew}) : view_of({kNew, kOld}), kStart + time);
    level = keeper.next(level, kStart + time);
  }
  test::expect_known_bug("ops-cut-in-upgrade-freezes-answers", level == kOld);
}

TEST(LevelKeeper, DoesNotWaitForAnOldNodeThatStoppedOrWasDrained) {
  cluster::pb::Layout stopping = layout_of({kNew, kOld});
  stopping.mutable_nodes(1)->set_draining(true);
  cluster::pb::Layout drained = layout_of({kNew});
  drained.add_drained("1");
  for (const cluster::pb::Layout& layout : {stopping, drained}) {
    LevelKeeper keeper;
    keeper.observe(view_of({kNew, kOld}), kStart);
    keeper.observe(view_from(layout), kStart + 1s);
    keeper.observe(view_of({kNew}), kStart + 2s);
    EXPECT_EQ(keeper.next(kOld, kStart + 12s), kNew);
  }
}

TEST(LevelKeeper, DoesNotRiseWhileNoQueryNodeIsHeard) {
  cluster::pb::Layout layout = layout_of({kNew});
  layout.mutable_nodes(0)->set_role(cluster::pb::INGEST);
  LevelKeeper keeper;
  keeper.observe(view_from(layout), kStart);
  keeper.observe(view_from(layout), kStart + 1h);
  EXPECT_EQ(keeper.next(kOld, kStart + 1h), kOld);
}

TEST(LevelKeeper, LiftsAnOlderStoreAtOnceToTheLevelOfTheOldestReleaseThatMayJoin) {
  LevelKeeper keeper;
  keeper.observe(view_of({kNew, 0}), kStart);
  EXPECT_EQ(keeper.next(0, kStart), 2);
  EXPECT_EQ(keeper.next({}, kStart), 2);
}

TEST(LevelKeeper, NeverFalls) {
  LevelKeeper keeper;
  keeper.observe(view_of({kNew, kOld}), kStart);
  EXPECT_EQ(keeper.next(kNew, kStart + 1h), kNew);
}

}  // namespace
}  // namespace kestrel::snapshot
