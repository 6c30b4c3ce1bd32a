#include "traffic/estimate/ramps.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "map/geometry.h"
#include "map/snap.h"
#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// A ramp runs beside a road between these distances, and if the cosine between the two is at least this.
constexpr float kNearestM = 3;
constexpr float kFarthestM = 30;
constexpr float kParallel = 0.9F;
constexpr size_t kRoadsLookedAt = 8;

// These are logs of the odds that cars were on the road and not the ramp. One car's count for at most the first, which
// needs no others. Else the latest passers must together outweigh the cars that are held up, up to a most.
constexpr float kSureOdds = 5;
constexpr float kOddsPerHeldCar = 0.5F;
constexpr float kMostHeldOdds = 6;
constexpr float kMemoryS = 90;

}  // namespace

SegmentId Ramps::ramp_beside(SegmentId road) {
  const auto [found, is_new] = besides_.try_emplace(road);
  if (is_new) found->second = find_beside(road);
  return found->second.ramp;
}

Ramps::Beside Ramps::find_beside(SegmentId road) const {
  const map::Pose middle = map::pose_at(map_, {road, map::Position::kEnd / 2});
  const double east = std::sin(middle.heading * kRadiansPerDegree);
  const double north = std::cos(middle.heading * kRadiansPerDegree);
  std::array<map::NearRoad, kRoadsLookedAt> nearest;
  for (const map::NearRoad& near : map::roads_near(map_, middle.place, kFarthestM, nearest)) {
    const double cosine = near.east * east + near.north * north;
    const map::Position position = cosine > 0 ? near.forward_position() : near.backward_position();
    if (std::abs(cosine) < kParallel || !position.segment.valid()) continue;
    if (!map_.segment(position.segment).has(map::Segment::kLink)) continue;
    const Metres way = Plane{middle.place}.to_metres(map::pose_at(map_, position).place);
    const auto left_m = static_cast<float>(way.north * east - way.east * north);
    if (std::abs(left_m) >= std::max(kNearestM, kParallel * near.distance_m)) return {position.segment, left_m};
  }
  return {};
}

// Where the two roads differ, the passers are more likely on the one that has fewer cars held up.
bool Ramps::weigh(const Pass& pass, int32_t time, const Cars& cars) {
  Beside& beside = besides_.at(pass.segment);
  const float odds =
      std::clamp(beside.left_m * (beside.left_m / 2 - pass.left_m) / square(pass.error_m), -kSureOdds, kSureOdds);
  beside.evidence = beside.evidence * faded(static_cast<float>(std::max(time - beside.weighed, 0)) / kMemoryS) + odds;
  beside.weighed = std::max(beside.weighed, time);
  const int more_held = cars.held_on_road - cars.held_on_ramp;
  if (more_held < 2 || odds == kSureOdds) return true;
  const float needed = std::min(kOddsPerHeldCar * static_cast<float>(more_held - 1), kMostHeldOdds);
  return odds > 0 && beside.evidence - cars.passers_on_ramp > needed;
}

}  // namespace kestrel::traffic
