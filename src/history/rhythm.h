// How much slower than its mean each flow is in one half hour. Few flows have the probes to say so alone, so a flow
// leans on its patch, and that on the region's roads of its kind. Likewise a half hour leans on those around it, and a
// day on days like it. Holidays are like the weekend.
#pragma once

#include <span>
#include <vector>

#include "base/features.h"
#include "history/week.h"

namespace kestrel::history {

struct Beat {
  float ratio = 1;
  // From 0 to 1: how far anybody in the region was ever heard at that time of day. The rest is taken for free flow.
  float known = 0;
};

// Takes each flow's pace over all hours, and returns a beat for each. Below level 2, borrowed half hours do not count.
std::vector<Beat> beats_at(const map::Map& map, const Week& week, std::span<const float> paces, Slot slot,
                           FeatureLevel level);

}  // namespace kestrel::history
