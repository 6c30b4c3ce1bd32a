// A flow's hours are read as multiples of its roads' mean pace. Which of those roads were driven must not change them.
#pragma once

#include "history/week.h"

namespace kestrel::history {

// Before that driving is added: scales the hours of each flow whose mean will move towards its slower or faster roads.
// Returns, for each flow, what turns the pace of the driven roads into that of all.
std::vector<float> rescale_for(const map::Map& map, RegionId region, std::span<const Lesson::Road> driven, Week& week);

}  // namespace kestrel::history
