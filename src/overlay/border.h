#pragma once

#include <cstdint>
#include <vector>

#include "overlay/costs.h"

namespace kestrel::overlay {

// As customize(), for costs that serve only to measure the border. They lack the matrices of the smallest cells, and so
// take under half the memory. `previous` must be such costs too.
std::shared_ptr<const RegionCosts> customize_for_border(std::shared_ptr<const RegionLayout> layout,
                                                        std::span<const map::Speed> speeds,
                                                        std::span<const map::Wait> waits,
                                                        std::shared_ptr<const RegionCosts> previous);

// Gives border_costs() for one snapshot of a region after another. It remembers the lengths of the ways through each
// cell, and unpacks only those that are new or lie in a cell that has changed. Use it from one thread at a time.
class BorderMeter {
 public:
  // The fastest path from an entry of a cell to an exit.
  struct Way {
    uint16_t entry = 0;
    uint16_t exit = 0;
    uint32_t time_ms = 0;
    uint64_t length_cm = 0;
  };
  struct Memory {
    // A hash of all the weights and turns in the cell.
    uint64_t contents = 0;
    std::vector<Way> ways;
  };

  BorderCosts measure(const RegionCosts& costs);

 private:
  void forget_changed(const RegionCosts& costs);

  // One for each unit of the region's tree.
  std::vector<Memory> memories_;
};

}  // namespace kestrel::overlay
