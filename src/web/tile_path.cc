#include "web/tile_path.h"

#include <algorithm>

#include "base/text.h"
#include "net/http.h"

namespace kestrel::web {

Result<TileRequest> parse_tile_path(std::string_view path) {
  const std::vector<std::string_view> parts = split(path.substr(kTilePath.size()), '/');
  if (parts.size() == 4 && (parts[0] == "speeds" || parts[0] == "cells")) {
    const auto number = [&](size_t index) {
      constexpr uint64_t kTooLarge = 1U << TileId::kMaxZoom;
      return static_cast<uint32_t>(std::min(net::parse_unsigned(parts[index]).value_or(kTooLarge), kTooLarge));
    };
    const TileId tile{static_cast<int>(number(1)), number(2), number(3)};
    if (tile.exists()) return TileRequest{parts[0] == "speeds", tile};
  }
  return error(Code::kInvalidArgument, "a tile is {}speeds/Z/X/Y or cells/Z/X/Y, with Z up to {} and X and Y below 2^Z",
               kTilePath, TileId::kMaxZoom);
}

}  // namespace kestrel::web
