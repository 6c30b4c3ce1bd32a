#include "node/arrival.h"

#include <gtest/gtest.h>

#include "support/views.h"

namespace kestrel::node {
namespace {

class Arriving : public testing::Test {
 protected:
  // Of 100 regions, the new node, b, has the first `count`.
  void hold_for(size_t count, Duration time) {
    std::vector<std::vector<uint32_t>> replicas(100, {0});
    for (size_t region = 0; region < count; ++region) replicas[region] = {1};
    if (has_bare_region) replicas.back() = {};
    const cluster::ClusterView view = test::query_view({"http://a:1", "http://b:1"}, replicas);
    for (const Instant end = now + time; now < end; now += 100ms) arrival.observe(view, view.node(1).name(), now);
  }

  bool has_bare_region = false;
  Arrival arrival;
  Instant now = Instant{} + 1h;
};

TEST_F(Arriving, LastsWhileRegionsKeepComing) {
  for (size_t count = 0; count < 10; ++count) hold_for(count, 1s);
  EXPECT_FALSE(arrival.is_over());
  hold_for(9, 1s);
  EXPECT_TRUE(arrival.is_over());
  hold_for(10, 100ms);
  EXPECT_TRUE(arrival.is_over());
}

TEST_F(Arriving, EndsAtOnceWhenTheNodeServesWhatItHadBeforeARestart) {
  cluster::pb::Share share;
  share.set_map(test::query_view({"http://a:1"}, {{0}}).layout().map());
  for (const uint32_t region : {0, 1, 2}) share.add_regions(region);
  arrival = Arrival{share};
  hold_for(2, 1s);
  has_bare_region = true;
  hold_for(3, 1s);
  EXPECT_FALSE(arrival.is_over());
  has_bare_region = false;
  hold_for(3, 100ms);
  EXPECT_TRUE(arrival.is_over());
}

TEST_F(Arriving, EndsForANodeThatIsGivenNothing) {
  hold_for(0, 2s);
  EXPECT_TRUE(arrival.is_over());
}

TEST_F(Arriving, EndsEvenIfThePlacementNeverRests) {
  for (size_t count = 0; count <= 30; ++count) hold_for(count, 1s);
  EXPECT_TRUE(arrival.is_over());
}

TEST_F(Arriving, WaitsAWhileForARegionThatNobodyServes) {
  has_bare_region = true;
  hold_for(10, 20s);
  EXPECT_FALSE(arrival.is_over());
  hold_for(10, 11s);
  EXPECT_TRUE(arrival.is_over());
}

class OwnersArriving : public testing::Test {
 protected:
  void pass(Duration time, bool has_caught_up, Duration snapshot_behind) {
    cluster::pb::Layout layout;
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name("a");
    node.set_role(cluster::pb::TRAFFIC);
    node.set_threads(8);
    (*layout.add_nodes() = node).set_name("b");
    for (uint32_t region = 0; region < 10; ++region) layout.add_regions()->set_owner(region < owned ? 0 : 1);
    const cluster::ClusterView view = test::view_of(layout);
    cluster::pb::Report own;
    for (uint32_t region = 0; has_caught_up && region < owned; ++region) {
      cluster::pb::RegionReport& one = *own.add_regions();
      one.set_region(region);
      one.set_age_ms(0);
    }
    snapshot::Snapshot newest;
    newest.freshness.resize(1);
    for (const Instant end = now + time; now < end; now += 100ms) {
      newest.freshness[RegionId{0}].complete_as_of = now - snapshot_behind;
      arrival.observe(view, "a", own, &newest, now);
    }
  }

  // Of ten regions, which two nodes share.
  uint32_t owned = 4;
  OwnersArrival arrival{60'000'000};
  Instant now = Instant{} + 1h;
};

TEST_F(OwnersArriving, LastsUntilItHasItsShareAndAllRegionsHaveCaughtUp) {
  owned = 2;
  pass(20s, true, 5s);
  owned = 4;
  pass(20s, false, 5s);
  pass(20s, true, 50s);
  pass(4s, true, 5s);
  EXPECT_FALSE(arrival.is_over());
  pass(2s, true, 5s);
  EXPECT_TRUE(arrival.is_over());
}

TEST_F(OwnersArriving, EndsBeforeTheRunbookGivesUpAndAtOnceOnASmallMap) {
  pass(110s, false, 5s);
  EXPECT_TRUE(arrival.is_over());
  EXPECT_TRUE(OwnersArrival{200'000}.is_over());
}

}  // namespace
}  // namespace kestrel::node
