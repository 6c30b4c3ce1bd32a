// Strays are hardest to tell at a trace's ends, where no later fix contradicts them. See
// journal/bugs/strays-at-ends-leave-sure-fare.md.
#pragma once

#include "match/readings.h"
#include "match/trip.h"

namespace kestrel::match {

// The share of its confidence that a trip keeps, given how it starts and ends. It must have marks. Its length counts as
// right within `fair_m`.
float trust_in_ends(const Readings& trace, const Trip& trip, double fair_m);

}  // namespace kestrel::match
