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

}  // namespace
}  // namespace kestrel::node
