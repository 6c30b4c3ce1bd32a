#pragma once

#include "tools/generate/arterials.h"
#include "tools/generate/courses.h"

namespace kestrel::generate {

// Links between neighbouring metros, enough to join them all, and rings and spokes within the larger ones.
// A motorway is a closed ring, or both its ends are connected corners.
Courses plan_motorways(const Land& land, const Arterials& arterials);

// Two carriageways that fly over arterials and tunnel under downtowns, with ramps to some arterials and to the
// motorways that they cross. Their ids follow all tiles'.
void draw_motorway(const Land& land, const Arterials& arterials, const Courses& motorways, uint32_t which,
                   Sketch& sketch);

}  // namespace kestrel::generate
