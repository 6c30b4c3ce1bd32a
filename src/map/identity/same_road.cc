#include "map/identity/same_road.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "map/added_points.h"
#include "map/identity/common_stretch.h"
#include "map/lines.h"
#include "map/placing/snap.h"

namespace kestrel::map {
namespace {

// Covers the rounding of the spatial index.
constexpr float kUnmovedM = 1;
constexpr size_t kMaxRoadsAtOnePlace = 32;
// A stretch loses to better ones that have taken more than this share of it.
constexpr double kMaxContested = 0.5;
constexpr int64_t kNoNode = INT64_MIN;

RoadId road_of(const Map& map, const NearRoad& near) {
  return map.segment(near.forward.valid() ? near.forward : near.backward).road;
}

// Whether that end of a road has the id of a node of the sought road, but stops short of it for a booth's road.
bool stops_short(const Map& map, const OsmRoad& road, size_t end, const OsmRoad& sought) {
  return std::ranges::count(sought.points, road.points[end]) == 0 &&
         std::ranges::count(sought.nodes, road.nodes[end]) > 0 && is_added_point(map, road.points[end]);
}

// Nearly every road is the same from one extract to the next.
std::vector<Overlap> find_unchanged(const Map& map, const OsmRoad& sought) {
  std::vector<Overlap> overlaps;
  std::array<NearRoad, kMaxRoadsAtOnePlace> slots;
  for (const NearRoad& near : roads_near(map, between(sought.points[0], sought.points[1], 0.5), kUnmovedM, slots)) {
    const OsmRoad road = OsmRoad::of(map, road_of(map, near));
    if (road.way == sought.way && std::ranges::equal(road.nodes, sought.nodes) && !stops_short(map, road, 0, sought) &&
        !stops_short(map, road, road.nodes.size() - 1, sought)) {
      overlaps.push_back({near.forward, near.backward});
    }
  }
  return overlaps;
}

// Each once.
std::vector<NearRoad> roads_along(const Map& map, std::span<const Coordinate> points) {
  // Circles this wide, kMaxMoveM apart, cover kMaxMoveM on either side of the line.
  constexpr float kRadiusM = kMaxMoveM * 1.12;
  std::vector<NearRoad> roads;
  std::array<NearRoad, kMaxRoadsAtOnePlace> slots;
  for (size_t next = 1; next < points.size(); ++next) {
    const int steps = static_cast<int>(distance_m(points[next - 1], points[next]) / kMaxMoveM) + 1;
    for (int step = next == 1 ? 0 : 1; step <= steps; ++step) {
      const Coordinate place = between(points[next - 1], points[next], static_cast<double>(step) / steps);
      std::ranges::copy(roads_near(map, place, kRadiusM, slots), std::back_inserter(roads));
    }
  }
  const auto segments = [](const NearRoad& road) { return std::pair{road.forward, road.backward}; };
  std::ranges::sort(roads, {}, segments);
  roads.erase(std::ranges::unique(roads, {}, segments).begin(), roads.end());
  return roads;
}

// A road's claim to be a stretch of the one that is sought.
struct Claim {
  NearRoad by;
  CommonStretch stretch;
};

// The least doubtful first. Lines alone count only beside some identity, as when a bridge is cut out of a way.
std::vector<Claim> claims_on(const Map& map, const OsmRoad& sought) {
  std::vector<Claim> claims;
  for (const NearRoad& near : roads_along(map, sought.points)) {
    OsmRoad road = OsmRoad::of(map, road_of(map, near));
    // An added point is no node. If it counted as one, its road would claim the metres up to the real one.
    std::vector<int64_t> nodes{road.nodes.begin(), road.nodes.end()};
    for (const size_t end : {size_t{0}, nodes.size() - 1}) {
      if (stops_short(map, road, end, sought)) nodes[end] = kNoNode;
    }
    road.nodes = nodes;
    for (const CommonStretch& stretch : common_stretches(sought, road)) claims.push_back({near, stretch});
  }
  if (std::ranges::none_of(claims, &CommonStretch::has_identity, &Claim::stretch)) return {};
  std::ranges::stable_sort(claims, {}, [](const Claim& claim) { return claim.stretch.doubt; });
  return claims;
}

// The share of the sought road that lies in `stretch` and in none of `granted`.
double share_left(const CommonStretch& stretch, std::span<const CommonStretch> granted) {
  double left = stretch.to - stretch.from;
  for (const CommonStretch& taken : granted) {
    left -= std::max(0.0, std::min(stretch.to, taken.to) - std::max(stretch.from, taken.from));
  }
  return left;
}

void add_overlap(std::vector<Overlap>& overlaps, const Claim& claim, double share_of_sought) {
  Overlap part{claim.by.forward, claim.by.backward, 0, 0};
  if (claim.stretch.other_to < claim.stretch.other_from) std::swap(part.forward, part.backward);
  auto whole = std::ranges::find_if(
      overlaps, [&](const Overlap& held) { return held.forward == part.forward && held.backward == part.backward; });
  if (whole == overlaps.end()) whole = overlaps.insert(whole, part);
  whole->share_of_sought += share_of_sought;
  whole->share_of_found =
      std::min(1.0, whole->share_of_found + std::abs(claim.stretch.other_to - claim.stretch.other_from));
}

}  // namespace

std::vector<Overlap> find_road(const Map& map, const OsmRoad& sought) {
  std::vector<Overlap> overlaps = find_unchanged(map, sought);
  if (!overlaps.empty()) return overlaps;

  std::vector<CommonStretch> granted;
  for (const Claim& claim : claims_on(map, sought)) {
    const double left = share_left(claim.stretch, granted);
    if (left < (1 - kMaxContested) * (claim.stretch.to - claim.stretch.from)) continue;
    granted.push_back(claim.stretch);
    add_overlap(overlaps, claim, left);
  }
  return overlaps;
}

}  // namespace kestrel::map
