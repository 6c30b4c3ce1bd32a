// How releases 0.9.0 and 0.10.0 read their weeks. A segment's time in a given half hour is
//
//   its mean over all hours, which leans on its flow's  x  how that flow's hour compares with its mean (rhythm.h)
//
// A patch or a taxis' lane that nobody has driven in is at free flow. All of this uses only the four operations, in a
// fixed order or on integers, so it is the same to the bit on any machine and any number of threads.
//
// Stored snapshots are explained by these rules, so not one bit of their results may change. Below level 2 the sums are
// rounded otherwise, and an undriven lane leans on its flow.
#pragma once

#include <vector>

#include "history/old/rhythm.h"

namespace kestrel::history::old {

// What holds at every hour. Immutable, and borrows nothing. Works in the caller's TBB arena.
class UsualTraffic : public UsualRoads {
 public:
  // It reads none of the week's hours.
  UsualTraffic(const map::Map& map, RegionId region, const Week& week, FeatureLevel level);

  // One for each flow. It reads none of the week's roads.
  std::vector<Beat> beats(const map::Map& map, const Week& week, const HourIn& hour_in) const {
    return beats_at(map, week, paces_, hour_in, level_);
  }

 private:
  // Returns what to expect of each flow's undriven roads, with the wait for each second.
  template <typename Sums>
  std::vector<Going> find_flows(const map::Map& map, const Week& week);
  void lean_on_flows(const map::Map& map, const Week& week, std::span<const Going> priors);

  IdRange<SegmentId> segments_;
  FeatureLevel level_;
  // For each flow, with the waits.
  std::vector<float> paces_;
};

}  // namespace kestrel::history::old
