// The shape of the overlay: which rows and columns each cell's matrices have, and where they lie.
//
// A vertex is the head end of a segment. A cell's *exits* are its segments that end outside it, in id order. Its
// *entries* are other cells' segments that end inside it, ordered by head and then id. So either *boundary* of an inner
// cell is what its left child *passes* up, followed by what its right child does. The rest of the children's
// boundaries is the cell's *cut*: first the segments from left to right, then those from right to left.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "map/layouts.h"
#include "overlay/cells/heap.h"
#include "overlay/cells/pages.h"
#include "overlay/costs.h"

namespace kestrel::overlay {

// A search from a source climbs by exits, and one from a target by entries.
enum Boundary : uint8_t { kExits, kEntries };
enum Side : uint8_t { kLeft, kRight };

inline constexpr std::array<Side, 2> kSides{kLeft, kRight};
constexpr Boundary opposite(Boundary boundary) { return boundary == kExits ? kEntries : kExits; }
constexpr Side opposite(Side side) { return side == kLeft ? kRight : kLeft; }

// std::min returns a reference, which g++ turns into branches that no predictor can guess.
constexpr uint32_t sooner(uint32_t a, uint32_t b) { return a < b ? a : b; }

// A weight's time, or more than kNoPath if it is closed.
constexpr uint32_t time_to_enter(map::Weight weight) { return weight.ms() | (weight.bits & map::Weight::kClosedBit); }

// Some consecutive rows or columns.
struct Run {
  uint32_t end() const { return first + size; }

  uint32_t first = 0;
  uint32_t size = 0;
};

// Up to four turns from one vertex of a leaf onto consecutive segments. Most vertices need just one fork, and its fixed
// size spares the sweeps over a leaf a mispredicted branch at every vertex.
struct Fork {
  static constexpr uint32_t kWays = 4;
  static constexpr uint16_t kBanned = 0xffff;
  static constexpr uint32_t kBaseMs = 512;

  // The time of a turn and of `onto_ms` more, or kNoPath.
  uint32_t time_of(uint32_t way, uint32_t onto_ms) const {
    const uint32_t if_banned = extra_ms[way] == kBanned ? kNoPath : 0;
    return sooner((base * kBaseMs + extra_ms[way] + onto_ms) | if_banned, kNoPath);
  }

  std::array<uint16_t, kWays> extra_ms{kBanned, kBanned, kBanned, kBanned};
  uint16_t base : 15 = 0;
  // Whether way 0 comes after the others in the map, and so loses a tie with them.
  uint16_t has_late_way : 1 = 0;
  uint16_t from = 0;
  uint16_t first_to = 0;
  // The vertex's next fork, or 0.
  uint16_t more = 0;
};

struct alignas(kCacheLine) Cell {
  // The top overlay's tree ends in regions, and a region's in leaves.
  enum Kind : uint8_t { kInner, kLeaf, kRegion };

  // Only an inner cell has children. Cells lie in preorder, so the left child is the next cell.
  const Cell& child(Side side) const { return this[side == kLeft ? 1 : right_child]; }
  Side side_of(SegmentId id) const { return id < child_split ? kLeft : kRight; }
  uint32_t cut_size() const { return leaving[kLeft] + leaving[kRight]; }
  // The part of the cut that is on one child's boundary.
  Run cut(Boundary by, Side side) const {
    return (by == kExits) == (side == kLeft) ? Run{0, leaving[kLeft]} : Run{leaving[kLeft], leaving[kRight]};
  }
  // The part of this cell's boundary that is on one child's.
  Run passed(Boundary by, Side side) const {
    const uint32_t left = passed_by_left[by];
    return side == kLeft ? Run{0, left} : Run{left, boundary[by] - left};
  }
  // Where in the child's boundary each element of cut(by, side), and then of passed(by, side), is.
  const uint16_t* child_places(Boundary by, Side side) const {
    return places + (by == kExits ? 0 : cut_size() + boundary[kExits]) +
           (side == kLeft ? 0 : cut(by, kLeft).size + passed_by_left[by]);
  }

  // This is only for a leaf, whose vertices are its segments and then its entries. Each vertex's first fork has its
  // number.
  uint32_t vertices() const { return segments.size() + boundary[kEntries]; }
  std::span<const uint16_t> exit_vertices() const { return {places, boundary[kExits]}; }
  // The segments' forks, in an order that settles in few sweeps.
  std::span<const uint16_t> sweep_order() const { return {places + boundary[kExits], swept_forks}; }

