// The work on one area of an isochrone, region by region.
#pragma once

#include "isochrone/draw_roads.h"
#include "query/points.h"

namespace kestrel::query {

struct AreaTask {
  Coordinate point;
  overlay::Direction direction = overlay::Direction::kFromSource;
  uint32_t limit_ms = 0;
  const map::SnapRule* rule = &map::kSnapRule;
};

// The point, or the gates that lead to it.
struct AreaEnd {
  Side side;
  // This has the time from each of them to the point.
  std::vector<uint32_t> head_starts_ms;
};

// One region's share of an area.
struct AreaPart {
  isochrone::Raster raster;
  // All that the overlay reaches.
  std::vector<RegionId> regions;
  isochrone::Crossings onward;
};

// The region must be held.
AreaPart draw_area(const overlay::Costs& costs, overlay::Search& search, const AreaTask& task,
                   std::span<const overlay::TimedEnd> ends, const isochrone::Crossings& crossings, RegionId region);

// Is drawn in rounds, until no region is due.
struct Area {
  // A region becomes due when it is first reached, and again when a crossing into it gets sooner.
  void add(const map::Map& map, RegionId region, AreaPart part);

  std::vector<RegionId> due;
  // Ascending: all that it reaches, and the drawing of each.
  std::vector<RegionId> regions = due;
  std::map<RegionId, isochrone::Raster> parts;
  isochrone::Crossings crossings;
};

}  // namespace kestrel::query
