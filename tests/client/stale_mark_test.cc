// A whole client in the split of holdout_test.cc.
#include "client/batches.h"
#include "client/client.h"
#include "client/error_details.h"
#include "client/methods.h"
#include "cluster/methods.h"
#include "net/echo_server.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using net::FailsWith;
using testing::HasSubstr;

constexpr SnapshotId kOld = 5;
constexpr SnapshotId kNew = 6;
constexpr double kLonOfBoth = 0.001;
constexpr double kLonOfFar = 0.008;

// Matrices succeed, and routes are not found.
struct Side {
  Side(SnapshotId id, bool has_lease) {
    net::Headers headers;
    headers.add(kSnapshotHeader, std::to_string(id));
    if (!has_lease) headers.add(kNoLeaseHeader, "1");
    v1::MatrixResponse matrix;
    matrix.mutable_snapshot()->set_id(id);
    matrix.mutable_snapshot()->set_no_lease(!has_lease);
    Error no_route{Code::kNotFound, "no route"};
    set_detail(no_route, matrix.snapshot());

    router.handle(kMatrix, [=](const auto& call) {
      if (has_lease && call.request().sources(0).lon() == kLonOfFar) return call.reply(error(Code::kUnavailable, "no"));
      call.reply(matrix, headers);
    });
    router.handle(kBatch, [=](const auto& call) {
      v1::BatchResponse batch;
      batch.set_snapshot_id(id);
      for (const v1::BatchCall& one : call.request().calls()) {
        set_result(one.has_route() ? tl::unexpected{no_route} : Result<v1::MatrixResponse>{matrix},
                   *batch.add_results());
      }
      call.reply(batch, headers);
    });
  }

  net::Router router;
  net::Server server{{}};
};

v1::MatrixRequest matrix_at(double lon, bool refuse_degraded = false) {
  v1::MatrixRequest request;
  request.add_sources()->set_lon(lon);
  request.mutable_sources(0)->set_lat(0.001);
  *request.mutable_targets() = request.sources();
  request.set_refuse_degraded(refuse_degraded);
  return request;
}

// The near side's view names `in_service`, and has no replica of the far region.
void start_split(Side& near, Side& far, SnapshotId in_service) {
  far.server.start(far.router);
  near.router.handle(cluster::kGetView, [&near, &far, in_service](const auto& call) {
    cluster::pb::Layout layout = test::query_view({near.server.url()}, {{0}, {}}).layout();
    *layout.mutable_silent() = test::query_view({far.server.url()}, {}).nodes();
    layout.set_map("00000000000000aa");
    cluster::pb::View view = test::view_of(layout).to_wire(0);
    view.set_servable_snapshot(in_service);
    call.reply(view);
  });
  near.router.handle(kGetRegionGrid, [](const auto& call) {
    pb::GetRegionGridResponse reply;
    reply.set_map(call.request().map());
    reply.set_grid(map::RegionGrid{{{0, 0, 0, 1, 0}, {0, 1, 1, 1, 1}}, {RegionId{0}, RegionId{1}}}.to_bytes());
    call.reply(reply);
  });
  near.server.start(near.router);
}

// The newer side answers none of this client's calls, so only the view tells of its snapshot.
TEST(Client, DegradesAnswersWithNoLeaseThatAreOlderThanTheSnapshotInItsView) {
  for (const SnapshotId in_service : {SnapshotId{0}, kOld - 1, kOld, kNew, kNew + 100}) {
    Side far{kOld, false};
    Side near{kNew, true};
    start_split(near, far, in_service);
    Client client{{.urls = {near.server.url()}, .query_deadline = net::kPatience, .threads = 1}};
    ASSERT_TRUE(client.connect(net::kPatience));
    const v1::Snapshot snapshot = value_or_fail(client.matrix(matrix_at(kLonOfFar))).snapshot();
    EXPECT_EQ(snapshot.id(), kOld);
    EXPECT_EQ(snapshot.degraded(), in_service > kOld) << in_service;
    EXPECT_EQ(client.matrix(matrix_at(kLonOfFar, true)).has_value(), in_service <= kOld) << in_service;
  }
}

TEST(Client, DegradesAnswersOnceItHasHeldANewerSnapshotBack) {
  Side far{kOld, false};
  Side near{kNew, true};
  start_split(near, far, 0);
  Client client{{.urls = {near.server.url()}, .query_deadline = net::kPatience, .threads = 1}};
  ASSERT_TRUE(client.connect(net::kPatience));

  EXPECT_FALSE(value_or_fail(client.matrix(matrix_at(kLonOfFar, true))).snapshot().degraded());
  for (const double lon : {kLonOfBoth, kLonOfFar}) {
    const v1::Snapshot snapshot = value_or_fail(client.matrix(matrix_at(lon))).snapshot();
    EXPECT_EQ(snapshot.id(), kOld);
    EXPECT_TRUE(snapshot.degraded());
    EXPECT_THAT(snapshot.degraded_reason(), HasSubstr("snapshot 6"));
    EXPECT_THAT(client.matrix(matrix_at(lon, true)), FailsWith(Code::kUnavailable, "would be degraded"));
  }

  v1::BatchRequest batch;
  batch.add_calls()->mutable_route();
  for (const bool refuses : {false, true}) *batch.add_calls()->mutable_matrix() = matrix_at(kLonOfBoth, refuses);
  const v1::BatchResponse answers = value_or_fail(client.batch(batch));
  EXPECT_TRUE(detail_of<v1::Snapshot>(error_in(answers.results(0).error())).value_or(v1::Snapshot{}).degraded());
  EXPECT_TRUE(answers.results(1).matrix().snapshot().degraded());
  EXPECT_EQ(answers.results(2).error().code(), "unavailable");

  client.raise_floor(kNew);
  EXPECT_EQ(value_or_fail(client.matrix(matrix_at(kLonOfBoth, true))).snapshot().id(), kNew);
}

}  // namespace
}  // namespace kestrel::client
