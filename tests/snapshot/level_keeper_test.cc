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

TEST(LevelKeeper, StartsANewClusterAtTheLowestLevelOfItsNodes) {
  LevelKeeper keeper;
  keeper.observe(view_of({1, 0}), kStart);
  EXPECT_EQ(keeper.next({}, kStart), 0);
  keeper.observe(view_of({1, 1}), kStart);
  EXPECT_EQ(keeper.next({}, kStart), 1);
}

TEST(LevelKeeper, RisesOnlyOnceTheLastOldNodeHasStayedAway) {
  LevelKeeper keeper;
  keeper.observe(view_of({1, 1}), kStart);
  EXPECT_EQ(keeper.next(0, kStart + 9s), 0);
  keeper.observe(view_of({1, 1, 0}), kStart + 9s);
  EXPECT_EQ(keeper.next(0, kStart + 1min), 0);
  keeper.observe(view_of({1, 1, 1}), kStart + 1min);
  EXPECT_EQ(keeper.next(0, kStart + 69s), 0);
  EXPECT_EQ(keeper.next(0, kStart + 70s), 1);
}

TEST(LevelKeeper, DoesNotCountTheTimeOnTheSmallSideOfASplit) {
  LevelKeeper keeper;
  keeper.observe(view_of({1}, true), kStart);
  keeper.observe(view_of({1}, true), kStart + 1min);
  keeper.observe(view_of({1, 1}), kStart + 61s);
  EXPECT_EQ(keeper.next(0, kStart + 61s), 0);
}

TEST(LevelKeeper, WaitsTenMinutesForAnOldNodeThatHasOnlyGoneSilent) {
  LevelKeeper keeper;
  keeper.observe(view_of({2, 1}), kStart);
  for (const Duration later : {Duration{2s}, Duration{9min}}) keeper.observe(view_of({2}), kStart + later);
  EXPECT_EQ(keeper.next(1, kStart + 9min), 1);
  keeper.observe(view_of({2}), kStart + 11min);
  EXPECT_EQ(keeper.next(1, kStart + 12min), 2);
}

TEST(LevelKeeper, LeavesAnOldNodeAWayBackAfterALongCut) {
  LevelKeeper keeper;
  FeatureLevel level = 1;
  for (Duration time = 0s; time <= 15min; time += 5s) {
    const bool is_cut_off = time > 0s && time < 15min;
    keeper.observe(is_cut_off ? view_of({2}) : view_of({2, 1}), kStart + time);
    level = keeper.next(level, kStart + time);
  }
  test::expect_known_bug("ops-cut-in-upgrade-freezes-answers", level == 1);
}

TEST(LevelKeeper, DoesNotWaitForAnOldNodeThatStoppedOrWasDrained) {
  cluster::pb::Layout stopping = layout_of({2, 1});
  stopping.mutable_nodes(1)->set_draining(true);
  cluster::pb::Layout drained = layout_of({2});
  drained.add_drained("1");
  for (const cluster::pb::Layout& layout : {stopping, drained}) {
    LevelKeeper keeper;
    keeper.observe(view_of({2, 1}), kStart);
    keeper.observe(view_from(layout), kStart + 1s);
    keeper.observe(view_of({2}), kStart + 2s);
    EXPECT_EQ(keeper.next(1, kStart + 12s), 2);
  }
}

TEST(LevelKeeper, DoesNotRiseWhileNoQueryNodeIsHeard) {
  cluster::pb::Layout layout = layout_of({2});
  layout.mutable_nodes(0)->set_role(cluster::pb::INGEST);
  LevelKeeper keeper;
  keeper.observe(view_from(layout), kStart);
  keeper.observe(view_from(layout), kStart + 1h);
  EXPECT_EQ(keeper.next(1, kStart + 1h), 1);
}

TEST(LevelKeeper, NeverFalls) {
  LevelKeeper keeper;
  keeper.observe(view_of({1, 0}), kStart);
  EXPECT_EQ(keeper.next(1, kStart + 1h), 1);
}

}  // namespace
}  // namespace kestrel::snapshot
