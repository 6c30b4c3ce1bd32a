#pragma once

#include <span>

#include "overlay/cell_tree.h"

namespace kestrel::overlay {

// The turns at a leaf's junctions are those of its entries and of its segments that end inside it.
size_t count_arcs(const map::Map& map, IdRange<JunctionId> junctions, std::span<const SegmentId> entries);

// Writes them as arcs. Sweeps carry times backwards along the arcs, so first come the segments that lead away from the
// leaf's middle, outermost first, and then those that lead towards it, innermost first: one sweep then settles every
// path that goes in and out once, and so nearly all paths in a tree of streets.
void write_arcs(const map::Map& map, IdRange<JunctionId> junctions, std::span<const SegmentId> entries, Arc* out);

}  // namespace kestrel::overlay
