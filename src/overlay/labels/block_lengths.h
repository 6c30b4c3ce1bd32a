// The lengths of the fastest ways within a block, which spare a matching call the unpacking of its paths.
//
// A block's *gates* are its entries, and then its leaves' exits. It has the length from each vertex of a leaf to each
// of that leaf's exits, and from each gate to each of the block's exits. Like times, they run from head to head. They
// depend only on the weights inside the block, so they follow its tables in memory, and snapshots share them.
//
// A length is a label of centimetres. It is kFar if several ways are fastest, or if the way is too long to tell.
#pragma once

#include "overlay/cells/arena.h"
#include "overlay/labels/label_kernels.h"

namespace kestrel::overlay {

// They start with one of these for each of the block's leaves. Its offsets count bytes from there.
struct LeafLengths {
  uint32_t first_gate = 0;
  // A column of lengths for each vertex.
  uint32_t rows = 0;
  // A row of times for each entry, which the costs have only for segments.
  uint32_t entry_times = 0;
  uint16_t segments = 0;
  uint16_t exits = 0;
};

// Where a gate leads.
struct Gate {
  static constexpr uint16_t kNoLeaf = UINT16_MAX;

  // Counted within the block. None if the gate leaves the block, or ends where no segment starts.
  uint16_t leaf = kNoLeaf;
  uint16_t entry = 0;
};

// A view of one block's lengths.
struct BlockLengths {
  const LeafLengths* leaves() const { return reinterpret_cast<const LeafLengths*>(bytes); }
  const Gate* gates() const { return reinterpret_cast<const Gate*>(leaves() + shape.leaves); }
  // To one of the leaf's exits.
  const uint8_t* from_vertex(const LeafLengths& leaf, uint32_t vertex, uint32_t exit = 0) const {
    return bytes + leaf.rows + kLabelBytes * (size_t{vertex} * leaf.exits + exit);
  }
  const uint32_t* times_from_entry(const LeafLengths& leaf, uint32_t entry) const {
    return reinterpret_cast<const uint32_t*>(bytes + leaf.entry_times) + size_t{entry} * leaf.exits;
  }
  // To one of the block's exits.
  const uint8_t* from_gate(uint32_t gate, uint32_t exit) const {
    return bytes + shape.table + kLabelBytes * (size_t{gate} * shape.exits + exit);
  }

  const uint8_t* bytes = nullptr;
  LengthsShape shape;
};

// Nothing if an index would overflow.
std::optional<LengthsShape> shape_of_lengths(const Cell& block);

// Writes the lengths of one of the plan's blocks to `out`, and spills up to a cache line. `inside` is the result of
// make_inside().
void make_lengths(uint8_t* out, const BlockPlan& plan, uint32_t block, const RegionCosts& costs, const uint8_t* inside,
                  Arena& arena);

}  // namespace kestrel::overlay
