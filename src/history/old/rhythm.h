// How much slower than its mean each flow is in one half hour. Few flows have the probes to say so alone, so a flow
// leans on its patch, and that on the region's roads of its kind. Likewise a half hour leans on those around it, and a
// day on days like it. Holidays are like the weekend.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/features.h"
#include "history/old/week.h"
#include "history/usual.h"

namespace kestrel::history::old {

using HourIn = std::function<Hour(map::LocaleId)>;

// Takes each flow's pace over all hours, and returns a beat for each. Below level 2, borrowed half hours do not count.
std::vector<Beat> beats_at(const map::Map& map, const Week& week, std::span<const float> paces, const HourIn& hour_in,
                           FeatureLevel level);

}  // namespace kestrel::history::old
