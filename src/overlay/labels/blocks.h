// The shape of a region's labels: its blocks, their hubs, and where each snapshot keeps what.
//
// A block's *hubs* are the cut segments of the cells above it, from the root down. Every path between two blocks has a
// highest cell whose cut it crosses, and a first segment by which it does. So its time is the sum of two labels:
//
//   out   from the first block's exits to a hub that leaves its side of a cut, within that side
//   in    from that hub to the second block's entries, within the cell that is cut
//
// The hub leaves the second block's side too, unless the cut parts the two blocks. So a block has out-labels for the
// hubs that *leave* its side, and in-labels for those and then for the hubs that *enter* its side. Hub 0 stands for the
// region's whole border, and the next ones are its exits, or in the in-labels its entries. A hub's times form a
// *column*, with one for each exit or entry, and its *floor* bounds them.
//
// The ways to far hubs soon merge, so most columns equal another plus a constant. A block keeps each column once, less
// its least time, and a hub has a *ref*: where its column is, and that time.
#pragma once

#include <bit>
#include <vector>

#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay {

// A label takes three bytes. This value stands for all longer times, from 4.6 hours on, and for no path.
constexpr uint32_t kFar = (1U << 24) - 1;
constexpr size_t kLabelBytes = 3;
// A floor is a byte that counts 2^kHubFloorShift ms, rounded down and capped.
constexpr int kHubFloorShift = 14;
// A hub's *quarters* are four more floors, each for one floor_group() of its column, as the bytes of a word.
// They serve calls between nearby points, and so are finer and capped sooner.
using Quarters = uint32_t;
constexpr int kQuarterShift = 13;
static_assert(sizeof(Quarters) == kFloorGroups);
// A ref is two labels: the column's distance in bytes from the first ref, and its offset.
constexpr size_t kRefBytes = 2 * kLabelBytes;
constexpr uint32_t kBorderHub = 0;
constexpr uint32_t kFirstBorderHub = 1;

struct alignas(kCacheLine) Block {
  static constexpr int kMostDepth = 22;

  // Both members are counts of hubs.
  struct Hubs {
    uint16_t leaving = 0;
    uint16_t entering = 0;
  };

  // Counts the hubs of the out-labels for kExits, and those of the in-labels for kEntries.
  uint32_t hub_count(Boundary by) const { return hubs.leaving + (by == kExits ? 0 : hubs.entering); }
  size_t column_bytes(Boundary by) const { return kLabelBytes * boundary[by]; }
  uint32_t first_cut_hub() const { return above[0].leaving; }
  size_t crossings() const { return size_t{boundary[kEntries]} * boundary[kExits]; }

  // Offsets into the labels' heap. Each part starts on a cache line. These parts are one snapshot's own.
  size_t floors(Boundary by) const { return first_line * kCacheLine + (by == kExits ? 0 : lines(hub_count(kExits))); }
  size_t quarters(Boundary by) const {
    return floors(kEntries) + lines(hub_count(kEntries)) +
           (by == kExits ? 0 : lines(hub_count(kExits) * sizeof(Quarters)));
  }
  size_t refs(Boundary by) const {
    const size_t out = quarters(kEntries) + lines(hub_count(kEntries) * sizeof(Quarters));
    return out + (by == kExits ? 0 : lines(hub_count(kExits) * kRefBytes));
  }
  // A word for each crossing, which leads to its line.
  size_t slots() const { return refs(kEntries) + lines(hub_count(kEntries) * kRefBytes); }
  size_t columns() const { return slots() + lines(crossings() * sizeof(uint32_t)); }
  // These depend only on the weights *inside* the block, so snapshots share them. First come the times through it as
  // words, with a row for each exit.
  size_t through() const { return inside_line * kCacheLine; }
  size_t tables() const { return through() + lines(crossings() * sizeof(uint32_t)); }

  static constexpr size_t lines(size_t bytes) { return (bytes + kCacheLine - 1) & ~(kCacheLine - 1); }

  const Cell* cell = nullptr;
  // The sides taken from the root, from the highest bit down.
  uint32_t path = 0;
  uint32_t first_line = 0;
  uint32_t inside_line = 0;
  // From the words of the costs to the times through it, with a row for each entry.
  int32_t through_word = 0;
  uint32_t first_link = 0;
  std::array<uint16_t, 2> boundary{};
  Hubs hubs;
  // How many hubs the cells above each depth have.
  std::array<Hubs, kMostDepth + 1> above{};
};
static_assert(sizeof(Block) == 2 * kCacheLine);

// The hubs by which a path from one block to another may go, numbered as in the first one's out-labels.
struct SharedHubs {
  SharedHubs(const Block& from, const Block& to) : common(from.hubs.leaving) {
    if (&from == &to) return;
    const int depth = std::countl_zero(from.path ^ to.path);
    common = from.above[depth].leaving;
    parting = from.above[depth + 1].leaving - common;
    first_parting_in = to.hubs.leaving + to.above[depth].entering;
  }
  // Returns the hub's number in the second block's in-labels.
  uint32_t in_label(uint32_t hub) const { return hub < common ? hub : hub - common + first_parting_in; }

  // First come those of cells that hold both blocks on one side, and then those of the cut that parts them.
  uint32_t common = 0;
  uint32_t parting = 0;
  uint32_t first_parting_in = 0;
};

// One side of a segment between two blocks.
struct BlockLink {
  uint32_t block = SegmentId::kNone;
  uint16_t place = 0;
  // This is the segment's index among the exits of its own leaf.
  uint16_t leaf_exit = 0;
  SegmentId segment;
};

