// Many sources to many targets. All ends climb together, cell by cell, so that each matrix is loaded once. The pairs in
// a cell then meet on its cut in one (min, +) product.
#pragma once

#include "overlay/search/odometer.h"

namespace kestrel::overlay {

// Fills in the matrix's times, and its lengths if it has room for them. They must start as kNoPath and 0, and its
// regions as those of the ends. Adds the regions that the paths pass through.
void search_table(const Costs& costs, std::span<const End> sources, std::span<const End> targets, Arena& arena,
                  Odometer& odometer, Matrix& matrix);

}  // namespace kestrel::overlay
