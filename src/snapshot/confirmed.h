// The list of what a cluster confirms to an operator and cannot work out again. A backup, a restore and the rescue
// after a fork each go through this list in a switch, so a new kind does not compile until all three say what becomes
// of it. Batches and members are confirmed too, but lie outside the manifest, and the store itself looks after them.
#pragma once

#include <array>

namespace kestrel::snapshot {

enum class Confirmed {
  // These are all overrides, whether they hold, are yet to start or have lapsed.
  kOverrides,
  // These are the served map and the orders to stage, switch and roll back.
  kMaps,
  // These are the regions' weeks, with all that was imported or learned.
  kWeeks,
  // These are the names of the drained nodes.
  kDrains,
};

// A week belongs to a map, so the maps come before the weeks.
inline constexpr std::array kAllConfirmed{Confirmed::kOverrides, Confirmed::kMaps, Confirmed::kWeeks,
                                          Confirmed::kDrains};

}  // namespace kestrel::snapshot
