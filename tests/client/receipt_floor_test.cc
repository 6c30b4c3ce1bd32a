#include "client/client.h"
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

}  // namespace
}  // namespace kestrel::client
