#include "overlay/search/trip_search.h"

#include "overlay/search/region_set.h"

namespace kestrel::overlay {

std::optional<Route> TripSearch::route(const Costs& costs, const End& source, const End& target) {
  if (std::optional<Route> route = by_labels_.route(costs, source, target)) return route;
  const Meeting meeting = meet(costs, source, target);
  if (!meeting.found()) return std::nullopt;
  return routes_.build(costs, meeting);
}

void TripSearch::fill_pair(const Costs& costs, const End& source, const End& target, size_t pair, Matrix& matrix) {
  if (fill_by_labels(costs, source, target, pair, matrix)) return;
  uint32_t& time = matrix.times_ms[pair];
  const Meeting meeting = time == kNoPath ? meet(costs, source, target) : meet_within(costs, source, target, time);
  time = meeting.time;
  if (!meeting.found()) return;

  const bool leaves_its_region = !meeting.source->cell->region.valid();
  if (!matrix.lengths_cm.empty()) {
    const Route route = routes_.build(costs, meeting);
    matrix.lengths_cm[pair] = route.length_cm;
    add_regions(matrix.regions, route.regions);
  } else if (leaves_its_region) {
    add_regions(matrix.regions, regions_passed(costs, meeting.summit()));
  }
}

bool TripSearch::fill_by_labels(const Costs& costs, const End& source, const End& target, size_t pair, Matrix& matrix) {
  if (matrix.lengths_cm.empty()) {
    const std::optional<uint32_t> time = by_labels_.time(costs, source, target, matrix.regions);
    if (time) matrix.times_ms[pair] = *time;
    return time.has_value();
  }
  const std::optional<RouteLine> line = by_labels_.line(costs, source, target);
  if (!line) return false;
  matrix.times_ms[pair] = line->time_ms;
  matrix.lengths_cm[pair] = line->length_cm;
  add_regions(matrix.regions, line->regions);
  return true;
}

Meeting TripSearch::meet(const Costs& costs, const End& source, const End& target) {
  const uint32_t guess = horizon_.guess(source, {&target, 1});
  const Meeting meeting = meet_within(costs, source, target, guess);
  if (guess == kNoLimit) return meeting;
  horizon_.learn(meeting.time > guess);
  return meeting.time <= guess ? meeting : meet_within(costs, source, target, std::min(meeting.time, kNoLimit));
}

Meeting TripSearch::meet_within(const Costs& costs, const End& source, const End& target, uint32_t limit) {
  arena_.clear();
  return search_pair(costs, source, target, limit, arena_);
}

// The odometer notes them as it unpacks the path, which it need not do below the regions.
std::span<const RegionId> TripSearch::regions_passed(const Costs& costs, const Summit& summit) {
  odometer_.reset(costs.map(), &costs, false);
  odometer_.length_to_summit(summit);
  odometer_.length_of(summit.target);
  return odometer_.regions();
}

}  // namespace kestrel::overlay
