// Maps of one place at two times.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "import/drawn_osm.h"
#include "map/map.h"
#include "tools/generate/revise.h"

namespace kestrel::test {

// Ways have the ids 1, 2, 3... in the order in which they were drawn.
map::Map map_of(const import::DrawnOsm& osm);
// The letters of all of a segment's nodes, in driving order.
std::string name_of(const map::Map& map, SegmentId id);
SegmentId segment_named(const map::Map& map, std::string_view name);

struct TwoWeeks {
  map::Map before;
  map::Map after;
};

// The two have different regions.
TwoWeeks revised(const std::filesystem::path& extract, const generate::ReviseOptions& options);
// Likewise for a small generated country, with a fifth of its ways edited.
TwoWeeks revised_country(uint64_t seed);

}  // namespace kestrel::test
