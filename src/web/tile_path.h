#pragma once

#include <string_view>

#include "base/error.h"
#include "web/mercator.h"

namespace kestrel::web {

constexpr std::string_view kTilePath = "/web/tiles/";

struct TileRequest {
  bool speeds = false;
  TileId tile;
};

// `path` starts with kTilePath.
Result<TileRequest> parse_tile_path(std::string_view path);

}  // namespace kestrel::web
