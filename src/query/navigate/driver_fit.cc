#include "query/navigate/driver_fit.h"

#include <cmath>
#include <numbers>
#include <set>

#include "client/fixes.h"
#include "map/geometry.h"

namespace kestrel::query {
namespace {

// How far from the route a fix may be. Less is spared with a trail, as that has shown no place on the route either.
constexpr float kAccuracies = 2;
constexpr float kSpareM = 25;
constexpr float kSpareWithTrailM = 15;
constexpr float kPoorAccuracyM = 22;
constexpr float kMostWithinM = 200;

constexpr float kAlikeCost = 1;
// The heading of a slower car may be anything.
constexpr double kHeadingSpeed = 2.5;

// Claims are rough, so those of the last fixes are averaged.
std::optional<float> accuracy_m(std::span<const match::Fix> fixes) {
  constexpr size_t kFixes = 8;
  float sum_m = 0;
  float count = 0;
  for (const match::Fix& fix : fixes.last(std::min(fixes.size(), kFixes))) {
    if (fix.accuracy_m < 0) continue;
    sum_m += fix.accuracy_m;
    ++count;
  }
  return count > 0 ? std::optional{sum_m / count} : std::nullopt;
}

// The likeliest place on the route or just beyond it. Of those that are alike, the one with the most ahead.
std::optional<map::Position> likeliest_on(const map::Map& map, const map::Path& route,
                                          std::span<const match::Whereabouts> places) {
  std::optional<match::Whereabouts> chosen;
  auto chosen_at = route.segments.end();
  for (const match::Whereabouts& one : places) {
    if (chosen && one.cost > chosen->cost + kAlikeCost) break;
    const auto at =
        std::ranges::find(route.segments, one.position.segment, [&](SegmentId id) { return map.original_of(id); });
    if (chosen ? at >= chosen_at : at == route.segments.end() && !is_just_beyond(map, route, one.position)) continue;
    chosen = {one.position, chosen.value_or(one).cost};
    chosen_at = at;
  }
  return chosen ? std::optional{chosen->position} : std::nullopt;
}

// Where the route does so, a heading shows it some fixes before the trail.
bool has_just_turned_round(const map::Map& map, const map::Path& route, const map::Pin& driver, map::Position at) {
  constexpr double kBackDegrees = 135;
  const auto turns_here = [&](SegmentId from, SegmentId to) {
    return map.original_of(from) == at.segment && turns_round(map, from, to);
  };
  return driver.heading && heading_difference(*driver.heading, map::pose_at(map, at).heading) > kBackDegrees &&
         std::ranges::adjacent_find(route.segments, turns_here) != route.segments.end();
}

}  // namespace

bool turns_round(const map::Map& map, SegmentId from, SegmentId to) {
  return map::opposite_of(map, map.original_of(from)) == map.original_of(to);
}

map::Pin bare_pin(const v1::Point& driver) {
  map::Pin pin = client::pin_of(driver);
  if (driver.has_speed() && driver.speed() >= 0 && driver.speed() < kHeadingSpeed) pin.heading.reset();
  return pin;
}

DriverFit fit_driver(const map::Map& map, const v1::Point& driver, map::Position hinted, const map::Path& route) {
  const std::vector<match::Fix> fixes = client::fixes_of(driver);
  std::vector<match::Whereabouts> places = match::follow_trail(map, fixes);
  const std::optional<float> claimed_m = accuracy_m(fixes);
  const float reach_m = places.empty() ? kSpareM + kAccuracies * claimed_m.value_or(0)
                                       : kSpareWithTrailM + kAccuracies * claimed_m.value_or(kPoorAccuracyM);
  DriverFit fit{bare_pin(driver), std::clamp(reach_m, kOnRouteWithinM, kMostWithinM), claimed_m};
  if (places.empty() && hinted.segment.valid()) places.push_back({{map.original_of(hinted.segment), hinted.offset}});
  const std::optional<map::Position> on_route = likeliest_on(map, route, places);
  if (!on_route || has_just_turned_round(map, route, fit.pin, *on_route)) return fit;
  // A trail may still lead towards the stop from which the route turns back. Its other places are then worth less than
  // the fix.
  if (places.front().position != *on_route && turns_round(map, places.front().position.segment, route.segments.front()))
    return fit;
  const map::Pose pose = map::pose_at(map, *on_route);
  if (distance_m(pose.place, fit.pin.place) > 2 * fit.within_m) return fit;
  fit.pin = {.place = pose.place, .heading = pose.heading, .road = *on_route};
  return fit;
}

double misfit_m(const map::Map& map, const map::Pin& driver, map::Position position) {
  const map::Pose pose = map::pose_at(map, position);
  const double degrees = driver.heading ? *driver.heading - pose.heading : 0;
  return distance_m(driver.place, pose.place) + map::kCrosswiseM * (1 - std::cos(degrees * std::numbers::pi / 180));
}

bool is_just_beyond(const map::Map& map, const map::Path& route, map::Position place) {
  constexpr auto kMostCm = static_cast<uint64_t>(100 * kOnRouteWithinM);
  const SegmentId last = map.original_of(route.segments.back());
  const auto from_end_cm = [&](uint16_t offset) {
    return map::Path{route.segments.last(1), route.end_offset, offset}.length_cm(map);
  };
  if (place.segment == last) return place.offset > route.end_offset && from_end_cm(place.offset) <= kMostCm;
  // By the way to their heads.
  std::set<std::pair<uint64_t, SegmentId>> open{{from_end_cm(map::Position::kEnd), last}};
  std::set<SegmentId> seen;
  while (!open.empty() && open.begin()->first <= kMostCm) {
    const auto [gone_cm, from] = open.extract(open.begin()).value();
    if (!seen.insert(from).second) continue;
    for (const map::Turn& turn : map.turns(from)) {
      const SegmentId to = map.original_of(turn.to);
      if (to == map::opposite_of(map, from)) continue;
      if (to == place.segment) return gone_cm + map::part_cm(map.segment(to), place.offset) <= kMostCm;
      open.emplace(gone_cm + map.segment(to).length_cm, to);
    }
  }
  return false;
}

}  // namespace kestrel::query
