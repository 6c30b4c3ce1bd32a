#include "api/connect_api.h"

#include "api/floor.h"
#include "client/batches.h"
#include "client/error_details.h"
#include "client/methods.h"
#include "snapshot/archive/backup.h"
#include "snapshot/methods.h"
#include "snapshot/week/week_methods.h"

namespace kestrel::api {
namespace {

constexpr std::pair<std::string_view, net::Access> kIngestNodeMethods[] = {
    {snapshot::kTakeBackup.path, snapshot::kTakeBackup.access},
    {snapshot::kPutWeekBlob.path, snapshot::kPutWeekBlob.access},
    {snapshot::kOfferWeek.path, snapshot::kOfferWeek.access},
    {client::kPushProbes.path, client::kPushProbes.access},
    {client::kCheckReceipt.path, client::kCheckReceipt.access},
    {client::kDrawVersion.path, client::kDrawVersion.access},
    {client::kListOverrides.path, client::kListOverrides.access},
};

net::Headers headers_of(const v1::Snapshot& snapshot, net::Headers others = {}) {
  add_snapshot_headers(others, snapshot);
  return others;
}

// What all of its results' snapshots have in common.
v1::Snapshot snapshot_of(const v1::BatchResponse& batch) {
  const auto lacks_lease = [](const v1::BatchResult& result) {
    if (result.has_navigate()) return result.navigate().snapshot().no_lease();
    if (!result.has_error()) return result.matrix().snapshot().no_lease() || result.route().snapshot().no_lease();
    return client::detail_of<v1::Snapshot>(client::error_in(result.error())).value_or(v1::Snapshot{}).no_lease();
  };
  v1::Snapshot snapshot;
  snapshot.set_id(batch.snapshot_id());
  snapshot.set_no_lease(std::any_of(batch.results().begin(), batch.results().end(), lacks_lease));
  return snapshot;
}

template <typename In, typename Out>
void reply_to(const net::Call<In, Out>& call, const Result<Out>& answer, Front& /*front*/) {
  if (answer) return call.reply(*answer, headers_of(answer->snapshot()));
  net::Response response = net::error_response(answer.error());
  if (const std::optional<v1::Snapshot> snapshot = client::detail_of<v1::Snapshot>(answer.error()))
    response.headers = headers_of(*snapshot, std::move(response.headers));
  call.exchange().respond(std::move(response));
}

void reply_to(const net::Call<v1::BatchRequest, v1::BatchResponse>& call, const Result<v1::BatchResponse>& answer,
              Front& front) {
  front.count(call.exchange(), call.request(), answer);
  answer ? call.reply(*answer, headers_of(snapshot_of(*answer))) : call.reply(error_of(answer));
}

template <typename In, typename Out>
void serve_query(net::Router& router, const net::Method<In, Out>& method, Front& front) {
  router.handle_call(method.path, method.access, [&front, &method](const net::ExchangePtr& exchange) {
    front.admit(exchange, [&front, &method, exchange](query::Context admitted) {
      const net::Call<In, Out> call{exchange};
      front.decode(exchange, call.request(), std::move(admitted), [&front, &method, call](query::Context context) {
        front.answer(method, call.exchange(), call.request(), std::move(context),
                     [&front, call](const Result<Out>& answer) { reply_to(call, answer, front); });
      });
    });
  });
}

client::pb::GetRegionGridResponse grid_of(const map::Map& map) {
  client::pb::GetRegionGridResponse grid;
  grid.set_map(map.id());
  grid.set_grid(map.region_grids().front().to_bytes());
  for (const map::RegionGrid& other : std::span{map.region_grids()}.subspan(1)) grid.add_other_grids(other.to_bytes());
  return grid;
}

}  // namespace

void serve_connect_api(net::Router& router, Front& front, const std::function<bool()>& is_unfit) {
#define KESTREL_SERVE(Name) serve_query(router, client::k##Name, front);
  KESTREL_FOR_EACH_QUERY(KESTREL_SERVE)
  KESTREL_SERVE(Batch)
  const auto forward = [&front](const net::ExchangePtr& exchange) { front.forward_to_ingest(exchange); };
  // A node or the client library tries the others itself, so no call goes round in a circle.
  const auto needs_help = [is_unfit](const net::Exchange& exchange) {
    return (!exchange.session().multiplexed || exchange.request().headers.find(client::kPassOnHeader)) && is_unfit();
  };
  const auto pass_on = [&](std::string_view path, net::Access access, const net::Router::Handler& handler) {
    router.handles("POST", path) ? router.divert(path, needs_help, handler) : router.handle_call(path, access, handler);
  };
  const auto pass_on_change = [&](const auto& method) {
    pass_on(method.path, method.access,
            [&front, &method](const net::ExchangePtr& exchange) { front.forward_change(method, exchange); });
  };
  for (const auto& [path, access] : kIngestNodeMethods) pass_on(path, access, forward);
  pass_on_change(client::kSetOverride);
  pass_on_change(client::kRemoveOverride);
  pass_on_change(snapshot::kOrderMap);
  for (const std::string_view path : query::kPiecePaths) {
    if (router.handles("POST", path)) continue;
    router.handle_call(path, net::Access::kNode, [&front](const auto& exchange) { front.forward_piece(exchange); });
  }
  router.handle(client::kGetRegionGrid, [&front](const auto& call) {
    const std::string& id = call.request().map();
    call.reply((id.empty() ? front.served_map() : front.maps().find(id)).map(grid_of));
  });
}

}  // namespace kestrel::api
