// Steps of many climbs in one cell, taken as one (min, +) product. That does about three times the sums a cycle,
// because each vector of costs is loaded once for several climbs.
#pragma once

#include "overlay/cells/kernels.h"
#include "overlay/search/climb.h"

namespace kestrel::overlay {

// One end's step in one cell.
struct Member {
  Step* step = nullptr;
  // The end's row or column in a table.
  uint32_t line = 0;
};
// All in one cell and of one direction. They are fastest in cell order.
using Members = std::span<const Member>;

// The rows of so many members stay in the cache between a product and its use.
constexpr size_t kBatchMembers = 64;

inline Members batch_from(Members all, size_t first) {
  return all.subspan(first, std::min(kBatchMembers, all.size() - first));
}

// Step::gather() and Step::extend() for each.
void take_steps(Members members, Arena& arena);

// close_cut() for each of a batch of sources, into one row each.
void close_cuts(kernels::Scratch out, Members sources, Run part, Arena& arena);

}  // namespace kestrel::overlay
