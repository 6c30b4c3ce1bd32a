#include "query/navigate/stops_made.h"

#include <map>

#include "client/points.h"
#include "map/open_turns.h"

namespace kestrel::query {
namespace {

// How far along a leg a driver may be. Most legs never need to know.
class Reach {
 public:
  Reach(const map::Map& map, const Placer& placer, const v1::Point& driver, std::span<const SegmentId> leg)
      : map_(map), placer_(placer), driver_(driver), leg_(leg) {}

  // All are indexes of segments. This one goes by the trail, if that leads onto the leg.
  size_t likely() { return found().by_trail.value_or(found().by_fix); }
  size_t furthest() { return std::max(likely(), found().by_fix); }
  // Even if another place fits far better.
  size_t possible() { return std::max(likely(), by_fix(INFINITY)); }

 private:
  struct Found {
    std::optional<size_t> by_trail;
    size_t by_fix = 0;
  };

  const Found& found() { return found_ ? *found_ : found_.emplace(Found{by_trail(), by_fix(kClearlyBetterM)}); }

  std::optional<size_t> last_pass_over(SegmentId original) const {
    for (size_t at = leg_.size(); at-- > 0;) {
      if (map_.original_of(leg_[at]) == original) return at;
    }
    return std::nullopt;
  }

  // A trail shows only some fixes later that the driver has turned round.
  std::optional<size_t> by_trail() const {
    const SegmentId road = placer_.pin_of(driver_, Role::kStart, map_.profile()).road.segment;
    const std::optional<size_t> at = road.valid() ? last_pass_over(map_.original_of(road)) : std::nullopt;
    return at && *at + 1 < leg_.size() && turns_round(map_, leg_[*at], leg_[*at + 1]) ? *at + 1 : at;
  }

  // The last where no other fits so much better, or 0.
  size_t by_fix(float margin_m) const {
    const map::Pin pin = bare_pin(driver_);
    std::vector<std::pair<double, size_t>> fits;
    for (const map::NearPosition& place : map::positions_near(map_, pin, kOnRouteWithinM)) {
      if (const auto at = last_pass_over(place.position.segment))
        fits.emplace_back(misfit_m(map_, pin, place.position), *at);
    }
    std::ranges::sort(fits);
    size_t last = 0;
    for (const auto& [off_m, at] : fits) {
      if (off_m < fits.front().first + margin_m) last = std::max(last, at);
    }
    return last;
  }

  const map::Map& map_;
  const Placer& placer_;
  const v1::Point& driver_;
  const std::span<const SegmentId> leg_;
  std::optional<Found> found_;
};

// From the first of some segments straight onto the last. It must be quicker even if they are driven at top speed.
bool has_quicker_turn(const map::Map& map, const map::MapBarriers& barriers, std::span<const SegmentId> way) {
  const SegmentId from = map::model_of(map, way.front());
  if (std::ranges::count(map::open_turns(map, barriers, from), way.back()) == 0) return false;
  constexpr double kTopCmPerMs = map::Speed{UINT8_MAX}.kmh() / 36;
  double least_ms = 0;
  for (size_t at = 1; at < way.size(); ++at) {
    least_ms += map::turn_cost_ms(map, way[at - 1], way[at]).value_or(UINT32_MAX);
    if (at > 1) least_ms += map.segment(way[at - 1]).length_cm / kTopCmPerMs;
  }
  return *map::turn_cost_ms(map, from, way.back()) < least_ms;
}

}  // namespace

AfterStops first_after_stops(const map::Map& map, const map::MapBarriers& barriers, const Placer& placer,
                             const v1::Point& driver, const map::Path& leg, bool may_end_either_way) {
  const std::span<const SegmentId> segments = leg.segments;
  Reach reach{map, placer, driver, segments};
  const auto starts_at = [&](size_t at) {
    if (at == 0 || !leg.turn_ms(map, at - 1)) return true;
    const bool is_spur = foot_of_spur(map, barriers, segments, at, may_end_either_way).has_value();
    if (barriers.has_turn(map, {segments[at], segments[at - 1]})) return is_spur && reach.furthest() >= at;
    // A spare turn that is not in use is a stop for a driver who is there or beyond, and else a detour that has ended.
    const Coordinate junction = map.junction(map.segment(segments[at]).tail);
    return distance_m(client::place_of(driver), junction) <= kOnRouteWithinM ||
           (is_spur ? reach.possible() : reach.likely()) >= at;
  };
  std::map<SegmentId, size_t> later;
  size_t first = segments.size() - 1;
  for (; !starts_at(first); --first) {
    later[segments[first]] = first;
    // A fastest route drives no segment twice, unless it starts and ends on it.
    const auto again = later.find(segments[first - 1]);
    if (again == later.end()) continue;
    const bool is_round_block = again->second + 1 == segments.size() &&
                                (starts_at(first - 1) || turns_round(map, segments[first - 2], segments[first - 1]));
    if (!is_round_block && reach.furthest() >= first) return {first, false};
  }
  return {first, true};
}

std::optional<size_t> foot_of_spur(const map::Map& map, const map::MapBarriers& barriers,
                                   std::span<const SegmentId> route, size_t at, bool may_end_either_way) {
  size_t depth = 0;
  while (depth < at && at + depth < route.size() && turns_round(map, route[at - 1 - depth], route[at + depth])) ++depth;
  if (depth == 0 || depth == at) return std::nullopt;
  const size_t foot = at - 1 - depth;
  const bool is_needless = at + depth == route.size()
                               ? may_end_either_way && map::turn_cost_ms(map, route[at - 1], route[at]) != 0U
                               : has_quicker_turn(map, barriers, route.subspan(foot, 2 * depth + 2));
  return is_needless ? std::optional{foot} : std::nullopt;
}

}  // namespace kestrel::query
