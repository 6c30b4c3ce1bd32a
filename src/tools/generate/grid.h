#pragma once

#include "tools/generate/write_osm.h"

namespace kestrel::generate {

// A square of two-way streets 100 m apart, with no gaps, in which every tenth street is a faster one.
Pieces unbroken_grid(uint64_t segments);

}  // namespace kestrel::generate
