#pragma once

#include <memory>
#include <span>

#include "overlay/costs.h"

namespace kestrel::overlay {

// Gives border_costs() for one set of a region's speeds after another, to a node that answers no queries. It holds only
// the layout and each unit's entry-to-exit times, and makes a unit's matrices again whenever it needs them. The work
// runs in the caller's TBB arena. Keeps the map open. Use it from one thread at a time.
class BorderKeeper {
 public:
  BorderKeeper(const map::Map& map, RegionId region);
  ~BorderKeeper();

  // The arguments are as for customize() and a RegionLayout.
  BorderCosts update(std::span<const map::Speed> speeds, std::span<const map::Wait> waits,
                     std::shared_ptr<const map::Barriers> barriers);
  size_t bytes() const;

 private:
  class Units;
  std::unique_ptr<Units> units_;
};

}  // namespace kestrel::overlay
