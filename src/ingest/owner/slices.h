// Matching cannot be interrupted, so an owner takes its reads in slices that leave time for seals and other regions.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "store/store_client.h"

namespace kestrel::ingest {

size_t fixes_in(const store::RegionRead& read);

// Takes the earliest batches out of a read: at least one, and more while they have no more fixes than `most`. Call it
// only if all earlier reads have been matched, since the slice covers nothing of the logs that it has no batch from.
store::RegionRead take_slice(store::RegionRead& read, size_t most_fixes);

// How many fixes the next slice may have. What they cost is not known before, so slices grow only step by step.
class SliceSize {
 public:
  size_t fixes() const { return static_cast<size_t>(std::max(kLeastFixes, fixes_)); }
  void learn(size_t fixes, Duration took) {
    const auto taken = static_cast<double>(fixes);
    fixes_ = std::max(kGrowth * taken, kKept * fixes_);
    if (took > kWanted) fixes_ = taken * to_seconds(kWanted) / to_seconds(took);
  }

 private:
  static constexpr Duration kWanted = 1s;
  static constexpr double kLeastFixes = 20'000;
  static constexpr double kGrowth = 4;
  static constexpr double kKept = 0.9;

  double fixes_ = 0;
};

}  // namespace kestrel::ingest
