// The (min, +) loops, each written once and compiled for every vector width.
//
// Times are at most kNoPath, so the sum of two fits in 32 bits. The loops work in whole vectors: an input may be read
// up to a cache line past its end, and an output in scratch memory is overwritten to the end of its last cache line.
#pragma once

#include <cstdint>

#include "overlay/cell_tree.h"

namespace kestrel::overlay::kernels {

using Costs = Rows<const uint32_t>;
using Scratch = Rows<uint32_t>;

struct Shape {
  uint32_t rows = 0;
  uint32_t columns = 0;
};

// Searching.

// out[j] = min(out[j], times[i] + costs[i][j]) over the rows i with times[i] <= limit.
void relax_rows(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit);

// out[i] = min(out[i], costs[i][j] + times[j]) over all columns j with times[j] <= limit, and maybe others.
// Writes exactly shape.rows words.
void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit);

// The least of a[i] + b[i], or kNoPath.
uint32_t least_sum(const uint32_t* a, const uint32_t* b, uint32_t size);

// The first i with a[i] + b[i] == sum, or `size`.
uint32_t find_sum(const uint32_t* a, const uint32_t* b, uint32_t size, uint32_t sum);

// Customizing.

// out[i][j] = min(out[i][j], a[i][k] + b[k][j]) over k < depth. `a` may be some columns of `out`.
void multiply(Scratch out, Costs a, Costs b, Shape shape, uint32_t depth);

// Floyd-Warshall on a few rows, where row i's vertex is also column `first_pivot + i`.
void close_rows(Scratch rows, Shape shape, uint32_t first_pivot);

// Finds the times from every vertex of a leaf to its exits. `arc_ms` is each arc's turn plus the segment turned onto.
void settle_leaf(Scratch out, const Cell& leaf, const uint32_t* arc_ms);

// Copies a child's entry-to-exit times into its parent's rows and columns, which are the cut and then the boundary.
// `is_cut` has a word for each of the child's exits: 1 if it is in the parent's cut, else 0.
void place_child(Scratch out, const Cell& parent, Side side, Costs child, const uint32_t* is_cut);

// Both write exactly the words of `out` that they should. The shape is that of `out`.
void copy(Scratch out, Costs in, Shape shape);
void copy_transposed(Scratch out, Costs in, Shape shape);

}  // namespace kestrel::overlay::kernels
