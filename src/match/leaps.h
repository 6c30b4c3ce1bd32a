// Finds the fixes of a whole trace that only a leap leads to or from. Nothing here knows any road. See
// journal/trips-from-traces.md.
#pragma once

#include "match/tidy.h"

namespace kestrel::match {

// A longer time with no news of a car is a silence.
constexpr int64_t kSilenceMs = 45'000;

// Leaves out short runs of strays, and the repeats of a place that the car had left. The fixes have their own times.
// With `keeps_ends`, only strays between other fixes go.
void drop_leaps(std::vector<TidyFix>& fixes, const StraightRoadTest& is_straight_road, bool keeps_ends = false);

// Whether a place that was long repeated is left faster than a car starts, by a road of that length or straight.
bool leaves_frozen_place(std::span<const Fix> fixes, size_t from, size_t to, double driven_m);

// Whether the car drove unseen on its way to `fixes[at]`, whatever the step's own time: its place
// was frozen, or the clock skipped.
bool ends_hidden_silence(std::span<const Fix> fixes, size_t at);

}  // namespace kestrel::match
