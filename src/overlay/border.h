#pragma once

#include <cstdint>
#include <vector>

#include "overlay/cells/arena.h"
#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay {

// One snapshot of a region, as far as its border needs it.
class CustomizedUnits {
 public:
  virtual ~CustomizedUnits() = default;

  virtual const map::Map& map() const = 0;
  virtual std::span<const Unit> units() const = 0;
  virtual const Cell& root() const = 0;
  // As in BorderCosts.
  virtual std::span<const uint32_t> times_through() const = 0;
  // A hash of the weights and turns in a unit that has none below it.
  virtual uint64_t contents_of(const Unit& unit) const = 0;
  // Its top cell. The matrices of the cells that it owns may lie in the arena. Any thread may call it.
  virtual CellCosts costs_of(const Unit& unit, Arena& arena) const = 0;
};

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

  BorderCosts measure(const CustomizedUnits& costs);
  BorderCosts measure(const RegionCosts& costs);

 private:
  void forget_changed(const CustomizedUnits& costs);

  // One for each unit of the region's tree.
  std::vector<Memory> memories_;
};

}  // namespace kestrel::overlay
