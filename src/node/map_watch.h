#pragma once

#include <filesystem>
#include <thread>

#include "map/library.h"
#include "node/map_chunks.h"

namespace kestrel::node {

// Ends the process if a file in `folder` from which the library reads a map has been written to, and the map is no
// longer right. Costs that were computed from it may be wrong too, and the next start mends the file. `borrowed` is
// the file of the initial map if the folder has no copy of that, and else null.
//
// It stops when it is destroyed. Borrows the library.
std::jthread watch_maps(const map::Library& maps, std::filesystem::path folder,
                        std::shared_ptr<const ChunkReader> borrowed);

}  // namespace kestrel::node
