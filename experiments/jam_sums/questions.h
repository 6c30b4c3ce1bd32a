// Chooses the segments that the model is asked about, and what it is told of each. Two of the three rules that stand
// outside the model are here: it takes two different drivers, and a delay is capped by what cars have lost. The third
// is the floor of traffic/estimate/jam_floor.h.
#pragma once

#include "experiments/jam_sums/sums.h"

namespace kestrel::jam_sums {

// The sums are pooled over the segment, the road near and far ahead of it, the same behind it, and the side roads that
// leave that road ahead and behind.
constexpr size_t kWindows = 7;
constexpr size_t kFacts = 12;
constexpr size_t kInputs = kWindows * kSums + kFacts;
// Inputs are whole numbers of such steps, so that a fit sees exactly what the estimator does.
constexpr float kStepsPerUnit = 32;

struct Question {
  uint32_t index = 0;
  // The model gives the delay as a share of this.
  float most_s = 0;
  // That of ordinary traffic.
  float ordinary_s = 0;
  // The newest fix behind it.
  int32_t heard = 0;
  std::array<uint8_t, kInputs> inputs{};
};

// Call it after Sums::take_stock. They are in order, and on the region's own segments.
std::vector<Question> questions_of(const Sums& sums, const map::Map& map, const Corridors& corridors,
                                   const traffic::Estimate& ordinary, int32_t now);

// Beyond free flow, with the wait at the end.
float ordinary_delay_s(const Sums& sums, const Corridors& corridors, const traffic::Estimate& ordinary, uint32_t index);

}  // namespace kestrel::jam_sums
