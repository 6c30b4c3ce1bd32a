#include "query/isochrone/area.h"

#include "closures/open_places.h"
#include "overlay/search/region_set.h"

namespace kestrel::query {

AreaPart draw_area(const overlay::Costs& costs, overlay::Search& search, const AreaTask& task,
                   std::span<const overlay::TimedEnd> ends, const isochrone::Crossings& crossings, RegionId region) {
  overlay::Spread spread{region, task.direction, task.limit_ms};
  search.spread(costs, ends, spread);
  std::vector<map::Position> starts;
  for (const auto& [end, head_start_ms] : ends) {
    for (const map::Position at : end.positions) {
      if (head_start_ms == 0 && costs.map().region(region).segments.contains(at.segment)) starts.push_back(at);
    }
  }
  isochrone::ClearBarriers clear;
  // Nodes of 0.10.0 draw without it, and all must agree under one snapshot.
  if (task.rule->version >= 6) {
    const bool is_inbound = task.direction == overlay::Direction::kToTarget;
    clear = [&, move = is_inbound ? closures::start_clear_of : closures::end_clear_of](map::Snap& snap) {
      move(costs.map().of(region), costs.barriers, {.place = snap.place, .rule = task.rule}, snap);
    };
  }
  AreaPart part{.regions = spread.regions};
  part.raster = isochrone::draw_roads(costs, spread, task.point, starts, clear, crossings, part.onward);
  return part;
}

void Area::add(const map::Map& map, RegionId region, AreaPart part) {
  parts[region] = std::move(part.raster);
  for (const RegionId reached : part.regions) {
    if (!std::ranges::binary_search(regions, reached)) overlay::add_region(due, reached);
  }
  for (const auto& [id, time_ms] : part.onward) {
    if (crossings.contains(id) && crossings[id] <= time_ms) continue;
    crossings[id] = time_ms;
    overlay::add_region(due, map.region_of(id));
  }
  overlay::add_regions(regions, due);
}

}  // namespace kestrel::query
