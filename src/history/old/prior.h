#pragma once

#include "history/old/week.h"
#include "history/table.h"

namespace kestrel::history::old {

// A table from which the fit gives the same usual speeds as that week did, until other sums outweigh it.
// `is_apart` is as in Flow::of, for each segment or for none.
Table prior_of(const map::Map& map, RegionId region, const Week& week, const std::vector<bool>& is_apart);

}  // namespace kestrel::history::old
