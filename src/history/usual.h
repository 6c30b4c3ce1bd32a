// How each of a region's segments is usually driven in a given half hour:
//
//   its mean over all hours, which leans on its flow's  x  how that flow's hour compares with its mean (rhythm.h)
//
// A patch that nobody has driven in is at free flow. All of this uses only the four operations, in a fixed order, so it
// is the same to the bit on any machine and any number of threads.
#pragma once

#include <vector>

#include "history/week.h"

namespace kestrel::history {

// Borrows its arguments. Works in the caller's TBB arena.
class UsualTraffic {
 public:
  UsualTraffic(const map::Map& map, RegionId region, const Week& week);

  // One for each segment.
  std::vector<Going> at(Slot slot) const;

 private:
  static constexpr uint32_t kNoFlow = UINT32_MAX;

  void find_flows();
  void average_flows();

  const map::Map& map_;
  const IdRange<SegmentId> segments_;
  const Week& week_;
  // For each segment.
  std::vector<uint32_t> flows_;
  // For each flow: its pace with the waits, and what to expect of its undriven roads, with the wait for each second.
  std::vector<float> paces_;
  std::vector<Going> priors_;
};

}  // namespace kestrel::history
