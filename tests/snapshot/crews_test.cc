// When a region is adopted from an owner that answers.
#include "snapshot/publishing/crews.h"

#include <gtest/gtest.h>

#include "support/views.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kPeriod = 5s;
constexpr RegionId kRegion{0};

cluster::ClusterView one_traffic_and_one_ingest_node(bool has_owner = true) {
  cluster::pb::Layout layout;
  for (const cluster::pb::Role role : {cluster::pb::TRAFFIC, cluster::pb::INGEST}) {
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name(cluster::pb::Role_Name(role));
    node.set_url("http://" + node.name() + ":1");
    node.set_role(role);
  }
  cluster::pb::RegionPlacement& region = *layout.add_regions();
  if (has_owner) region.set_owner(0);
  return test::view_of(layout);
}

struct Adoption : testing::Test {
  Adoption() { next_round(); }

  // Returns whether the region has an adopter in it.
  bool next_round() {
    crews.begin_round({}, 1, Haste::kPromised, now += kPeriod);
    crews.review(kRegion, view, now);
    return !crews[kRegion].adopter.url.empty();
  }
  void seal_behind_by(Duration lag) { crews.note_seal(kRegion, crews[kRegion].owner, true, now - lag, now, now); }

  cluster::ClusterView view = one_traffic_and_one_ingest_node();
  Crews crews{kPeriod};
  Instant now = Instant{} + 1h;
};

TEST_F(Adoption, ComesInTheThirdRoundAfterAnOwnersLastSeal) {
  seal_behind_by(0s);
  for (int round = 1; round <= 3; ++round) EXPECT_EQ(next_round(), round == 3);
}

TEST_F(Adoption, WaitsTwoRoundsMoreForAnOwnerThatIsStarting) {
  for (int round = 1; round <= 5; ++round) EXPECT_EQ(next_round(), round == 5);
}

TEST_F(Adoption, WaitsAsLongForOneThatHasRestartedUnnoticed) {
  cluster::pb::Layout layout = view.layout();
  layout.mutable_nodes(0)->set_draining(true);
  view = test::view_of(layout);
  next_round();
  seal_behind_by(0s);
  view = one_traffic_and_one_ingest_node();
  for (int round = 1; round <= 5; ++round) {
    EXPECT_EQ(next_round(), round == 5);
    for (const cluster::pb::SlowOwner& verdict : crews.verdicts()) EXPECT_FALSE(verdict.stalled());
  }
}

TEST_F(Adoption, WaitsOneRoundForATrafficNodeThatLacksTheMap) {
  view = one_traffic_and_one_ingest_node(false);
  EXPECT_FALSE(next_round());
  EXPECT_TRUE(next_round());
}

TEST_F(Adoption, LeavesAnOwnerThatIsFarBehindForAsLongAsItAdvances) {
  for (Duration lag = 0s; lag < 100s; lag += 3s) {
    seal_behind_by(lag);
    EXPECT_FALSE(next_round());
  }
}

TEST_F(Adoption, LeavesARegionToANodeThatSealsOthers) {
  cluster::pb::Layout layout = view.layout();
  layout.add_regions()->set_owner(0);
  view = test::view_of(layout);
  constexpr RegionId kOther{1};
  for (int round = 1; round <= 23; ++round) {
    crews.begin_round({}, 2, Haste::kPromised, now += kPeriod);
    for (const RegionId region : {kRegion, kOther}) crews.review(region, view, now);
    if (round <= 20) crews.note_seal(kOther, crews[kOther].owner, true, now, now, now);
    EXPECT_EQ(crews[kRegion].adopter.url.empty(), round < 23) << round;
  }
}

TEST_F(Adoption, IsSparedByAFormerOwnerThatIsBehindButGoesOnUntilItIsOvertaken) {
  seal_behind_by(20s);
  cluster::pb::Layout layout = view.layout();
  *layout.add_nodes() = view.node(0);
  layout.mutable_nodes(2)->set_url("http://next:1");
  layout.mutable_regions(0)->set_owner(2);
  view = test::view_of(layout);
  for (int round = 1; round <= 8; ++round) {
    EXPECT_FALSE(next_round());
    ASSERT_EQ(crews[kRegion].former.url, view.node(0).url());
    crews.note_seal(kRegion, crews[kRegion].former, true, now - 20s, now, now);
  }
  seal_behind_by(20s);
  EXPECT_FALSE(next_round());
  EXPECT_EQ(crews[kRegion].former.url, "");
}

TEST_F(Adoption, EndsWhenNoNodeHasRoomForTheRegion) {
  while (!next_round()) {
  }
  cluster::pb::Layout layout = one_traffic_and_one_ingest_node(false).layout();
  layout.mutable_regions(0)->set_lacks_room(true);
  view = test::view_of(layout);
  for (int round = 1; round <= 10; ++round) EXPECT_FALSE(next_round());
}

// Empty if the region stays without one.
std::string adopter_among(const std::vector<std::string>& ingest_nodes) {
  cluster::pb::Layout layout;
  for (const std::string& name : ingest_nodes) {
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name(name);
    node.set_url(name);
    node.set_role(cluster::pb::INGEST);
    node.set_draining(name.starts_with("stopping"));
  }
  layout.add_regions();
  Crews crews{kPeriod};
  const Instant now = Instant{} + 1h;
  crews.begin_round({}, 1, Haste::kPromised, now);
  crews.review(kRegion, test::view_of(layout), now);
  return crews[kRegion].adopter.url;
}

TEST(Adopter, IsANodeThatIsStoppingOnlyIfThereIsNoOther) {
  EXPECT_EQ(adopter_among({"stopping", "staying"}), "staying");
  EXPECT_EQ(adopter_among({"staying", "stopping"}), "staying");
  EXPECT_EQ(adopter_among({"stopping"}), "stopping");
}

}  // namespace
}  // namespace kestrel::snapshot
