#include "query/matrix/drop_off.h"

#include <algorithm>

#include "overlay/search/region_set.h"

namespace kestrel::query {
namespace {

// A length costs several times as much as a time, so it times all the stops and measures only the best.
std::optional<overlay::ChosenStop> find_far_best(const overlay::Costs& costs, overlay::Search& search,
                                                 const overlay::End& source, std::span<const overlay::TimedEnd> stops,
                                                 bool measures, std::vector<RegionId>& regions) {
  ShortList<overlay::End, 8> ends;
  for (const overlay::TimedEnd& stop : stops) ends.push_back(stop.end);
  overlay::Matrix leg = search.matrix(costs, {&source, 1}, span_of(ends), measures && stops.size() == 1);
  const auto rank = [&](uint32_t stop) {
    return std::pair{uint64_t{leg.times_ms[stop]} + stops[stop].head_start_ms, leg.times_ms[stop]};
  };
  std::optional<overlay::ChosenStop> best;
  for (uint32_t stop = 0; stop < stops.size(); ++stop) {
    if (std::max(leg.times_ms[stop], stops[stop].head_start_ms) == overlay::kNoPath) continue;
    if (!best || rank(stop) < rank(best->index)) best = {stop, leg.times_ms[stop]};
  }
  if (!best) return std::nullopt;
  if (measures && stops.size() > 1) leg = search.matrix(costs, {&source, 1}, {&ends[best->index], 1}, true);
  if (measures) best->length_cm = leg.lengths_cm.front();
  overlay::add_regions(regions, leg.regions);
  return best;
}

}  // namespace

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
  std::optional<overlay::ChosenStop> best = search.best_stop(costs, source, span_of(ends));
  if (!best) return find_far_best(costs, search, source, span_of(ends), measures, regions);
  overlay::add_region(regions, costs.map().region_of(driver.slots[0].segment));
  if (!measures) best->length_cm = 0;
  return best;
}

}  // namespace kestrel::query