  const uint16_t* places = nullptr;
  const Fork* forks = nullptr;
  // From a snapshot's words to the matrices, in that snapshot's copy of the cell. In the tree, from its unit's start.
  int32_t first_word = 0;
  uint32_t right_child = 0;
  SegmentId child_split;
  IdRange<SegmentId> segments;
  // For a leaf, this is where its weights start in a snapshot's words.
  uint32_t first_weight = 0;
  // None for a cell above the regions.
  RegionId region;
  std::array<uint16_t, 2> boundary{};
  std::array<uint16_t, 2> passed_by_left{};
  std::array<uint16_t, 2> leaving{};
  uint16_t fork_count = 0;
  uint16_t swept_forks = 0;
  Kind kind = kInner;
  // Whether the matrices are large enough to be worth reading only in part. Such a cell has margins.
  bool is_large = false;
  // Whether they are so large that a climb should first see which rows it needs. Such a cell is large too.
  bool has_floors = false;
  uint8_t spare = 0;
};
static_assert(sizeof(Cell) == kCacheLine);

constexpr size_t kLineWords = kCacheLine / sizeof(uint32_t);
constexpr size_t whole_lines(size_t words) { return (words + kLineWords - 1) / kLineWords * kLineWords; }

// A time in units of 2^kMarginShift ms, rounded up.
using Margin = uint8_t;
constexpr int kMarginShift = 12;
constexpr Margin kNoMargin = 255;

// A time in units of 2^kFloorShift ms, rounded down and capped.
using Floor = uint8_t;
constexpr int kFloorShift = 13;
constexpr uint32_t kFloorGroups = 4;

// One of the groups that a row of so many columns is split into.
constexpr Run floor_group(uint32_t columns, uint32_t group) {
  const uint32_t first = columns * group / kFloorGroups;
  return {first, columns * (group + 1) / kFloorGroups - first};
}

// This is a matrix of costs, stored row by row.
template <typename Word>
struct Rows {
  Word* operator[](size_t row) const { return first + row * stride; }
  Rows from(size_t row, size_t column = 0) const { return {(*this)[row] + column, stride}; }
  operator Rows<const Word>() const { return {first, stride}; }

  Word* first = nullptr;
  size_t stride = 0;
};

// A cell with its matrices in one snapshot. Each holds the fastest times within the cell.
template <typename Word>
struct BasicCellCosts {
  const Cell* operator->() const { return cell; }
  Word* matrices() const { return words + cell->first_word; }

  // This is only for an inner cell. It has a row for each exit or entry, with the times from or to the part cut(by,
  // side) of the cut.
  Rows<Word> with_boundary(Boundary by, Side side) const {
    const Run cut = cell->cut(by, side);
    const size_t before = by == kExits ? 0 : size_t{cell->cut_size()} * cell->boundary[kExits];
    return {matrices() + before + size_t{cut.first} * cell->boundary[by], cut.size};
  }
  Rows<Word> cut_to_cut() const {
    return {matrices() + size_t{cell->cut_size()} * (cell->boundary[kExits] + cell->boundary[kEntries]),
            cell->cut_size()};
  }
  // If the cell has them: a row and a column for each exit. From anywhere on the cut, exit i takes at most
  // margins[i][j] longer to reach than exit j. So j is of no use if the rest of the way from it is that much longer.
  auto margins() const {
    using Byte = std::conditional_t<std::is_const_v<Word>, const Margin, Margin>;
    return Rows<Byte>{reinterpret_cast<Byte*>(cut_to_cut()[cell->cut_size()]), cell->boundary[kExits]};
  }
  // If the cell has them: for each group of the columns of with_boundary(by, side), each row's least time in it.
  auto floors(Boundary by, Side side) const {
    const size_t before = (by == kExits ? 0 : 2 * cell->boundary[kExits]) + side * cell->boundary[by];
    return decltype(margins()){margins()[cell->boundary[kExits]] + before * kFloorGroups, cell->boundary[by]};
  }

  // The next three are only for a leaf, which has a row and a weight for each segment.
  Rows<Word> to_exits() const { return {matrices(), cell->boundary[kExits]}; }
  map::Weight weight(uint32_t vertex) const { return {weights()[vertex]}; }
  Word* weights() const { return words + cell->first_weight; }

