// Leases rely on a peer's grants naming a restarted node's epoch from the moment that it counts.
#include <gtest/gtest.h>

#include "ingest/simulated_cluster.h"
#include "snapshot/service/switcher.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

TEST(WitnessedEpoch, IsInEveryGrantOnceTheNewNodeCounts) {
  SimulatedCluster cluster{1};
  Machine& restarted = *cluster.ingest[0];
  const Machine& witness = *cluster.ingest[1];
  const auto grant_of = [&](const Machine& node) {
    snapshot::pb::Note request;
    request.set_wants_grant(true);
    return cluster.call(node, snapshot::kExchangeNotes, request).value_or(snapshot::pb::Note{});
  };
  cluster.world.run_for(10s);
  cluster.ingest[2]->kill();
  for (int round = 0; round < 10; ++round) {
    cluster.world.run_for(3s + 37ms);
    restarted.kill();
    restarted.start();
    uint64_t epoch = 0;
    for (const Instant until = cluster.world.now() + 10s; epoch == 0 && cluster.world.now() < until;) {
      epoch = grant_of(restarted).epoch();
    }
    ASSERT_NE(epoch, 0);
    EXPECT_EQ(grant_of(witness).others_epochs().at(restarted.url()), epoch);
  }
}

}  // namespace
}  // namespace kestrel::ingest
