#pragma once

#include "experiments/crp/levels.h"
#include "experiments/kernels.h"

namespace kestrel::experiments::crp {

// Finds each cell's entry-to-exit times, level by level: it copies the cell's part of the level below into a small
// graph, and runs Bellman-Ford there from 16 entries at a time. Borrows the levels.
class Customizer {
 public:
  explicit Customizer(const Levels& levels);

  void run(Weights weights, Times& times);

 private:
  static constexpr uint32_t kAbsent = ~0U;

  uint32_t add(Vertex vertex);
  void copy_cell(size_t level, uint32_t cell, const Times& times);
  void cross_cell(const Level& level, uint32_t cell, Times& times);

  const Levels& levels_;
  // The small graph's vertices are the exits, the entries, and then the rest in the order that they are reached.
  std::vector<Vertex> members_;
  HugeVector<uint32_t> places_;
  kernels::SmallGraph graph_;
  std::vector<kernels::Block> labels_;
  std::vector<uint8_t> changed_;
};

}  // namespace kestrel::experiments::crp
