#include "map/map.h"

#include <cstdio>
#include <cstdlib>

#include "map/map_file.h"

namespace kestrel::map {

Map Map::open(const std::filesystem::path& file) {
  MapFile read = read_map_file(file);
  const std::string_view grid_bytes{read.arrays.region_grid.data(), read.arrays.region_grid.size()};
  Map map;
  map.storage_ = std::move(read.storage);
  map.checksum_in_file_ = read.checksum_in_file;
  map.checksum_ = read.checksum;
  map.id_ = fmt::format("{:016x}", read.checksum);
  map.arrays_ = read.arrays;
  map.region_grid_ = std::make_shared<RegionGrid>(value_or_fail(RegionGrid::from_bytes(grid_bytes)));
  map.drives_on_left_ = read.drives_on_left;
  return map;
}

void Map::exit_as_overwritten() const {
  fmt::print(stderr, "kestrel: the file of map {} was overwritten while in use; replace a map with mv, not cp\n", id_);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace kestrel::map
