// The rivals' vector loops, compiled for every vector width. Times are at most kNoPath, so two add up in 32 bits.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace kestrel::experiments::kernels {

constexpr uint32_t kLanes = 16;

struct alignas(kLanes * sizeof(uint32_t)) Block {
  std::array<uint32_t, kLanes> times;
};

// A row of a matrix, and a time to add to what goes into it.
struct RowUpdate {
  uint32_t* row = nullptr;
  uint32_t time_ms = 0;
};

// row[j] = min(row[j], time + times[j]) for each update, and each j in the aligned blocks that start at `starts`.
void relax_blocks(std::span<const RowUpdate> updates, const uint32_t* times, std::span<const uint32_t> starts);

// Some arcs, each with the index of a label. The indexes ascend.
struct SparseRow {
  const uint16_t* indexes = nullptr;
  const uint32_t* times = nullptr;
  uint32_t size = 0;
};

// labels[index] = min(labels[index], time_ms + time) for each arc.
void relax_row(SparseRow row, uint32_t time_ms, uint32_t* labels);

// The least of time + labels[index], or kNoPath. It may leave out labels above the limit.
uint32_t least_in_row(SparseRow row, const uint32_t* labels, uint32_t limit_ms);

struct SmallGraph {
  struct Arc {
    uint32_t to = 0;
    uint32_t time_ms = 0;
  };

  std::vector<uint32_t> first_arc;
  std::vector<Arc> arcs;
};

// Bellman-Ford from kLanes sources at once: sweeps the changed vertices in order until there are none.
void settle(const SmallGraph& graph, std::span<Block> labels, std::span<uint8_t> changed);

}  // namespace kestrel::experiments::kernels
