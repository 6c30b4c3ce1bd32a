#pragma once

#include <map>
#include <string>

#include "map/map.h"
#include "simulation/world/world.h"
#include "snapshot/snapshot.h"

namespace kestrel::ingest {

// By the kind of call.
using Citations = std::map<std::string, v1::Snapshot>;

// What a query node's answers say of their age, for each kind of call about one trip. All roads are free.
Citations cite_every_call(simulation::Machine& node, const map::Map& map, snapshot::SnapshotPtr snapshot,
                          Profile profile, Coordinate from, Coordinate to);

}  // namespace kestrel::ingest
