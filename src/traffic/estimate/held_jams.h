#pragma once

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// Keeps jams from one estimate to the next. A jam keeps its speed through small changes for two minutes, as they
// would only make work for the query nodes. After its drivers have fallen silent, it stands for as long as their place
// is starved and nobody is heard to drive the road. Borrows the map.
class HeldJams {
 public:
  HeldJams(const map::Map& map, RegionId region) : map_(map), segments_(map.region(region).segments) {}

  bool is_starved(const Places& places, uint32_t index) const {
    return places.is_starved(Square::at(map_.junction(map_.segment(segments_[index]).tail)));
  }

  // Puts back the jams of the estimate before, where they should stand.
  void apply(const Places& places, Estimate& estimate) const {
    // A quarter of a passage.
    constexpr uint8_t kDrivenEvidence = 4;
    constexpr double kSlowerRatio = 0.87;
    constexpr double kFasterRatio = 1.35;
    constexpr double kSameRatio = 0.04;
    constexpr float kLongestHeldS = 120;
    for (const Jam& jam : jams_) {
      const bool is_unheard = grace_s_ > 0 || is_starved(places, jam.index);
      if (estimate.evidence[jam.index] == kJamEvidence) {
        const double ratio = estimate.speeds[jam.index].kmh() / jam.speed.kmh();
        const bool is_due = now_s_ - jam.since_s > kLongestHeldS && std::abs(ratio - 1) > kSameRatio;
        if (ratio < kSlowerRatio || ((ratio > kFasterRatio || is_due) && !is_unheard)) continue;
      } else if (estimate.evidence[jam.index] >= kDrivenEvidence || !is_unheard) {
        continue;
      }
      estimate.speeds[jam.index] = jam.speed;
      estimate.waits[jam.index] = jam.wait;
      estimate.evidence[jam.index] = kJamEvidence;
    }
  }

  // A seal of the first format does not say who is in its jams, so they stand until that can be known again.
  void restore(const Estimate& estimate) {
    constexpr float kGraceS = 100;
    remember(estimate);
    grace_s_ = estimate.spells.empty() ? kGraceS : 0;
  }
  void pass_time(float elapsed_s) {
    grace_s_ = std::max(grace_s_ - elapsed_s, 0.F);
    now_s_ += elapsed_s;
  }

  void remember(const Estimate& estimate) {
    const std::vector<Jam> before = std::exchange(jams_, {});
    for (uint32_t index = 0; index < estimate.evidence.size(); ++index) {
      if (estimate.evidence[index] != kJamEvidence || estimate.speeds[index].is_closed()) continue;
      const auto old = std::ranges::lower_bound(before, index, {}, &Jam::index);
      const bool is_same = old != before.end() && old->index == index && old->speed == estimate.speeds[index];
      jams_.push_back({index, estimate.speeds[index], estimate.waits.empty() ? map::Wait{} : estimate.waits[index],
                       is_same ? old->since_s : now_s_});
    }
  }

 private:
  struct Jam {
    uint32_t index = 0;
    map::Speed speed;
    map::Wait wait;
    // When it got that speed.
    double since_s = 0;
  };

  const map::Map& map_;
  IdRange<SegmentId> segments_;
  std::vector<Jam> jams_;
  float grace_s_ = 0;
  double now_s_ = 0;
};

}  // namespace kestrel::traffic
