// The lengths of the paths whose times a LabelFan has found.
//
// A path leaves its source's block, hops from block to block on the way to its hub and from it, and enters the target's
// block. The labels tell where, and the blocks' lengths how far it is. A GateSearch within that block measures the
// rest. In a region with no lengths, the parts within blocks are walked.
//
// No rule for ties is needed: a source gets no length unless all its fastest paths are known to have the same.
#pragma once

#include <vector>

#include "overlay/labels/told_lengths.h"
#include "overlay/labels/walked_parts.h"

namespace kestrel::overlay {

// Borrows the fan, and holds scratch space.
class FanLengths {
 public:
  explicit FanLengths(LabelFan& fan) : fan_(fan) {}

  // Runs the fan, once for each block of the target. A length that it cannot tell is PathTree::kUntold.
  void run(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix);

 private:
  LabelFan& fan_;
  WalkedParts walked_{fan_};
  std::vector<map::Position> positions_;
  // These two hold the results for one block of the target.
  std::vector<uint32_t> times_;
  std::vector<uint64_t> lengths_cm_;
};

}  // namespace kestrel::overlay
