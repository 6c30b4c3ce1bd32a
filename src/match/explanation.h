// Decides which fixes of a trace are true, together with the roads between them. See journal/explaining-traces.md.
//
// An explanation is a chain of true fixes. Each fix that it passes over is a stray, a frozen repeat or the scatter of a
// car that stands, and each of those has a cost, as the drive between two true fixes has. The cheapest chain wins.
#pragma once

#include <span>
#include <vector>

#include "match/tracer.h"

namespace kestrel::match {

// A way round that adds more than this to a jump was probably not driven.
constexpr float kLikelyDetourM = 300;

// Another explanation, which lost narrowly. It takes other fixes for true, or else other roads between the same.
struct Rival {
  // The two differ on which of the fixes between these are true. There are none if only the roads differ.
  uint32_t from_fix = 0;
  uint32_t to_fix = 0;
  // That it is right, and not the winner. At most a half.
  float chance = 0;
  // By how much it would change the length, either way.
  float change_m = 0;
};

struct Explanation {
  // It has no lengths yet, and marks only true fixes. Its only gaps are jumps, and steps in which the clock skipped.
  Trip trip;
  std::vector<Rival> rivals;
};

// Takes some of the trace's telling readings.
Explanation explain(Tracer& tracer, const Readings& trace, std::span<const Reading> readings);

}  // namespace kestrel::match
