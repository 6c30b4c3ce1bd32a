// Copies of segments remember how a car came, where its choices depend on that. See map::Segment.
#pragma once

#include "import/restrictions.h"
#include "map/road_network.h"

namespace kestrel::import {

// Adds a copy with the given turns after all other segments.
void add_copy(map::RoadNetwork& network, SegmentId of, std::span<const map::Turn> turns);

// Adds one copy for each approach of a restriction via ways, and leads cars onto it. Needs a network without copies.
void copy_restricted_paths(map::RoadNetwork& network, const Restrictions& restrictions);

// Renumbers the segments so that each original is followed directly by its copies.
void move_copies_to_originals(map::RoadNetwork& network);

}  // namespace kestrel::import
