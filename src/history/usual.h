// How each of a region's segments is usually driven in a given half hour:
//
//   its mean over all hours, which leans on its flow's  x  how that flow's hour compares with its mean (rhythm.h)
//
// A patch or a taxis' lane that nobody has driven in is at free flow. All of this uses only the four operations, in a
// fixed order or on integers, so it is the same to the bit on any machine and any number of threads.
//
// Each reader of a snapshot works this out for itself, so a change of even one bit needs a new feature level. Below
// level 2 the sums are rounded otherwise, and an undriven lane leans on its flow.
#pragma once

#include <memory>
#include <vector>

#include "history/rhythm.h"

namespace kestrel::history {

// What holds at every hour. Immutable, and borrows nothing. Works in the caller's TBB arena.
class UsualTraffic {
 public:
  // It reads none of the week's hours.
  UsualTraffic(const map::Map& map, RegionId region, const Week& week, FeatureLevel level = kOwnFeatureLevel);

  // One for each flow. It reads none of the week's roads.
  std::vector<Beat> beats(const map::Map& map, const Week& week, Slot slot) const {
    return beats_at(map, week, paces_, slot, level_);
  }
  // The index counts from the region's first segment.
  Going going(size_t index, float free_flow_s, std::span<const Beat> beats) const {
    if (!roads_ || roads_[index].flow == kNoFlow) return {};
    const Road mean = roads_[index];
    const Beat beat = beats[mean.flow];
    // A wait that is negative only takes back part of a turn's cost, which is the same at any hour.
    const float wait_s = mean.wait_s > 0 ? mean.wait_s * beat.ratio : mean.wait_s;
    const float pace = mean.pace * beat.ratio + (mean.wait_s * beat.ratio - wait_s) / free_flow_s;
    return {1 + beat.known * (std::max(pace, mean.pace * beat.ratio / 2) - 1), beat.known * wait_s};
  }
  // Both, for each segment.
  std::vector<Going> at(const map::Map& map, const Week& week, Slot slot) const;

  size_t bytes() const { return roads_ ? segments_.size() * sizeof(Road) : 0; }

 private:
  static constexpr uint32_t kNoFlow = UINT32_MAX;
  struct Road {
    uint32_t flow;
    float pace;
    float wait_s;
  };

  // Returns what to expect of each flow's undriven roads, with the wait for each second.
  template <typename Sums>
  std::vector<Going> find_flows(const map::Map& map, const Week& week);
  void lean_on_flows(const map::Map& map, const Week& week, std::span<const Going> priors);

  IdRange<SegmentId> segments_;
  FeatureLevel level_;
  // For each segment, unless the week has none.
  std::unique_ptr<Road[]> roads_;
  // For each flow, with the waits.
  std::vector<float> paces_;
};

}  // namespace kestrel::history
