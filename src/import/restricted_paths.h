#pragma once

#include "import/copies.h"
#include "import/restrictions.h"

namespace kestrel::import {

// Adds one copy for each approach of a restriction via ways, and leads cars onto it. Needs a network without copies.
void copy_restricted_paths(map::RoadNetwork& network, const Restrictions& restrictions, Copies& copies);

}  // namespace kestrel::import
