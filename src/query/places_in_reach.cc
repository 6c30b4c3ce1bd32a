#include "query/places_in_reach.h"

#include <algorithm>

namespace kestrel::query {
namespace {

// A source or target of at least one trip.
struct End {
  size_t index = 0;
  Coordinate place;
  double longest_m = -1;
  // From the square that is being tried.
  double away_m = 0;
};

std::pair<std::vector<End>, std::vector<End>> ends_of(const TripTable& trips) {
  std::vector<End> sources(trips.sources.size());
  std::vector<End> targets(trips.targets.size());
  for (size_t row = 0; row < sources.size(); ++row) {
    for (size_t column = 0; column < targets.size(); ++column) {
      const double length_m = trips.longest_m(row * targets.size() + column);
      if (length_m > sources[row].longest_m) sources[row] = {row, trips.sources[row], length_m};
      if (length_m > targets[column].longest_m) targets[column] = {column, trips.targets[column], length_m};
    }
  }
  for (std::vector<End>* side : {&sources, &targets})
    std::erase_if(*side, [](const End& end) { return end.longest_m < 0; });
  return {std::move(sources), std::move(targets)};
}

}  // namespace

void append_oldest_in_reach(const snapshot::PlaceIndex& places, const TripTable& trips, std::vector<Coordinate>& out) {
  std::pair ends = ends_of(trips);
  std::vector<End>& sources = ends.first;
  std::vector<End>& targets = ends.second;
  if (targets.empty()) return;
  const Coordinate hub = targets.front().place;
  double near_m = 0;
  uint32_t own_lag_ms = 0;
  for (const std::vector<End>* side : {&sources, &targets}) {
    for (const End& end : *side) {
      near_m = std::max(near_m, distance_m(hub, end.place) + end.longest_m / 2);
      own_lag_ms = std::max(own_lag_ms, places.lag_ms_at(end.place));
    }
  }
  const auto could_pass = [&](Square square) {
    for (End& target : targets) target.away_m = square.distance_m(target.place);
    return std::ranges::any_of(sources, [&](const End& source) {
      const double away_m = square.distance_m(source.place);
      return away_m <= source.longest_m && std::ranges::any_of(targets, [&](const End& target) {
               return away_m + target.away_m <= trips.longest_m(source.index * trips.targets.size() + target.index);
             });
    });
  };
  if (const std::optional<Square> oldest = places.oldest_stale_near(hub, near_m, own_lag_ms, std::cref(could_pass)))
    out.push_back(oldest->centre());
  if (const std::optional<Square> oldest = places.oldest_by_vendor_near(hub, near_m, std::cref(could_pass)))
    out.push_back(oldest->centre());
}

}  // namespace kestrel::query
