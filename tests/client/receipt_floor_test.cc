#include "client/client.h"
#include "client/error_details.h"
#include "client/methods.h"
#include "net/echo_server.h"

namespace kestrel::client {
namespace {

TEST(Client, TakesOnlyAReceiptsSnapshotInServiceAsItsFloor) {
  net::Router router;
  router.handle(kCheckReceipt, [](const auto& call) {
    v1::CheckReceiptResponse response;
    response.set_snapshot_id(std::stoull(call.request().receipt()));
    response.set_not_in_service(call.request().receipt().ends_with("waits"));
    call.reply(response);
  });
  net::Server server{{}};
  server.start(router);
  Client client{{.urls = {server.url()}, .push_deadline = net::kPatience}};
  const auto floor_after = [&](const std::string& receipt) {
    v1::CheckReceiptRequest request;
    request.set_receipt(receipt);
    value_or_fail(client.check_receipt(request));
    return client.floor();
  };
  EXPECT_EQ(floor_after("7"), 7);
  EXPECT_EQ(floor_after("9 waits"), 7);
  EXPECT_EQ(floor_after("5"), 7);
}

TEST(Client, TakesTheSnapshotOfNoRouteAsItsFloor) {
  net::Router router;
  router.handle(kRoute, [](const auto& call) {
    v1::Snapshot snapshot;
    snapshot.set_id(call.request().points_size());
    Error no_route{Code::kNotFound, "no route"};
    set_detail(no_route, snapshot);
    call.reply(tl::unexpected{no_route});
  });
  net::Server server{{}};
  server.start(router);
  Client client{{.urls = {server.url()}, .query_deadline = net::kPatience}};
  const auto error_under = [&](int snapshot) {
    v1::RouteRequest request;
    while (request.points_size() < snapshot) request.add_points();
    return client.route(request).error().code;
  };
  EXPECT_EQ(error_under(3), Code::kNotFound);
  EXPECT_EQ(client.floor(), 3);
  EXPECT_EQ(error_under(2), Code::kInternal);
}

}  // namespace
}  // namespace kestrel::client
