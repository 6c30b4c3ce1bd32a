#pragma once

#include <filesystem>
#include <thread>

#include "map/library.h"

namespace kestrel::node {

// Ends the process if a file in `folder` from which the library reads a map has been written to, and the map is no
// longer right. Costs that were computed from it may be wrong too, and the next start mends the file.
//
// It stops when it is destroyed. Borrows the library.
std::jthread watch_maps(const map::Library& maps, std::filesystem::path folder);

}  // namespace kestrel::node
