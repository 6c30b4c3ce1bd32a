#pragma once

#include <functional>
#include <optional>
#include <string>

#include "net/router.h"
#include "web/atlas.h"
#include "web/live_speeds.h"
#include "web/spare_thread.h"
#include "web/web.pb.h"

namespace kestrel::web {

struct LiveMapOptions {
  // This node, which passes snapshots on to any tool, and how to call it.
  std::string node_url;
  net::Credentials credentials;
  // The demo's simulator. If empty, the node takes no orders and the page offers none.
  std::string simulator_url;
};

// The map that the cluster serves now. Called from any thread.
using ServedMap = std::function<Result<map::Map>()>;

// Serves the page and its tiles. Until a tile is asked for it has no thread and holds nothing.
// Destroy it after the server has stopped.
class LiveMap {
 public:
  LiveMap(ServedMap served_map, net::Router& router, LiveMapOptions options);

 private:
  // Runs `answer` on the spare thread, with the atlas made, or refuses the exchange.
  void when_spare(const net::ExchangePtr& exchange, std::function<void()> answer);
  void follow_served_map(const std::stop_token& stop);
  void serve_tile(const net::ExchangePtr& exchange);
  std::string speed_tile(TileId tile);
  pb::Overview overview() const;

  const ServedMap served_map_;
  const LiveMapOptions options_;
  // Only the spare thread touches these. The last two borrow the first.
  map::Map map_;
  std::optional<Atlas> atlas_;
  std::optional<LiveSpeeds> speeds_;
  SpareThread thread_;
};

}  // namespace kestrel::web
