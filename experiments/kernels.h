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