struct alignas(32) BlockLeaf {
  SegmentId first_segment;
  // This is where the leaf's matrix starts in the region's costs.
  int32_t first_word = 0;
  // Its *table*, in words from the start of the labels' heap: for each of its exits, a column of times to its block's.
  uint32_t table = 0;
  uint32_t block = 0;
  // Where in the tree its block is.
  uint32_t block_cell = 0;
  uint16_t exits = 0;
  uint16_t block_exits = 0;
  // From the block's cell down, the steps from one cell to the next, as far as they fit. Only for prefetching.
  std::array<uint8_t, 8> steps{};
};

// Where a leaf's lengths are. See block_lengths.h.
struct LeafPart {
  // This counts words from the start of the labels' heap.
  uint32_t first_word = 0;
  // Where in the tree the leaf is.
  uint32_t cell = 0;
  // This is the gate of the leaf's first exit.
  uint32_t first_gate = 0;
  uint16_t entries = 0;
  uint16_t exits = 0;
};

// Gives a number to each exit of each leaf of a region.
struct LeafExits {
  uint32_t number_of(uint32_t leaf, uint32_t exit) const { return leaf << exit_bits | exit; }
  uint32_t leaf_of(uint32_t number) const { return number >> exit_bits; }
  uint32_t exit_of(uint32_t number) const { return number & ((1U << exit_bits) - 1); }

  // This one follows the last leaf, and stands for all other regions.
  uint32_t outside = 0;
  uint32_t exit_bits = 0;
};

// One snapshot's copy of the plan below, with the places of its own cells and labels.
struct Blocks {
  uint32_t leaf_number(SegmentId id) const {
    const uint32_t index = segments.index_of(id);
    return leaf_starts[index / 32].leaf_at(index);
  }
  const BlockLeaf& leaf_of(SegmentId id) const { return leaves[leaf_number(id)]; }
  void prefetch_leaf_of(SegmentId id) const { prefetch(&leaf_starts[segments.index_of(id) / 32]); }
  // For each of a block's exits or entries, the block on its other side. None at the region's border.
  const BlockLink* links_of(const Block& block, Boundary by) const {
    return &links[block.first_link + (by == kExits ? 0 : block.boundary[kExits])];
  }

  // For 32 segments: the first one's leaf, and a bit for each further one that starts a leaf.
  struct LeafStarts {
    uint32_t leaf_at(uint32_t index) const { return first_leaf + std::popcount(starts & (~0U >> (31 - index % 32))); }

    uint32_t first_leaf = 0;
    uint32_t starts = 0;
  };

  const Cell* cells = nullptr;
  IdRange<SegmentId> segments;
  const Block* blocks = nullptr;
  // Without those that have no segments.
  const BlockLeaf* leaves = nullptr;
  const LeafStarts* leaf_starts = nullptr;
  const BlockLink* links = nullptr;
  // This has a link for each of the region's exits.
  std::vector<BlockLink> exits;
  // For each leaf, if there are lengths.
  const LeafPart* leaf_parts = nullptr;
  LeafExits leaf_exits;
};

// This says where a gate leads.
struct Gate {
  static constexpr uint16_t kNoLeaf = UINT16_MAX;

  // Counted within the block. None if the gate leaves the block, or ends where no segment starts.
  uint16_t leaf = kNoLeaf;
  uint16_t entry = 0;
};

// This gives the shape of one block's lengths, which block_lengths.h describes.
struct LengthsShape {
  size_t bytes() const { return table + kLabelBytes * gates * exits; }

  uint32_t gates = 0;
  // Where the lengths from the gates start.
  uint32_t table = 0;
  uint16_t exits = 0;
};

// What all snapshots' labels have in common. Its offsets are as if each block were alone in the heap.
struct BlockPlan {
  BlockPlan(const CellTree& tree, uint32_t block_segments, bool with_lengths);

  struct Inside {
    // Returns where the lengths begin, counted from the start of the block's inside.
    size_t first_length() const { return Block::lines(bytes); }
    size_t bytes_with_lengths() const { return first_length() + lengths.bytes(); }

    // The block's own unit comes first.
    Run units;
    Run leaves;
    uint32_t bytes = 0;
    // Empty unless it has lengths.
    LengthsShape lengths;
    uint32_t first_gate = 0;
  };

  uint32_t block_segments;
  bool with_lengths;
  std::vector<Block> blocks;
  // This has one entry for each block.
  std::vector<Inside> insides;
  std::vector<BlockLeaf> leaves;
  std::vector<Blocks::LeafStarts> leaf_starts;
  std::vector<BlockLink> links;
  std::vector<BlockLink> exits;
  // These two are empty unless it has lengths. Snapshots keep no copy of the gates.
  std::vector<LeafPart> leaf_parts;
  std::vector<Gate> gates;
  LeafExits leaf_exits;
  // False if an index has overflowed.
  bool fits = true;
  // This is the size of the arrays above, except for the gates, and the leaves' parts, which count as lengths.
  size_t bytes = 0;
  // The kept lines take so many bytes.
  size_t line_bytes = 0;
  // All blocks' labels would take so many bytes if no two hubs shared a column.
  size_t most_label_bytes = 0;
  // Whether it has them or not.
  size_t length_bytes = 0;
  std::unique_ptr<HeapSource> heaps;
};

}  // namespace kestrel::overlay
