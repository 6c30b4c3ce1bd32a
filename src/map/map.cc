#include "map/map.h"

#include "map/map_file.h"

namespace kestrel::map {

Map Map::open(const std::filesystem::path& file) {
  MapFile read = read_map_file(file);
  const std::string_view grid_bytes{read.arrays.region_grid.data(), read.arrays.region_grid.size()};
  Map map;
  map.storage_ = std::move(read.storage);
  map.id_ = fmt::format("{:016x}", read.checksum);
  map.arrays_ = read.arrays;
  map.region_grid_ = std::make_shared<RegionGrid>(value_or_fail(RegionGrid::from_bytes(grid_bytes)));
  map.drives_on_left_ = read.drives_on_left;
  return map;
}

}  // namespace kestrel::map
