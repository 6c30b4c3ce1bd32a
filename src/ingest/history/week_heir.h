// The week of a region of the next map, made from those of the map before.
//
// Each table is carried by itself, and then marked as inherited, so that what is learned afterwards goes into others. A
// roll-back therefore takes the region's former week as it was, and carries back only what was learned since.
#pragma once

#include "ingest/history/week_tables.h"
#include "map/library.h"

namespace kestrel::ingest {

// `blobs` must have those of the request's weeks. Fails for one that cannot be read, unless the switch is forced.
Result<WeekTables> inherit_tables(const snapshot::pb::SealRequest& request, const map::Library& maps,
                                  const map::Map& map, RegionId region, const snapshot::BlobSource& blobs);

}  // namespace kestrel::ingest
