#include "traffic/estimate/roads_beside.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "map/geometry.h"
#include "map/placing/snap.h"

namespace kestrel::traffic {
namespace {

// A road runs beside another between these distances, and if the cosine between the two is at least this.
constexpr float kNearestM = 3;
constexpr float kFarthestM = 30;
constexpr float kParallel = 0.9F;

}  // namespace

RoadsBeside roads_beside(const map::Map& map, map::Position from) {
  const map::Pose pose = map::pose_at(map, from);
  const double east = std::sin(pose.heading * kRadiansPerDegree);
  const double north = std::cos(pose.heading * kRadiansPerDegree);
  RoadsBeside found;
  std::array<map::NearRoad, RoadsBeside::static_capacity> nearest;
  for (const map::NearRoad& near : map::roads_near(map, pose.place, kFarthestM, nearest)) {
    const double cosine = near.east * east + near.north * north;
    const map::Position position = cosine > 0 ? near.forward_position() : near.backward_position();
    if (std::abs(cosine) < kParallel || !position.segment.valid()) continue;
    const Metres way = Plane{pose.place}.to_metres(map::pose_at(map, position).place);
    const auto left_m = static_cast<float>(way.north * east - way.east * north);
    if (std::abs(left_m) >= std::max(kNearestM, kParallel * near.distance_m)) found.push_back({position, left_m});
  }
  return found;
}

float odds_of_share(float odds, float share) { return std::log(std::lerp(1.F, std::exp(odds), share)); }

}  // namespace kestrel::traffic
