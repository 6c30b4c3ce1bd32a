#include "node/vitals.h"

#include <gmock/gmock.h>

#include "cluster/view_source.h"

namespace kestrel::node {
namespace {

TEST(Vitals, ANodeThatNeedsASnapshotForItsCallsIsNotReadyWithoutOne) {
  const auto waits = [](cluster::pb::Role role, bool store_has_one) {
    Vitals vitals;
    vitals.self.set_role(role);
    vitals.report.emplace();
    if (role == cluster::pb::INGEST)
      vitals.store =
          std::make_shared<store::ReplicaStatus>(store::ReplicaStatus{.joined_with_snapshot = store_has_one});
    vitals.view = cluster::ViewSource{}.view();
    return testing::Value(vitals.reasons_not_ready(), testing::Contains("it has no snapshot yet"));
  };
  EXPECT_TRUE(waits(cluster::pb::QUERY, false));
  EXPECT_TRUE(waits(cluster::pb::INGEST, true));
  EXPECT_FALSE(waits(cluster::pb::INGEST, false)) << "a new cluster's nodes take probes at once";
}

}  // namespace
}  // namespace kestrel::node
