// The (min, +) loops, each written once and compiled for every vector width.
//
// Times are at most kNoPath, so the sum of two fits in 32 bits. The loops work in whole vectors: an input may be read
// up to a cache line past its end, and an output in scratch memory is overwritten to the end of its last cache line.
#pragma once

#include <cstdint>

#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay::kernels {

using Costs = Rows<const uint32_t>;
using Scratch = Rows<uint32_t>;

struct Shape {
  uint32_t rows = 0;
  uint32_t columns = 0;
};

// Each way's turn plus the whole segment that it leads onto.
using ForkTimes = std::array<uint32_t, Fork::kWays>;

// Does Fork::time_of() for all of a leaf's forks. Reads up to Fork::kWays weights past the leaf's.
void time_forks(ForkTimes* out, const Cell& leaf, const uint32_t* weights);

// Searching.

// Lists the i with times[i] <= limit. Given the margins of a row whose time is `best`, it leaves out those that this
// row beats, and so that row too. `out` needs a spare cache line.
std::span<const uint32_t> pick_rows(uint32_t* out, std::span<const uint32_t> times, uint32_t limit);
std::span<const uint32_t> pick_rows(uint32_t* out, std::span<const uint32_t> times, uint32_t limit,
                                    const Margin* margins, uint32_t best);

// out[j] = min(out[j], times[i] + costs[i][j]) over all rows i, or over those picked.
void relax_rows(uint32_t* out, const uint32_t* times, Costs costs, Shape shape);
void relax_rows(uint32_t* out, const uint32_t* times, Costs costs, std::span<const uint32_t> picked, uint32_t columns);

// out[i] = min(out[i], costs[i][j] + times[j]) over all columns j with times[j] <= limit, and maybe others.
void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit);
// The same, but it leaves out the rows whose floors show that out[i] would not change, or would still exceed the limit.
void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit,
                   Rows<const Floor> floors);

// best[i] = min(best[i], times[i]). Returns whether any of `times` is now the best and is a path. Touches exactly
// `size` words of each.
bool lower(uint32_t* best, const uint32_t* times, uint32_t size);

// out[i] = in[places[i]], and returns the least. Writes exactly `size` words.
uint32_t gather(uint32_t* out, const uint32_t* in, const uint16_t* places, uint32_t size);

void fill_no_path(uint32_t* out, uint32_t size);

// The least of some times, or kNoPath.
uint32_t least(const uint32_t* times, uint32_t size);

// Where the least of one or more times is.
uint32_t find_least(const uint32_t* times, uint32_t size);

// The least of a[i] + b[i], or kNoPath.
uint32_t least_sum(const uint32_t* a, const uint32_t* b, uint32_t size);

// The first i with a[i] + b[i] == sum, or `size`.
uint32_t find_sum(const uint32_t* a, const uint32_t* b, uint32_t size, uint32_t sum);

// The ways of a fork that start a path of exactly `time`, given the times from the leaf's exits on. Bit `way` is set
// for each, and bit Fork::kWays + `way` too if its segment is itself an exit.
uint32_t find_ways(CellCosts leaf, const Fork& fork, const uint32_t* times, uint32_t time);

// out[k][j] = rows[j][k] for k < `size`.
void transpose(Scratch out, std::span<const uint32_t* const> rows, uint32_t size);

// Where a place is in a list that holds it.
uint32_t find_place(const uint16_t* places, uint32_t place);

// Customizing.

// out[i][j] = min(out[i][j], a[i][k] + b[k][j]) over k < depth. `a` may be some columns of `out`.
void multiply(Scratch out, Costs a, Costs b, Shape shape, uint32_t depth);

// Writes some rows of a cell's margins, given its cut-to-exit times. `scratch` is as large as the margins.
void find_margins(Rows<Margin> out, Scratch scratch, Costs to_exits, Shape shape, Run rows);

// Floyd-Warshall on a few rows, where row i's vertex is also column `first_pivot + i`.
void close_rows(Scratch rows, Shape shape, uint32_t first_pivot);

// Finds the times from every vertex of a leaf to its exits. `out` needs Fork::kWays spare rows.
void settle_leaf(Scratch out, const Cell& leaf, const ForkTimes* fork_ms);
// The same, given the segments' times.
void finish_leaf(Scratch out, const Cell& leaf, const ForkTimes* fork_ms, Costs to_exits);

// Copies a child's entry-to-exit times into its parent's rows and columns, which are the cut and then the boundary.
// `is_passed` has a word for each of the child's exits, and is 0 only for those in the parent's cut.
void place_child(Scratch out, const Cell& parent, Side side, Costs child, const uint32_t* is_passed);

// Both write exactly the words of `out` that they should. The shape is that of `out`.
void copy(Scratch out, Costs in, Shape shape);
void copy_transposed(Scratch out, Costs in, Shape shape);

}  // namespace kestrel::overlay::kernels
