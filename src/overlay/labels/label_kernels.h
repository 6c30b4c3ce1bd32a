// The loops over labels, each written once and compiled for every vector width.
//
// As in cells/kernels.h, an input may be read up to a cache line past its end. *Padded* times lie in scratch memory,
// and have kNoPath from their end to the end of their last vector.
#pragma once

#include <algorithm>
#include <optional>

#include "overlay/cells/kernels.h"
#include "overlay/labels/blocks.h"

namespace kestrel::overlay::kernels {

// Columns of labels, end to end.
struct Columns {
  size_t bytes() const { return kLabelBytes * height; }
  const uint8_t* operator[](size_t column) const { return first + column * bytes(); }
  // Starts loading all that the kernels read of some columns, which for a short one is a whole vector.
  void prefetch(size_t column, size_t count = 1) const {
    prefetch_exactly((*this)[column], (count - 1) * bytes() + std::max(bytes() + 3, kCacheLine));
  }

  const uint8_t* first = nullptr;
  uint32_t height = 0;
};

using Hubs = std::span<const uint32_t>;

// Searching.

// Pads some times, and returns the least.
uint32_t pad_times(uint32_t* times, uint32_t size);

// out[k] = the least of times[i] + columns[hubs[k]][i], capped at kFar. `times` are padded.
void join_columns(uint32_t* out, const uint32_t* times, Columns columns, Hubs hubs);

// out[i] = start + the least of row[k] + table[k][i] over k < `count`, each part capped at kFar. If `lowers`, only
// where that is less. Pads `out`, and returns its least.
uint32_t leave_by_table(uint32_t* out, bool lowers, uint32_t start, const uint32_t* row, Columns table, uint32_t count);

// The i with times[i] + column[i] == sum, unless there are several.
std::optional<uint32_t> find_only_sum(const uint32_t* times, const uint8_t* column, uint32_t height, uint32_t sum);

// Both take sums of floors, which are capped at 255. The second writes first + i for each i whose sum is from `low` to
// `high`, and returns the end of what it wrote.
uint32_t least_floor_sum(const uint8_t* a, const uint8_t* b, uint32_t size);
uint32_t* list_floor_sums(uint32_t* out, const uint8_t* a, const uint8_t* b, Run part, uint32_t low, uint32_t high);

// Labelling.

// The labels of one exit or entry while they are being made, hub by hub. Beyond `size` they are all kFar, and those up
// to the end of its last cache line are in memory.
struct LabelRow {
  const uint32_t* times = nullptr;
  uint32_t size = 0;
};

// out[i][j] = the least of costs[k][i] + rows[k][j], capped at kFar. Writes each row in whole cache lines.
void extend_rows(Scratch out, Shape shape, Costs costs, std::span<const LabelRow> rows);

// Turns rows into `hubs` columns. It may overwrite a cache line past their end. `scratch` has kLineWords words for each
// row and for two more.
void store_columns(uint8_t* columns, std::span<const LabelRow> rows, uint32_t hubs, uint32_t* scratch);
// Those columns' floors, into scratch memory.
void store_floors(uint8_t* floors, Quarters* quarters, std::span<const LabelRow> rows, uint32_t hubs);

// Stores each row as one column of `height` labels. It may overwrite a cache line past their end.
void store_table(uint8_t* out, std::span<const LabelRow> rows, uint32_t height);

// Copies whole cache lines past the caches, which spares reading what is overwritten. Other threads may read them once
// finish_streaming() has returned.
void stream(uint8_t* out, const uint8_t* in, size_t bytes);
void finish_streaming();

}  // namespace kestrel::overlay::kernels
