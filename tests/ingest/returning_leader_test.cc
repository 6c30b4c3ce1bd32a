// A leader is cut off, another publishes, and the first leads again without ever having stood down.
#include <gtest/gtest.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

class ReturningLeader : public testing::TestWithParam<uint64_t> {};

TEST_P(ReturningLeader, OpensNoRoadThatWasClosedMeanwhile) {
  SimulatedCluster cluster(GetParam());
  simulation::World& world = cluster.world;
  cluster.assign({cluster.traffic[0]});
  world.run_for(30s);
  Machine& leader = cluster.publisher();
  std::vector<Machine*> others = cluster.ingest;
  std::erase(others, &leader);
  std::vector<Machine*> beyond = others;
  beyond.insert(beyond.end(), cluster.traffic.begin(), cluster.traffic.end());
  beyond.push_back(cluster.query);
  for (const Machine* node : beyond) {
    world.network().cut(leader, *node);
    world.network().cut(*node, leader);
  }

  const map::Map& map = SimulatedCluster::map();
  const SegmentId street = SimulatedCluster::street(3);
  v1::SetOverrideRequest request;
  request.set_name("closed");
  request.set_duration_s(3600);
  request.set_close(true);
  request.mutable_roads()->add_ways(map.road(map.segment(street).road).osm_way);
  world.run_for(4s);
  value_or_fail(cluster.call(*others[0], client::kSetOverride, request));
  const auto is_closed = [&] { return cluster.speed(street).is_closed(); };
  ASSERT_TRUE(world.run_until(is_closed, 20s));

  for (Machine* node : others) node->kill();
  world.run_for(1s * (3 + GetParam() % 3));
  for (auto& [machine, jobs] : cluster.jobs) jobs.delay = 50ms * (GetParam() % 5);
  world.network().mend_all();
  world.run_for(500ms * (GetParam() % 7));
  for (Machine* node : others) node->start();
  // An owner that is new to the leader is asked at once, with its last request.
  world.run_for(25ms * (GetParam() % 11));
  cluster.assign({cluster.traffic[1]});
  world.run_for(60ms);
  cluster.assign({cluster.traffic[0]});
  for (int snapshots = 0; snapshots < 4; ++snapshots) {
    ASSERT_TRUE(world.run_until([&, last = cluster.newest()->id()] { return cluster.newest()->id() > last; }, 30s));
    EXPECT_TRUE(is_closed());
  }
}

INSTANTIATE_TEST_SUITE_P(, ReturningLeader, testing::ValuesIn(simulation::seeds(40)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
