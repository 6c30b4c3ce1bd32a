#include "query/matrix/drop_off.h"

#include <algorithm>

namespace kestrel::query {

bool DropOff::is_plain(const overlay::Costs& costs) const {
  const auto is_behind_gate = [&](map::Position at) {
    return !costs.barriers.approaches_onto(costs.map(), at.segment).empty();
  };
  return std::ranges::none_of(stops, [&](const Stop& stop) {
    return stop.is_shut_in ||
           (costs.barriers.has_approaches() && std::ranges::any_of(stop.pass->arrivals(), is_behind_gate));
  });
}

bool DropOff::is_held(const overlay::Costs& costs) const {
  const map::Map& map = costs.map();
  const RegionId region = map.region_of(driver.positions().front().segment);
  const IdRange<SegmentId> own = map.region(region).segments;
  if (costs.regions[region] == nullptr || !own.contains(driver.positions().back().segment)) return false;
  return std::ranges::all_of(stops, [&](const Stop& stop) {
    const SegmentId segment = stop.pass->departure.segment;
    return own.contains(segment) || costs.regions[map.region_of(segment)] != nullptr;
  });
}

std::optional<overlay::ChosenStop> DropOff::find_best(const overlay::Costs& costs, overlay::Search& search,
                                                      std::span<const uint32_t> onwards_ms, bool measures,
                                                      std::vector<RegionId>& regions) const {
  const overlay::End source{.positions = driver.positions(), .place = driver.place};
  ShortList<overlay::TimedEnd, 8> ends;
  for (const Stop& stop : stops)
    ends.push_back({{.positions = stop.pass->arrivals(), .place = stop.snap.place}, onwards_ms[ends.size()]});
  return search.best_stop(costs, source, span_of(ends), measures, regions);
}

}  // namespace kestrel::query
