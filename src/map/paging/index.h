#pragma once

#include "map/map.h"
#include "map/paging/index.pb.h"

namespace kestrel::map {

// Reads all of the map, on all cores.
//
// A section with a record for each segment, junction or road is shared out among the patches, and so are the turns,
// points, cells and tiles. Any other is common. A mistake here costs time or room, and never changes what is read.
pb::Index index_of(const Map& map);

// With a checksum.
std::string to_bytes(const pb::Index& index);
Result<pb::Index> index_from_bytes(std::string_view bytes, std::string_view map_id);

}  // namespace kestrel::map
