// The loops that make labels, each written once and compiled for every vector width.
#pragma once

#include "overlay/cells/arena.h"
#include "overlay/cells/kernels.h"
#include "overlay/labels/blocks.h"

namespace kestrel::overlay::kernels {

// The labels of one exit or entry while they are being made, column by column. Beyond `size` they are all kFar, and
// those up to the end of its last cache line are in memory.
struct LabelRow {
  const uint32_t* times = nullptr;
  uint32_t size = 0;
};
using LabelRows = std::span<const LabelRow>;

// Which column holds a hub's times, and what is to be added to it. The offset is at most kFar.
struct HubRef {
  uint32_t column = 0;
  uint32_t offset = 0;
};

// Some columns, without those that equal another plus a constant. It misses a few of those.
struct DistinctColumns {
  // Each is less its least time, but kFar stays kFar.
  const uint32_t* const* kept = nullptr;
  uint32_t count = 0;
  uint32_t height = 0;
  // For each of the original columns: which is kept for it, its least time, and the least in each floor_group().
  const uint32_t* kept_as = nullptr;
  const uint32_t* least = nullptr;
  const uint32_t* quarters = nullptr;
};

// out[i][j] = the least of costs[k][i] + rows[k][j], capped at kFar. Writes each row in whole cache lines.
void extend_rows(Scratch out, Shape shape, Costs costs, LabelRows rows);

// Sets `count` rows to kFar, from `first_column` to the end of the cache line that holds the last of `columns`.
void fill_far(Scratch rows, uint32_t count, uint32_t first_column, uint32_t columns);

// The result lies in `arena`.
DistinctColumns find_distinct(LabelRows rows, uint32_t columns, Arena& arena);

// Turns the kept columns back into rows, in whole cache lines.
void store_rows(Scratch out, const DistinctColumns& columns);

// These two may overwrite a cache line past the end of what they store.

void store_columns(uint8_t* out, const DistinctColumns& columns);

struct HubArrays {
  uint8_t* floors = nullptr;
  uint8_t* quarters = nullptr;
  uint8_t* refs = nullptr;
  // From the refs.
  uint32_t bytes_to_columns = 0;
};
void store_hubs(HubArrays out, std::span<const HubRef> hubs, const DistinctColumns& columns);

// Copies whole cache lines past the caches, which spares reading what is overwritten. Other threads may read them once
// finish_streaming() has returned.
void stream(std::byte* out, const uint8_t* in, size_t bytes);
void finish_streaming();

}  // namespace kestrel::overlay::kernels
