#include "node/vitals.h"

#include <gmock/gmock.h>

#include "cluster/view_source.h"
#include "support/known_bug.h"

namespace kestrel::node {
namespace {

TEST(Vitals, ANodeThatNeedsASnapshotForItsCallsIsNotReadyWithoutOne) {
  const auto waits = [](cluster::pb::Role role) {
    Vitals vitals;
    vitals.self.set_role(role);
    vitals.report.emplace();
    vitals.view = cluster::ViewSource{}.view();
    return testing::Value(vitals.reasons_not_ready(), testing::Contains("it has no snapshot yet"));
  };
  EXPECT_TRUE(waits(cluster::pb::QUERY));
  test::expect_known_bug("seen-ready-ingest-node-refuses-overrides", waits(cluster::pb::INGEST));
}

}  // namespace
}  // namespace kestrel::node
