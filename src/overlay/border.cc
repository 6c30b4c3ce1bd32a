#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for.h>

#include "overlay/search/odometer.h"

namespace kestrel::overlay {

BorderCosts border_costs(const RegionCosts& costs) {
  const CellCosts root = root_of(costs);
  const uint32_t entries = root->boundary[kEntries], exits = root->boundary[kExits];
  const std::span<const uint32_t> times = costs.times_through();
  BorderCosts border{{times.begin(), times.end()}, std::vector<uint64_t>(times.size())};

  tbb::enumerable_thread_specific<Odometer> odometers{[&] {
    Odometer odometer;
    odometer.reset(costs.layout().map(), nullptr, true);
    return odometer;
  }};
  tbb::parallel_for(0U, entries, [&](uint32_t entry) {
    Odometer& odometer = odometers.local();
    for (uint32_t exit = 0; exit < exits; ++exit) {
      const size_t pair = size_t{entry} * exits + exit;
      if (times[pair] == kNoPath) continue;
      border.lengths_cm[pair] = odometer.length_of(Crossing::through(root, entry, exit, times[pair]));
    }
  });
  return border;
}

}  // namespace kestrel::overlay
