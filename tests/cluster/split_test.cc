// What callers and operators are told while links between nodes are down. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"
#include "support/views.h"

namespace kestrel::cluster {
namespace {

using simulation::Machine;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Running : SimulatedCluster {
  explicit Running(uint64_t seed = 1) : SimulatedCluster(seed, {.query = 3}) { world.run_for(30s); }

  Machine& follower() const { return *machines()[machines()[0] == &controller() ? 1 : 0]; }
  std::vector<std::string> problems() {
    const pb::Status status = call("query-1", kStatus, {}).value();
    return {status.problems().begin(), status.problems().end()};
  }
};

// The client's only seed is query-0.
TEST(Split, AClientFollowsTheMajorityThroughASplitAndItsEnd) {
  for (const uint64_t seed : simulation::seeds(8)) {
    Running cluster{seed};
    cluster.cut_off({seed % 2 == 0 ? &cluster.controller() : &cluster.follower(), &cluster.machine("query-0")});
    cluster.world.run_for(15s);
    const auto lacks_the_majority = [&] { return cluster.replicas_on("query-1") == 0; };
    EXPECT_FALSE(cluster.world.run_until(lacks_the_majority, 15s)) << "seed " << seed;
    cluster.world.network().mend_all();
    EXPECT_FALSE(cluster.world.run_until(lacks_the_majority, 15s)) << "seed " << seed;
    EXPECT_TRUE(cluster.is_whole());
  }
}

TEST(Split, AClientThatStartsOnTheSmallSideLearnsOfTheOther) {
  Running cluster;
  Machine& small_side = cluster.controller();
  cluster.cut_off({&small_side, &cluster.machine("query-0")});
  cluster.world.run_for(10s);
  Machine& client = cluster.world.add_machine("http://late:1", [&](Machine& own) {
    return std::make_shared<ViewFollower>(own, std::vector{small_side.url()});
  });
  cluster.world.run_for(10s);
  EXPECT_NE(client.program<ViewFollower>()->view()->find("query-1"), nullptr);
}

TEST(Split, ALeaderThatCannotCallItsPeersStaysReplaced) {
  Running cluster;
  Machine& old = cluster.controller();
  const std::string name = cluster.call("query-0", kStatus, {})->controller();
  for (Machine* peer : std::span{cluster.machines()}.first(3)) cluster.world.network().block_calls(old, *peer);
  cluster.conditions[name].problem = "it hears no majority";
  cluster.world.run_for(5s);
  ASSERT_NE(&cluster.controller(), &old);
  EXPECT_NE(cluster.call(name, kStatus, {}).value_or(pb::Status{}).controller(), name);
}

TEST(Split, ANodeThatWasAwayWhileEveryIngestNodeWasReplacedFindsTheNewOnes) {
  Running cluster;
  for (const int index : {3, 4, 5}) cluster.add_node(pb::INGEST, index);
  cluster.cut_off({&cluster.machine("query-2"), &cluster.machine("traffic-1")});
  cluster.world.run_for(10s);
  for (const int index : {0, 1, 2}) cluster.machine(fmt::format("ingest-{}", index)).kill();
  cluster.world.run_for(30s);
  ASSERT_EQ(cluster.view().find("query-2"), nullptr);

  cluster.world.network().mend_all();
  cluster.world.run_for(20s);
  EXPECT_NE(cluster.view().find("query-2"), nullptr);
  EXPECT_NE(cluster.view().find("traffic-1"), nullptr);
  EXPECT_NE(cluster.view_of("query-2")->find("ingest-3"), nullptr);
}

TEST(Status, NamesACutBetweenTwoIngestNodesWhileItLasts) {
  Running cluster;
  EXPECT_THAT(cluster.problems(), IsEmpty());
  const auto is_leader = [&](const Machine* one) { return one == &cluster.controller(); };
  std::vector<Machine*> peers{cluster.machines().begin(), cluster.machines().begin() + 3};
  std::erase_if(peers, is_leader);
  cluster.world.network().cut(*peers[0], *peers[1]);
  cluster.world.run_for(20s);
  EXPECT_THAT(cluster.problems(), Contains(HasSubstr("cannot be reached at " + peers[1]->url())));
  cluster.world.network().mend_all();
  cluster.world.run_for(5s);
  EXPECT_THAT(cluster.problems(), IsEmpty());
}

TEST(Status, NamesANodeThatNobodyCanCall) {
  Running cluster;
  for (Machine* machine : cluster.machines()) cluster.world.network().block_calls(*machine, cluster.machine("query-2"));
  cluster.world.run_for(20s);
  EXPECT_THAT(cluster.problems(), ElementsAre("query-2 is running, but cannot be reached at http://query-2:1 from "
                                              "ingest-0, ingest-1, ingest-2"));
}

TEST(Status, SaysWhenSnapshotsHaveStopped) {
  Running cluster;
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) cluster.conditions[name].staging = 1h;
  cluster.world.run_for(45s);
  EXPECT_THAT(cluster.problems(), Contains(HasSubstr("no snapshot has been committed for")));
}

TEST(AbsentNodes, AreForgottenOnlyOnceSnapshotsHaveLongGoneOnWithoutThem) {
  ViewSource views;
  views.publish(test::query_view({"a", "b"}, {}));
  pb::View wire = test::query_view({"a"}, {}).to_wire(0);
  for (SnapshotId id = 1; id <= AbsentNodes::kRememberedForSnapshots + 2; ++id) {
    EXPECT_EQ(views.absent_urls(pb::QUERY).size(), id == 1 ? 0 : 1);
    wire.set_servable_snapshot(id);
    for (int again = 0; again < 3; ++again) views.publish(ClusterView::from(wire, {}).value());
  }
  EXPECT_THAT(views.absent_urls(pb::QUERY), IsEmpty());
}

}  // namespace
}  // namespace kestrel::cluster
