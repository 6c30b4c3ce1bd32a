#pragma once

#include "tools/generate/country.h"

namespace kestrel::generate {

// Fills a tile with local streets in the style of its land use, clear of rivers and motorways.
//
// Streets grow one by one from the arterials and from earlier streets. Only one that ends on another road may be
// one-way, so a car can always get in and out.
void draw_streets(const Country& country, Tile tile, bool with_lanes, Sketch& sketch);

}  // namespace kestrel::generate
