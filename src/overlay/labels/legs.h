// The lengths of many fastest ways to blocks' exits.
//
// A leaf's table tells by which of its exits such a way leaves it, and its matrix tells each turn up to there. All
// ways are walked at once, so that their cache misses overlap, and one that comes upon another stops there.
#pragma once

#include <optional>
#include <span>

#include "overlay/cells/arena.h"
#include "overlay/labels/region_labels.h"

namespace kestrel::overlay {

struct Leg {
  // One of the block's segments, or one that enters it.
  SegmentId first;
  // Null for one that enters it.
  const BlockLeaf* leaf = nullptr;
  // A place on the block's boundary.
  uint32_t exit = 0;
  // Of the fastest way within the block, from the first segment's head to the exit's.
  uint32_t time = 0;
  // Likewise from head to head. Nothing if several ways are fastest.
  std::optional<uint64_t> length_cm;
};

// Gives each its length.
void measure_legs(const map::Map& map, const RegionLabels& labels, std::span<Leg> legs, Arena& arena);

}  // namespace kestrel::overlay
