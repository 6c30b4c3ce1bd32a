// The work on one area of an isochrone in one region.
#pragma once

#include "isochrone/draw_roads.h"
#include "query/points.h"

namespace kestrel::query {

struct AreaTask {
  Coordinate point;
  overlay::Direction direction = overlay::Direction::kFromSource;
  uint32_t limit_ms = 0;
};

// The point, or a gate with the time from there to the point.
struct AreaEnd {
  Side side;
  uint32_t head_start_ms = 0;
};
// One part of that.
struct TimedEnd {
  overlay::End end;
  uint32_t head_start_ms = 0;
};

struct Area {
  // One for each region that has been drawn.
  std::vector<isochrone::Raster> parts;
  // Ascending: all that it reaches.
  std::vector<RegionId> regions;
};

// Draws one region, which must be held.
inline Area draw_area(const overlay::Costs& costs, overlay::Search& search, const AreaTask& task,
                      std::span<const TimedEnd> ends, RegionId region) {
  overlay::Spread spread{region, task.direction, task.limit_ms};
  std::vector<map::Position> starts;
  for (const auto& [end, head_start_ms] : ends) {
    search.spread(costs, end, head_start_ms, spread);
    for (const map::Position at : end.positions) {
      if (head_start_ms == 0 && costs.map().region(region).segments.contains(at.segment)) starts.push_back(at);
    }
  }
  Area area{.regions = spread.regions};
  area.parts.push_back(isochrone::draw_roads(costs, spread, task.point, starts));
  return area;
}

}  // namespace kestrel::query
