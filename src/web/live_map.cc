#include "web/live_map.h"

#include <zlib.h>

#include "map/paging/paged_file.h"
#include "web/methods.h"
#include "web/page.h"
#include "web/road_tile.h"
#include "web/tile_path.h"

namespace kestrel::web {
namespace {

// A browser has six requests open at a time.
constexpr size_t kMostWaiting = 64;
// After so long with no viewer, the node stops following speeds for the page.
constexpr Duration kRestAfter = 60s;
constexpr Duration kOrderPatience = 20s;

net::Response tile_response(const std::string& tile) {
  uLongf size = compressBound(tile.size());
  std::string packed(size, '\0');
  KESTREL_CHECK(compress2(reinterpret_cast<Bytef*>(packed.data()), &size, reinterpret_cast<const Bytef*>(tile.data()),
                          tile.size(), Z_BEST_SPEED) == Z_OK);
  packed.resize(size);
  net::Response response = net::make_response(200, "application/vnd.mapbox-vector-tile", std::move(packed));
  response.headers.add("Content-Encoding", "deflate");
  response.headers.add("Cache-Control", "no-store");
  return response;
}

void pass_orders_on(net::Router& router, const std::string& simulator_url) {
  const auto pass_on = [simulator_url](const auto& call, const pb::OrderRequest& order) {
    net::Request request = net::encode_request(kOrder.path, order);
    request.anonymous = true;  // The simulator is no node, and has no right to the secret.
    call.loop().send(simulator_url, std::move(request), kOrderPatience, kOrder.lane,
                     [call](const Result<net::Response>& response) {
                       call.reply(net::decode_response<pb::OrderResponse>(response));
                     });
  };
  router.handle(kOrder, [pass_on](const auto& call) { pass_on(call, call.request()); });
  router.handle(kJams, [pass_on](const auto& call) {
    pb::OrderRequest order;
    order.set_line("jams");
    pass_on(call, order);
  });
}

}  // namespace

LiveMap::LiveMap(ServedMap served_map, net::Router& router, LiveMapOptions options)
    : served_map_(std::move(served_map)),
      options_(std::move(options)),
      thread_(kMostWaiting, kRestAfter, [this] { speeds_.reset(); }) {
  serve_page(router);
  router.handle("GET", fmt::format("{}*", kTilePath), net::Access::kQuery, std::bind_front(&LiveMap::serve_tile, this));
  router.handle_call(kOverview.path, kOverview.access, [this](const net::ExchangePtr& exchange) {
    pb::OverviewRequest request;
    value_or_fail(exchange->decode(request));
    when_spare(exchange, [this, exchange] { exchange->respond(overview(), {}); });
  });
  if (!options_.simulator_url.empty()) pass_orders_on(router, options_.simulator_url);
}

void LiveMap::when_spare(const net::ExchangePtr& exchange, std::function<void()> answer) {
  const bool added = thread_.try_add([this, exchange, answer = std::move(answer)](const std::stop_token& stop) {
    if (BootClock::now() > exchange->deadline()) {
      return exchange->fail({Code::kDeadlineExceeded, "this node had no time to spare for drawing"});
    }
    map::PagedFile::let_this_thread_wait_again();
    try {
      follow_served_map(stop);
      if (!stop.stop_requested()) answer();
    } catch (const Failure& failure) {
      exchange->fail({failure.code(), failure.what()});
    } catch (const std::exception& problem) {
      exchange->fail({Code::kInternal, problem.what()});
    }
  });
  if (!added) exchange->fail({Code::kResourceExhausted, "too many tiles are waiting to be drawn", 1s});
}

void LiveMap::follow_served_map(const std::stop_token& stop) {
  map::Map served = value_or_fail(served_map_());
  if (atlas_ && served.id() == map_.id()) return;
  speeds_.reset();
  atlas_.reset();
  map_ = std::move(served);
  atlas_.emplace(map_, stop);
}

void LiveMap::serve_tile(const net::ExchangePtr& exchange) {
  const TileRequest request = value_or_fail(parse_tile_path(exchange->request().path()));
  when_spare(exchange, [this, exchange, request] {
    exchange->respond(
        tile_response(request.speeds ? speed_tile(request.tile) : draw_cells(map_, *atlas_, request.tile)));
  });
}

std::string LiveMap::speed_tile(TileId tile) {
  if (!speeds_) speeds_.emplace(map_, options_.node_url, options_.credentials);
  speeds_->advance();
  return draw_speeds(map_, *atlas_, tile, [this](SegmentId id) { return speeds_->of(id); });
}

pb::Overview LiveMap::overview() const {
  pb::Overview overview;
  *overview.mutable_south_west() = to_place(atlas_->bounds().south_west);
  *overview.mutable_north_east() = to_place(atlas_->bounds().north_east);
  *overview.mutable_downtown() = to_place(atlas_->downtown());
  for (const RegionId region : atlas_->regions()) *overview.add_regions() = to_place(atlas_->downtown(region));
  overview.set_map(map_.id());
  overview.set_profile(std::string{name_of(map_.profiles().front())});
  overview.set_node_url(options_.node_url);
  overview.set_demo(!options_.simulator_url.empty());
  return overview;
}

}  // namespace kestrel::web
