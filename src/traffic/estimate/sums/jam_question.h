// What the model of young jams is asked. journal/jam-sums.md has the design and its scores.
#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"

namespace kestrel::traffic {

// One segment on which cars are held up. Any change to its inputs calls for bench/jam_sums.
struct JamQuestion {
  // The sums are pooled over the segment, the road near and far ahead of it, the side roads ahead, and the same behind.
  static constexpr size_t kWindows = 7;
  static constexpr size_t kSums = 40;
  static constexpr size_t kFacts = 16;
  static constexpr size_t kInputs = kWindows * kSums + kFacts;
  // Inputs are whole numbers of such steps, so that a fit sees exactly what a node does.
  static constexpr float kStepsPerUnit = 32;

  SegmentId segment;
  // The model gives the delay as a share of this.
  float most_s = 0;
  // The delay that the segment has so far, and its time in free flow.
  float known_s = 0;
  float free_s = 0;
  // The answer, which counts beyond free flow too.
  float delay_s = 0;
  std::array<uint8_t, kInputs> inputs{};
};

}  // namespace kestrel::traffic