  const Cell* cell = nullptr;
  // A region's weights, or the top overlay's cells.
  Word* words = nullptr;
};
using CellCosts = BasicCellCosts<const uint32_t>;

// The number of words in a cell's matrices.
inline size_t matrix_words(const Cell& cell) {
  if (cell.kind == Cell::kLeaf) return size_t{cell.segments.size()} * cell.boundary[kExits];
  const size_t exits = cell.boundary[kExits];
  const size_t boundaries = exits + cell.boundary[kEntries];
  const size_t bytes = (cell.is_large ? exits * exits : 0) + (cell.has_floors ? 2 * kFloorGroups * boundaries : 0);
  return cell.cut_size() * (cell.cut_size() + boundaries) + (bytes + sizeof(uint32_t) - 1) / sizeof(uint32_t);
}

// A cell whose entry-to-exit times a snapshot keeps, so that its parent can be customized without it. The units of a
// region are its root and the children of every cell that is larger than kMostLeaves full leaves. A unit with no units
// below it owns all the cells below it, and any other only its own. A unit is customized as a whole, or shared with an
// earlier snapshot. In the top overlay every cell is one.
struct Unit {
  static constexpr uint32_t kMostLeaves = 16;

  bool has_units() const { return right_child != 0; }
  // Units lie in preorder.
  const Unit& child(Side side) const { return this[side == kLeft ? 1 : right_child]; }

  Run cells;
  uint32_t right_child = 0;
  // Its cells' matrices come first, and then the entry-to-exit times.
  uint32_t first_through = 0;
  uint32_t words = 0;
  uint32_t spare = 0;
  // If the unit has no units below it, this is a hash of what barriers do to it.
  uint64_t barriers = 0;
};

struct UnitCosts {
  uint32_t* words() const { return reinterpret_cast<uint32_t*>(memory.get()); }
  uint32_t* times_through() const { return words() + first_through; }

  Heap::Piece memory;
  // This is a copy of Unit::first_through.
  uint32_t first_through = 0;
  // Hashes of what it was made from, and of its entry-to-exit times.
  uint64_t source = 0;
  uint64_t through = 0;
  // This is a copy of Unit::barriers.
  uint64_t barriers = 0;
};

struct RegionCosts::Parts {
  std::shared_ptr<Heap> heap;
  // The weights, and then the cells.
  Heap::Piece own;
  std::vector<std::shared_ptr<const UnitCosts>> units;
};

struct CellTree {
  struct Leaf {
    uint32_t cell = 0;
    IdRange<JunctionId> junctions;
    // This is an index into `leaf_entries`.
    uint32_t first_entry = 0;
  };

  // All throw a Failure if a cell has more than 65,535 rows or columns.
  static std::shared_ptr<const CellTree> of_region(const map::Map& map, RegionId region,
                                                   std::shared_ptr<const map::Barriers> barriers,
                                                   uint32_t leaf_segments);
  static std::shared_ptr<const CellTree> above_regions(const map::Map& map);
  // Makes a tree of the same region as `earlier`, with other barriers. The two share their heaps, and so their
  // snapshots can share units.
  static std::shared_ptr<const CellTree> with_barriers(const map::Map& map,
                                                       const std::shared_ptr<const CellTree>& earlier,
                                                       std::shared_ptr<const map::Barriers> barriers);

  void hash_barriers();
  const Cell& root() const { return cells[0]; }
  bool is_top() const { return !root().region.valid() || root().kind == Cell::kRegion; }
  // These two give the size of the weights in RegionCosts::Parts::own, and that of the whole piece.
  size_t weight_words() const { return is_top() ? 0 : whole_lines(root().segments.size()); }
  size_t own_bytes() const { return weight_words() * sizeof(uint32_t) + cell_count * sizeof(Cell); }

  Pages<Cell> cells;
  size_t cell_count = 0;
  map::SharedArray<uint16_t> places;
  map::SharedArray<Fork> forks;
  size_t bytes = 0;
  std::vector<Unit> units;
  // A snapshot takes so many bytes if it shares nothing with another.
  size_t snapshot_bytes = 0;
  std::shared_ptr<HeapSource> heaps;
  std::shared_ptr<const map::Barriers> barriers;
  // The tree with no barriers, which holds the places and forks that are as they were. Null if it is this one.
  std::shared_ptr<const CellTree> base;
  // Only a tree with no barriers has these two.
  map::SharedArray<Leaf> leaves;
  map::SharedArray<SegmentId> leaf_entries;
};

// A unit's entry-to-exit times, with a row for each entry.
inline const uint32_t* times_through(const RegionCosts& costs, uint32_t unit) {
  return costs.parts().units[unit]->times_through();
}

// A region's entries in the overlay's order.
std::vector<SegmentId> ordered_entries(const map::Map& map, RegionId region);

}  // namespace kestrel::overlay
