// Maps of towns, zones and bridges, drawn in metres, and what closures do to them.
#pragma once

#include <map>
#include <optional>
#include <queue>
#include <set>

#include "closures/arrival_copies.h"
#include "closures/planner.h"
#include "import/no_through.h"
#include "snapshot/barrier_format.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::test {

// Metres east and north.
using Spot = std::pair<int, int>;
using Flow = NetworkBuilder::Flow;

struct Street {
  Flow flow = Flow::kBothWays;
  bool is_zone = false;
  bool is_private = false;
  bool has_toll = false;
};

class Drawing {
 public:
  static Coordinate place_of(Spot spot) {
    return Plane{Coordinate::from_degrees(10, 45)}.to_coordinate({1.0 * spot.first, 1.0 * spot.second});
  }

  void road(const std::vector<Spot>& spots, Street street = {}) {
    for (size_t at = 1; at < spots.size(); ++at) {
      for (const SegmentId id : builder_.add_road(junction(spots[at - 1]), junction(spots[at]), street.flow)) {
        if (street.is_zone) builder_.network().segments[id].flags |= map::Segment::kDestinationOnly;
        builder_.network().segments[id].has_toll = street.has_toll;
        if (street.is_private) builder_.network().segments[id].flags |= map::Segment::kPrivate;
      }
    }
  }
  // With junctions 100 m apart. `street_at` may leave a street out.
  void grid(
      Spot corner, int columns, int rows,
      const std::function<std::optional<Street>(Spot)>& street_at = [](Spot) { return Street{}; }) {
    for (int index = 0; index < columns * rows; ++index) {
      const Spot spot{corner.first + index % columns * 100, corner.second + index / columns * 100};
      for (const Spot& before : {Spot{spot.first - 100, spot.second}, Spot{spot.first, spot.second - 100}}) {
        if (before.first < corner.first || before.second < corner.second) continue;
        if (const std::optional<Street> street = street_at(spot)) road({before, spot}, *street);
      }
    }
  }

  // Zones get their copies as in an import.
  map::RoadNetwork network(const NetworkBuilder::TurnRule& rule = {}) && {
    map::RoadNetwork network = std::move(builder_).finish(rule);
    import::Copies copies{network};
    import::keep_out_through_traffic(network, copies, import::destination_limits(network));
    import::keep_out_through_traffic(network, copies, import::private_limits(network));
    std::move(copies).move_to_originals();
    return network;
  }
  map::Map finish(uint32_t region_segments = 1'000'000, const NetworkBuilder::TurnRule& rule = {}) && {
    return make_map(std::move(*this).network(rule), {.region_segments = region_segments});
  }

 private:
  JunctionId junction(Spot spot) {
    if (!junctions_.contains(spot)) junctions_[spot] = builder_.add_junction(place_of(spot));
    return junctions_[spot];
  }

  NetworkBuilder builder_;
  std::map<Spot, JunctionId> junctions_;
};

// The segments that run along these junctions in their order, each followed by its copies.
inline std::vector<SegmentId> along(const map::Map& map, const std::vector<Spot>& spots) {
  std::vector<SegmentId> found;
  for (size_t at = 1; at < spots.size(); ++at) {
    const Coordinate tail = Drawing::place_of(spots[at - 1]), head = Drawing::place_of(spots[at]);
    const size_t before = found.size();
    for (const SegmentId id : map.segments()) {
      if (map.junction(map.segment(id).tail) == tail && map.junction(map.segment(id).head) == head) found.push_back(id);
    }
    KESTREL_CHECK(found.size() > before);
  }
  return found;
}

// The plans of all regions go through their bytes, as they do in a cluster.
inline map::MapBarriers all_barriers(const map::Map& map, const closures::Barred& barred) {
  map::MapBarriers barriers;
  for (const RegionId region : map.regions()) {
    const map::Barriers own = closures::plan_barriers(map, region, barred).barriers;
    if (own == map::Barriers{}) continue;
    barriers.set(region, value_or_fail(snapshot::decode_barriers(map, snapshot::encode_barriers(own))));
    KESTREL_CHECK(*barriers.of(region) == own);
  }
  return barriers;
}

// One snapshot.
struct Planned {
  using Speeds = std::map<SegmentId, map::Speed>;

  Planned(const map::Map& map, const std::vector<SegmentId>& closed, const Speeds& speeds = {}) : map(map) {
    for (const SegmentId id : map.segments()) weights.add(map.weight(id, map.segment(id).free_flow));
    for (const auto& [id, speed] : speeds) weights[id] = map.weight(id, speed);
    for (const SegmentId id : closed) weights[id] = map.weight(id, map::Speed::closed());
    barriers = all_barriers(map, {closed});
  }

  bool allows(SegmentId from, SegmentId to) const { return barriers.allows(map, {to, from}, weights[to]); }

  // From the head of `start` to the tail of each segment or of its arrival copy, or -1.
  IdVector<SegmentId, int64_t> times_from(
      SegmentId start, const std::function<bool(SegmentId)>& may_enter = [](SegmentId) { return true; }) const {
    using Label = std::pair<int64_t, SegmentId>;
    std::priority_queue<Label, std::vector<Label>, std::greater<>> queue;
    const auto leave = [&](SegmentId from, int64_t ms) {
      const auto weight_of = [&](SegmentId id) { return weights[id]; };
      closures::for_each_allowed_turn(map, barriers, weight_of, from, [&](const map::Turn& turn) {
        if (may_enter(closures::on_map(map, turn.to))) queue.emplace(ms + turn.cost_ms, turn.to);
      });
    };
    IdVector<SegmentId, int64_t> times(map.segments().size(), -1);
    std::set<SegmentId> settled;
    for (leave(start, 0); !queue.empty();) {
      const auto [ms, id] = queue.top();
      queue.pop();
      if (!settled.insert(id).second) continue;
      const SegmentId own = closures::on_map(map, id);
      if (times[own] == -1) times[own] = ms;
      leave(id, ms + weights[own].ms());
    }
    return times;
  }
  // Seconds from the head of one stretch to the tail of another, or nothing.
  std::optional<int64_t> seconds(const std::vector<Spot>& from, const std::vector<Spot>& to) const {
    const auto times = times_from(along(map, from).front());
    std::optional<int64_t> least;
    for (const SegmentId id : along(map, to)) {
      if (times[id] >= 0) least = std::min(least.value_or(INT64_MAX), (times[id] + 500) / 1000);
    }
    return least;
  }

  const map::Map& map;
  IdVector<SegmentId, map::Weight> weights;
  map::MapBarriers barriers;
};

}  // namespace kestrel::test
