// Which regions get labels, and which get lengths too. See journal/memory-for-labels.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace kestrel::query {

// What one region's labels and lengths would save and take. The times are CPU time for each snapshot.
struct LabelOffer {
  using Seconds = std::chrono::duration<double>;
  struct Part {
    Seconds saved{};
    Seconds work{};
    uint64_t bytes = 0;
    // Whether the region has it now.
    bool is_held = false;
  };

  RegionId region;
  Part labels;
  // They need the labels, and their amounts are on top of those.
  Part lengths;
  // No probes change the region, so the work is done only once.
  bool is_still = false;
};

struct LabelChoice {
  struct Pick {
    RegionId region;
    bool has_lengths = false;
  };

  // The most rewarding first.
  std::vector<Pick> picks;
  // Counts the regions that would repay more than there was memory for.
  size_t without_room = 0;
};

// Picks what repays its work, and what repays a part while the losses stay within `subsidy`. What saves the most for
// each byte goes first, and the picks never take more than `bytes`. What is held is favoured, so little changes hands.
LabelChoice choose_labels(std::span<const LabelOffer> offers, uint64_t bytes, LabelOffer::Seconds subsidy);

}  // namespace kestrel::query
