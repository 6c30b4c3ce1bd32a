#include "ingest/overrides/road_choice.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "client/points.h"
#include "map/geometry.h"
#include "map/placing/snap.h"

namespace kestrel::ingest {
namespace {

// Far tighter than for a query: closing the wrong road is worse than being asked again.
constexpr float kPointRadiusM = 50;
// Another road makes a point unclear if it is nearer by this much, and runs within this angle of any heading.
constexpr float kNearerM = 0.5;
constexpr double kSameWayDegrees = 45;
constexpr int kMaxBoxes = 100;

using Profiles = std::vector<Profile>;
using Chosen = std::vector<DirectedRoad>;

template <typename... Args>
tl::unexpected<Error> no_match(fmt::format_string<Args...> format, Args&&... args) {
  return error(Code::kInvalidArgument, format, std::forward<Args>(args)...);
}

// Roads are numbered in the order of their first segments.
IdRange<RoadId> roads_of(const map::Map& map, Profile profile) {
  const auto first_from = [&](SegmentId id) {
    return map.segments().contains(id) ? map.segment(id).road : map.roads().last;
  };
  return {first_from(map.segments_of(profile).first), first_from(map.segments_of(profile).last)};
}

std::string plural_of(const Profiles& profiles) {
  std::string text;
  for (const Profile profile : profiles) text += fmt::format("{}{}s", text.empty() ? "" : " or ", name_of(profile));
  return text;
}

Result<> choose_ways(const map::Map& map, const v1::Roads& roads, const Profiles& profiles, Chosen& chosen) {
  if (roads.ways().empty()) return {};
  std::set<int64_t> missing{roads.ways().begin(), roads.ways().end()};
  for (const Profile profile : profiles) {
    const std::set<int64_t> wanted = missing;
    for (const RoadId road : roads_of(map, profile)) {
      if (!wanted.contains(map.road(road).osm_way)) continue;
      missing.erase(map.road(road).osm_way);
      for (const bool reversed : {false, true}) chosen.push_back({road, reversed});
    }
    if (missing.empty()) return {};
  }
  return no_match("OSM way {} is no road for {} in this map", *missing.begin(), plural_of(profiles));
}

Result<> choose_paths(const map::Map& map, const v1::Roads& roads, const Profiles& profiles, bool closes,
                      Chosen& chosen) {
  if (roads.paths().empty()) return {};
  std::vector<int64_t> nodes;
  for (const v1::NodePath& path : roads.paths()) nodes.insert(nodes.end(), path.nodes().begin(), path.nodes().end());
  const NodeFinder finder{map, nodes, profiles};
  for (const v1::NodePath& path : roads.paths()) {
    if (path.nodes_size() < 2) return no_match("a path needs two OSM nodes or more, in driving order");
    for (int i = 1; i < path.nodes_size(); ++i) {
      const auto stretches = finder.between(path.nodes(i - 1), path.nodes(i), closes);
      if (!stretches) {
        return no_match("from OSM node {} to {}: {}", path.nodes(i - 1), path.nodes(i), stretches.error().message);
      }
      for (const Stretch& stretch : *stretches) chosen.push_back(stretch.along);
    }
  }
  return {};
}

// Snapping looks for an address, so it passes over motorways, tunnels and islands, which an operator may well mean.
Result<> check_no_nearer_road(const map::Map& map, const map::Pin& pin, const map::Snap& snap, std::string_view where) {
  if (snap.distance_m <= kNearerM) return {};
  const auto way_at = [&](map::Position position) { return map.road(map.segment(position.segment).road).osm_way; };
  std::array<map::NearRoad, map::Snap::kMaxPositions> nearest;
  for (const map::NearRoad& road : map::roads_near(map, pin.place, snap.distance_m - kNearerM, nearest)) {
    for (const map::Position position : {road.forward_position(), road.backward_position()}) {
      if (!position.segment.valid() || way_at(position) == way_at(snap.positions().front())) continue;
      if (pin.heading && heading_difference(map::pose_at(map, position).heading, *pin.heading) > kSameWayDegrees) {
        continue;
      }
      return no_match("{} could mean OSM way {} or {}; name the way or its nodes{}", where, way_at(position),
                      way_at(snap.positions().front()), pin.heading ? "" : ", or give a heading");
    }
  }
  return {};
}

// That of the first profile, unless a later one has a road that is nearer, such as a cycleway.
const map::Map& with_nearest_road(const map::Map& map, const map::Pin& pin, const Profiles& profiles) {
  Profile best = profiles.front();
  float nearest_m = INFINITY;
  for (const Profile profile : profiles) {
    const map::Snap snap = map::snap(map.of(profile), pin);
    if (!snap.placed() || snap.distance_m > nearest_m - kNearerM) continue;
    best = profile;
    nearest_m = snap.distance_m;
  }
  return map.of(best);
}

Result<> choose_point(const map::Map& whole, const v1::Point& point, const Profiles& profiles, Chosen& chosen) {
  const std::string where = fmt::format("lon {}, lat {}", point.lon(), point.lat());
  if (!Coordinate::in_range(point.lon(), point.lat()) || !(std::abs(point.heading()) <= 360) ||
      !(point.radius_m() >= 0)) {
    return no_match("the point at {} has a coordinate, heading or radius out of range", where);
  }
  if (!point.profile().empty()) return no_match("the point at {} has a profile; give the override's `profiles`", where);
  // An operator means the road at the point, even if it is short or no car may stop there.
  map::Pin pin{.place = client::place_of(point), .radius_m = kPointRadiusM, .rule = &map::kFirstSnapRule};
  if (client::has_heading(point)) pin.heading = static_cast<float>(point.heading());
  if (point.has_radius_m())
    pin.radius_m = static_cast<float>(std::min<double>(point.radius_m(), map::Pin::kMaxRadiusM));
  const map::Map& map = with_nearest_road(whole, pin, profiles);
  const map::Snap snap = map::snap(map, pin);
  if (!snap.placed()) return no_match("no road is within {} m of {}", pin.radius_m, where);

  std::set<RoadId> roads;
  for (const map::Position position : snap.positions()) {
    if (pin.heading && heading_difference(map::pose_at(map, position).heading, *pin.heading) >= 90) continue;
    const DirectedRoad along = DirectedRoad::of(map.segment(position.segment));
    roads.insert(along.road);
    chosen.push_back(along);
    if (!pin.heading) chosen.push_back({along.road, !along.reversed});
  }
  if (roads.empty()) return no_match("the road at {} cannot be driven with heading {}", where, point.heading());
  if (roads.size() > 1) return no_match("{} is at a junction; move the point along the road that is meant", where);
  return check_no_nearer_road(map, pin, snap, where);
}

// Naming a part of a stretch between two of OSM's junctions selects all of it.
void extend_across_booths(const map::Map& map, Chosen& chosen) {
  const BoothCuts cuts{map};
  for (const DirectedRoad along : std::exchange(chosen, {})) {
    for (const RoadId road : cuts.whole_stretch(along.road)) chosen.push_back({road, along.reversed});
  }
}

Result<> check_box(const map::Map& map, const v1::Box& box, const Profiles& profiles) {
  const std::string name = fmt::format("the box {},{},{},{}", box.west(), box.south(), box.east(), box.north());
  if (!Coordinate::in_range(box.west(), box.south()) || !Coordinate::in_range(box.east(), box.north()) ||
      box.south() > box.north()) {
    return no_match("{} is not west,south,east,north in degrees", name);
  }
  // Swapped edges would take in the rest of the world.
  if (box.west() > box.east() && box.west() - box.east() < 180) return no_match("{} has west and east swapped", name);
  if (std::ranges::all_of(profiles, [&](Profile one) { return segments_touching(map.of(one), box).empty(); }))
    return no_match("no road touches {}", name);
  return {};
}

}  // namespace

std::vector<Profile> profiles_under(const map::Map& map, const v1::Override& about) {
  std::vector<Profile> profiles = map.profiles();
  std::erase_if(profiles, [&](Profile one) {
    return about.profiles().empty()
               ? about.action() != snapshot::kCloseAction && !row_of(one).uses(TrafficSource::kVendors)
               : std::ranges::count(about.profiles(), name_of(one)) == 0;
  });
  return profiles;
}

std::vector<Profile> profiles_stopped_by(const map::Map& map, const v1::Override& about) {
  const bool stops_all = about.profiles().empty() && about.action() == snapshot::kSpeedFileAction;
  return stops_all ? map.profiles() : profiles_under(map, about);
}

NodeFinder::NodeFinder(const map::Map& map, std::span<const int64_t> nodes, std::vector<Profile> profiles)
    : map_(map),
      profiles_(std::move(profiles)),
      drivable_(map.roads().size() * 2),
      on_roundabout_(map.roads().size()),
      cuts_(map) {
  // Every point of the map is tested, and a hash table would cost each a cache miss. An id's low bits will do.
  constexpr size_t kBitsPerNode = 32;
  std::vector<bool> wanted(std::bit_ceil(kBitsPerNode * (nodes.size() + 1024)));
  const uint64_t mask = wanted.size() - 1;
  for (const int64_t node : nodes) wanted[node & mask] = true;
  for (const Profile profile : profiles_) {
    for (const RoadId road : roads_of(map, profile)) {
      const std::span<const int64_t> road_nodes = map.point_nodes(road);
      for (uint32_t point = 0; point < road_nodes.size(); ++point) {
        if (wanted[road_nodes[point] & mask] && !cuts_.is_added(road, point))
          places_.push_back({road_nodes[point], profile, road, point});
      }
    }
  }
  std::ranges::stable_sort(places_, {}, &Place::node);
  for (const SegmentId id : map.segments()) {
    const map::Segment& segment = map.segment(id);
    drivable_[DirectedRoad::of(segment).index()] = true;
    if (segment.has(map::Segment::kRoundabout)) on_roundabout_[segment.road.value] = true;
  }
}

std::vector<Stretch> NodeFinder::follow_way(const Place& first, const Place& last, bool is_reversed) const {
  std::vector<Stretch> chain;
  std::set<RoadId> passed;
  RoadId road = first.road;
  uint32_t point = first.point;
  uint32_t node_steps = 0;
  while (road != last.road) {
    const std::optional<RoadId> next = cuts_.after(road);
    if (!next || !passed.insert(road).second) return {};
    const auto end = static_cast<uint32_t>(map_.points(road).size() - 1);
    if (point < end) chain.push_back({{road, is_reversed}, point, end});
    node_steps += end - point - (cuts_.is_added(road, end) ? 1 : 0);
    road = *next;
    point = 0;
  }
  if (point < last.point) chain.push_back({{road, is_reversed}, point, last.point});
  for (Stretch& stretch : chain) stretch.node_steps = node_steps + last.point - point;
  return chain;
}

std::vector<Stretch> NodeFinder::across_booths(std::span<const Place> starts, std::span<const Place> ends) const {
  // The lanes of a toll plaza are ways of their own between the same two nodes.
  std::map<std::pair<int64_t, bool>, std::vector<Stretch>> by_way;
  const auto follow = [&](const Place& first, const Place& last, bool is_reversed) {
    if (!cuts_.after(first.road)) return;
    std::vector<Stretch> chain = follow_way(first, last, is_reversed);
    if (chain.empty()) return;
    std::vector<Stretch>& shortest = by_way[{map_.road(first.road).osm_way, is_reversed}];
    if (shortest.empty() || chain.front().node_steps < shortest.front().node_steps) shortest = std::move(chain);
  };
  for (const Place& start : starts) {
    for (const Place& end : ends) {
      follow(start, end, false);
      follow(end, start, true);
    }
  }
  std::vector<Stretch> all;
  for (const auto& [way, chain] : by_way) {
    // A single stretch is found without crossing a cut.
    if (chain.size() > 1) all.insert(all.end(), chain.begin(), chain.end());
  }
  return all;
}

bool NodeFinder::form_ring(RoadId a, RoadId b) const {
  return map_.road(a).osm_way == map_.road(b).osm_way || (on_roundabout_[a.value] && on_roundabout_[b.value]);
}

std::span<const NodeFinder::Place> NodeFinder::places_of(int64_t node, Profile profile) const {
  return std::ranges::equal_range(std::ranges::equal_range(places_, node, {}, &Place::node), profile, {},
                                  &Place::profile);
}

Result<std::vector<Stretch>> NodeFinder::between(int64_t from, int64_t to, bool closes) const {
  Result<std::vector<Stretch>> found = between(from, to, profiles_.front());
  for (const Profile profile : std::span{profiles_}.subspan(1)) {
    if (found && !closes) break;
    Result<std::vector<Stretch>> more = between(from, to, profile);
    if (!more) continue;
    if (!found) {
      found = std::move(more);
      continue;
    }
    const auto way_of = [this](const Stretch& stretch) { return map_.road(stretch.along.road).osm_way; };
    std::erase_if(*more, [&](const Stretch& stretch) {
      return skips_points(stretch) || std::ranges::count(*found, way_of(stretch), way_of) > 0;
    });
    found->insert(found->end(), more->begin(), more->end());
  }
  return found;
}

Result<std::vector<Stretch>> NodeFinder::between(int64_t from, int64_t to, Profile profile) const {
  const std::span<const Place> starts = places_of(from, profile);
  const std::span<const Place> ends = places_of(to, profile);
  if (starts.empty() || ends.empty()) return no_match("a node is on no road for {} in this map", plural_of({profile}));
  std::vector<Stretch> stretches;
  for (const Place& start : starts) {
    for (const Place& end : ends) {
      if (start.road != end.road || from == to) continue;
      const auto [first, last] = std::minmax(start.point, end.point);
      stretches.push_back({{start.road, end.point < start.point}, first, last, last - first});
    }
  }
  if (from != to) std::ranges::copy(across_booths(starts, ends), std::back_inserter(stretches));
  if (stretches.empty()) return no_match("no road joins the nodes without a junction between");

  // Neighbours on a loop never mean the long way round it.
  std::vector<RoadId> side_by_side;
  for (const Stretch& stretch : stretches) {
    if (!skips_points(stretch)) side_by_side.push_back(stretch.along.road);
  }
  std::erase_if(stretches, [&](const Stretch& stretch) {
    const auto closes_ring = [&](RoadId road) { return form_ring(road, stretch.along.road); };
    return !drivable_[stretch.along.index()] ||
           (skips_points(stretch) && std::ranges::any_of(side_by_side, closes_ring));
  });
  if (stretches.empty()) return no_match("the road is one-way, the other way");
  if (!std::ranges::all_of(stretches, skips_points)) std::erase_if(stretches, skips_points);
  return stretches;
}

Result<std::vector<DirectedRoad>> choose_roads(const map::Map& map, const v1::Roads& roads,
                                               const std::vector<Profile>& profiles, bool closes) {
  if (roads.ByteSizeLong() == 0) return no_match("no roads are named; give ways, paths, points or boxes");
  if (roads.boxes_size() > kMaxBoxes) return no_match("{} boxes exceed {}", roads.boxes_size(), kMaxBoxes);
  Chosen chosen;
  Result<> matched = choose_ways(map, roads, profiles, chosen).and_then([&] {
    return choose_paths(map, roads, profiles, closes, chosen);
  });
  for (const v1::Point& point : roads.points())
    matched = matched.and_then([&] { return choose_point(map, point, profiles, chosen); });
  for (const v1::Box& box : roads.boxes()) matched = matched.and_then([&] { return check_box(map, box, profiles); });
  if (!matched) return error_of(matched);
  if (!roads.paths().empty() || !roads.points().empty()) extend_across_booths(map, chosen);
  std::ranges::sort(chosen, {}, &DirectedRoad::index);
  chosen.erase(std::ranges::unique(chosen, {}, &DirectedRoad::index).begin(), chosen.end());
  return chosen;
}

std::vector<SegmentId> segments_touching(const map::Map& map, const v1::Box& box) {
  return map::segments_in_box(map, Coordinate::from_degrees(box.west(), box.south()),
                              Coordinate::from_degrees(box.east(), box.north()));
}

}  // namespace kestrel::ingest
