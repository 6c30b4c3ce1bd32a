// The line of a route across regions. Each stretch is drawn where it is unpacked, so no node reads far roads for it.
#pragma once

#include "overlay/search.h"
#include "query/region_work.pb.h"

namespace kestrel::query {

// Draws what lies before each of the route's gaps, and after the last.
void draw_between_gaps(const map::Map& map, const overlay::Route& route, pb::LegResponse& leg);
void draw_gap(const map::Map& map, const overlay::Gap& gap, const overlay::Stretch& stretch, pb::FillResponse& fill);

// Takes one fill for each gap.
overlay::RouteLine join_lines(const pb::LegResponse& leg, std::span<const pb::FillResponse> fills);

}  // namespace kestrel::query
