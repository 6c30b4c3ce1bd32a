#pragma once

#include "experiments/cch/hierarchy.h"
#include "experiments/kernels.h"

namespace kestrel::experiments::cch {

// Finds the arcs' times bottom-up. Times between the current vertex's ancestors wait in a square matrix by depth, so no
// triangle is ever looked up or stored. Borrows the map and the hierarchy.
class Customizer {
 public:
  Customizer(const map::Map& map, const Hierarchy& hierarchy);

  // Writes a time for each of the hierarchy's arcs.
  void run(Weights weights, std::span<uint32_t> times);

 private:
  uint32_t* row(Depth from) { return &waiting_[from * stride_]; }
  void collect(Rank rank, std::span<uint32_t> times);
  void bypass(Rank rank, std::span<const uint32_t> times);
  void bypass_in_blocks(Rank rank, std::span<const uint32_t> times);

  const map::Map& map_;
  const Hierarchy& hierarchy_;
  size_t stride_;
  // All kNoPath between runs, but for the diagonal of `waiting_`, which is never read.
  HugeVector<uint32_t> waiting_;
  HugeVector<uint32_t> spread_;
  std::vector<uint32_t> starts_;
  std::vector<kernels::RowUpdate> updates_;
};

}  // namespace kestrel::experiments::cch
