#include "identity/extracts.h"

#include <algorithm>

#include "support/maps.h"
#include "support/temp_dir.h"
#include "tools/generate/generate.h"

namespace kestrel::test {

map::Map map_of(const import::DrawnOsm& osm) { return make_map(osm.import().network); }

std::string name_of(const map::Map& map, SegmentId id) {
  const std::span<const int64_t> nodes = map.point_nodes(map.segment(id).road);
  std::string name{nodes.begin(), nodes.end()};
  if (map.segment(id).has(map::Segment::kReversed)) std::ranges::reverse(name);
  return name;
}

SegmentId segment_named(const map::Map& map, std::string_view name) {
  for (const SegmentId id : map.segments()) {
    if (name_of(map, id) == name) return id;
  }
  fail(Code::kNotFound, "the map has no segment {}", name);
}

TwoWeeks revised(const std::filesystem::path& extract, const generate::ReviseOptions& options) {
  const auto build = [](const std::filesystem::path& file, uint32_t parts) {
    map::RoadNetwork network = import::read_osm(file).network;
    const prepare::BuildOptions build{.region_segments = static_cast<uint32_t>(network.segments.size() / parts)};
    return make_map(std::move(network), build);
  };
  const TempDir folder;
  generate::revise_map(extract, options, folder / "next.osm.pbf");
  return {build(extract, 3), build(folder / "next.osm.pbf", 7)};
}

TwoWeeks revised_country(uint64_t seed) {
  const TempDir folder;
  generate::generate_map({.segments = 20'000, .metros = 2, .seed = seed}, folder / "country.osm.pbf");
  return revised(folder / "country.osm.pbf", {.share = 0.2, .seed = seed});
}

}  // namespace kestrel::test
