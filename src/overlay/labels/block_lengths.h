// The lengths of the fastest ways within a block, which spare a matching call the unpacking of its paths, and the times
// across its leaves, by which a GateSearch goes.
//
// A block's *gates* are its entries, and then its leaves' exits. It has the length from each vertex of a leaf to each
// of that leaf's exits, and from each gate to each of the block's exits. Like times, they run from head to head. They
// depend only on the weights inside the block, so they follow its tables in memory, and snapshots share them. First
// comes a Gate for each of its entries, then a part for each leaf, and last the lengths from the gates.
//
// A length is a label of centimetres. It is kFar if several ways are fastest, or if the way is too long to tell.
#pragma once

#include "overlay/cells/arena.h"
#include "overlay/labels/label_kernels.h"

namespace kestrel::overlay {

// A view of one leaf's part. It starts with a word for each entry, which is that segment as a LeafExits number.
template <typename Word>
struct BasicLeafLengths {
  // A row for each exit, with the times to it from the entries.
  Rows<Word> times() const { return {links + entries, entries}; }
  // A column for each entry and then for each segment, with the lengths to the exits.
  auto* lengths() const {
    return reinterpret_cast<std::conditional_t<std::is_const_v<Word>, const uint8_t, uint8_t>*>(times()[exits]);
  }
  auto* from_entry(uint32_t entry, uint32_t exit = 0) const {
    return lengths() + kLabelBytes * (size_t{entry} * exits + exit);
  }
  auto* from_segment(uint32_t vertex, uint32_t exit = 0) const { return from_entry(entries + vertex, exit); }

  Word* links = nullptr;
  uint16_t entries = 0;
  uint16_t exits = 0;
};
using LeafLengths = BasicLeafLengths<const uint32_t>;

// A view of the rest of one block's lengths.
struct BlockLengths {
  Gate behind_entry(uint32_t place) const { return reinterpret_cast<const Gate*>(bytes)[place]; }
  // Points to the length from a gate to one of the block's exits.
  const uint8_t* from_gate(uint32_t gate, uint32_t exit) const {
    return bytes + shape.table + kLabelBytes * (size_t{gate} * shape.exits + exit);
  }

  const uint8_t* bytes = nullptr;
  LengthsShape shape;
};

// Nothing if an index would overflow. It appends the places of the leaves' parts, for lengths that start so many bytes
// into the block's inside.
std::optional<LengthsShape> shape_of_lengths(const Cell& root, const Cell& block, size_t first_length,
                                             std::vector<LeafPart>& parts);

// Returns BlockPlan::gates, for a plan that has all the rest.
std::vector<Gate> join_gates(const BlockPlan& plan);

// A block's inside in earlier labels of the same plan, and the words of their costs. Both are null if there are none.
struct EarlierInside {
  const uint8_t* inside = nullptr;
  const uint32_t* words = nullptr;
};

// Writes the lengths of one of the plan's blocks into the rest of its `inside`, and spills up to a cache line. The
// parts of leaves whose weights have not changed are copied.
void make_lengths(uint8_t* inside, const BlockPlan& plan, uint32_t block, const RegionCosts& costs,
                  EarlierInside earlier, Arena& arena);

}  // namespace kestrel::overlay
