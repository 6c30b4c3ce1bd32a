#include "prepare/build_map.h"

#include <fmt/format.h>
#include <tbb/parallel_invoke.h>

#include "base/error.h"
#include "map/map_file.h"
#include "prepare/build_layouts.h"
#include "prepare/build_region_grid.h"
#include "prepare/build_regions.h"
#include "prepare/build_tiles.h"
#include "prepare/islands.h"
#include "prepare/partition.h"
#include "prepare/renumber.h"

namespace kestrel::prepare {
namespace {

struct PackedNames {
  std::vector<uint32_t> first_byte{0};
  std::string bytes;
};

PackedNames pack(const std::vector<std::string>& names) {
  PackedNames packed;
  for (const std::string& name : names) {
    packed.bytes += name;
    packed.first_byte.push_back(packed.bytes.size());
  }
  return packed;
}

// Each profile's, end to end.
struct SpatialIndex {
  BuiltTiles tiles;
  std::string region_grid;
  std::vector<map::ProfileEnds> ends;
};

template <typename T>
void append(std::vector<T>& all, std::vector<T> more) {
  if (all.empty()) return all.swap(more);
  all.insert(all.end(), more.begin(), more.end());
}

void add_index(const map::RoadNetwork& network, std::span<const map::Region> regions, IdRange<SegmentId> segments,
               SpatialIndex& index) {
  const RoadPieces roads = cut_into_pieces(network, segments);
  BuiltTiles tiles;
  tbb::parallel_invoke([&] { tiles = build_tiles(network, roads); },
                       [&] { index.region_grid += build_region_grid(roads, regions).to_bytes(); });
  append(index.tiles.blocks, std::move(tiles.blocks));
  append(index.tiles.first_piece, std::move(tiles.first_piece));
  append(index.tiles.words, std::move(tiles.words));
}

SpatialIndex index_roads(const map::RoadNetwork& network, std::span<const map::Region> regions) {
  SpatialIndex index;
  uint32_t first = 0;
  for (const Profile profile : kProfiles) {
    const uint32_t end = region_holding(regions, &map::Region::junctions, network.junctions_of(profile).last).value;
    if (end > first)
      add_index(network, regions, {regions[first].segments.first, regions[end - 1].segments.last}, index);
    const auto size = [](const auto& array) { return static_cast<uint32_t>(array.size()); };
    index.ends.push_back({end, size(index.region_grid), size(index.tiles.blocks), size(index.tiles.first_piece),
                          index.tiles.words.size()});
    first = end;
  }
  if (index.ends.front().regions == regions.size()) index.ends.clear();
  return index;
}

}  // namespace

void build_map(map::RoadNetwork network, const BuildOptions& options, const std::filesystem::path& file) {
  if (network.segments.empty()) fail(Code::kInvalidArgument, "there are no roads to build a map from");
  if (network.segments.size() > map::WayWord::kSegmentMask) {
    fail(Code::kOutOfRange, "{} segments exceed the {} that a map can hold; use a smaller extract",
         network.segments.size(), map::WayWord::kSegmentMask);
  }
  const Partition cells = partition(network, options);

  options.progress("numbering", 0);
  const std::vector<SegmentId> first_out = renumber(network, cells.order);
  network.roads.add({.first_point = static_cast<uint32_t>(network.points.size())});
  options.progress("numbering", 0.5);
  mark_islands(network);
  const BuiltRegions regions = build_regions(network, first_out, cells);

  options.progress("indexing", 0);
  const SpatialIndex index = index_roads(network, regions.regions);

  const PackedNames names = pack(network.names);
  std::string schedules;
  for (const std::string& schedule : network.schedules) schedules += schedule + '\0';
  const std::string time_zones = fmt::to_string(fmt::join(network.time_zones, ","));
  map::Map::Arrays arrays{.junctions = {network.junctions},
                          .first_out = first_out,
                          .segments = {network.segments},
                          .first_turn = network.first_turn,
                          .turns = network.turns,
                          .roads = {network.roads},
                          .points = network.points,
                          .point_nodes = network.point_nodes,
                          .first_name_byte = names.first_byte,
                          .name_bytes = names.bytes,
                          .cells = {cells.cells},
                          .regions = {regions.regions},
                          .borders = regions.borders,
                          .region_grid = index.region_grid,
                          .tiles = index.tiles.view(),
                          .timed_rules = network.timed_rules,
                          .schedules = schedules,
                          .clock_changes = network.clock_changes,
                          .time_zones = time_zones,
                          .locales = {network.locales},
                          .junction_locales = network.junction_locales,
                          .holidays = network.holidays,
                          .profiles = index.ends,
                          .booths = network.booths};
  BuiltLayouts layouts;
  if (!options.layouts.empty())
    layouts = build_layouts(map::Map::open(map::MapFile{.arrays = arrays, .version = map::kMapVersion}), options);
  arrays.layouts = layouts.arrays;
  arrays.layout_bytes = layouts.bytes;

  options.progress("writing", 0);
  map::write_map_file(arrays, file, options.check);
  options.progress("writing", 1);
}

}  // namespace kestrel::prepare
