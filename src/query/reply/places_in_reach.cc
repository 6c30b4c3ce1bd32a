#include "query/reply/places_in_reach.h"

#include <algorithm>
#include <cmath>

namespace kestrel::query {
namespace {

constexpr double kSlack = 0.01;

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

// The shortest way between two points that touches the line `north`, at most `half_m` to either side of east 0.
double by_way_of_edge_m(Metres from, Metres to, double north, double half_m) {
  const double before = std::abs(from.north - north);
  const double after = std::abs(to.north - north);
  const double best = std::lerp(from.east, to.east, before == 0 ? 0 : before / (before + after));
  const double east = std::clamp(best, -half_m, half_m);
  return std::hypot(from.east - east, before) + std::hypot(to.east - east, after);
}

// It is never too great, also over the antimeridian.
double least_distance_m(Square square, Coordinate place) {
  const bool is_across = std::abs(int64_t{place.x} - square.centre().x) > 180 * kUnitsPerDegree;
  const double measured_m = square.distance_m(place);
  return std::max(measured_m * (1 - kSlack) - (is_across ? Square::kHeightM : 0), std::min(measured_m, 1.0));
}

// No way between two points outside a square that touches it is shorter.
double by_way_of_m(Square square, Coordinate source, Coordinate target) {
  constexpr double kSlackM = 50;
  const double latitude = square.centre().lat() * kRadiansPerDegree;
  const Plane plane{square.centre()};
  const Metres from = plane.to_metres(source);
  const Metres to = plane.to_metres(target);
  const Metres half{Square::kHeightM / 2 * std::cos(latitude), Square::kHeightM / 2};
  double least_m = INFINITY;
  for (const double side : {-1, 1}) {
    least_m = std::min({least_m, by_way_of_edge_m(from, to, side * half.north, half.east),
                        by_way_of_edge_m({from.north, from.east}, {to.north, to.east}, side * half.east, half.north)});
  }
  // The plane is the less true, the longer the way and the nearer a pole.
  return least_m * (1 - kSlack - (1 + std::abs(std::tan(latitude))) * least_m / kEarthRadiusM) - kSlackM;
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
  bool is_undated = false;
  for (const std::vector<End>* side : {&sources, &targets}) {
    for (const End& end : *side) {
      near_m = std::max(near_m, distance_m(hub, end.place) + end.longest_m / 2 + Square::kHeightM);
      own_lag_ms = std::max(own_lag_ms, places.lag_ms_at(end.place));
      is_undated = is_undated || places.is_undated(end.place);
    }
  }
  const auto could_pass = [&](Square square) {
    for (End& target : targets) target.away_m = least_distance_m(square, target.place);
    return std::ranges::any_of(sources, [&](const End& source) {
      const double away_m = least_distance_m(square, source.place);
      const auto could_lead_to = [&](const End& target) {
        const double longest_m = trips.longest_m(source.index * trips.targets.size() + target.index);
        if (away_m + target.away_m > longest_m) return false;
        return away_m == 0 || target.away_m == 0 || by_way_of_m(square, source.place, target.place) <= longest_m;
      };
      return away_m <= source.longest_m && std::ranges::any_of(targets, could_lead_to);
    });
  };
  if (const std::optional<Square> oldest = places.oldest_stale_near(hub, near_m, own_lag_ms, std::cref(could_pass)))
    out.push_back(oldest->centre());
  if (const std::optional<Square> oldest = places.oldest_by_vendor_near(hub, near_m, std::cref(could_pass)))
    out.push_back(oldest->centre());
  if (is_undated) return;
  if (const std::optional<Square> undated = places.undated_near(hub, near_m, std::cref(could_pass)))
    out.push_back(undated->centre());
}

}  // namespace kestrel::query
