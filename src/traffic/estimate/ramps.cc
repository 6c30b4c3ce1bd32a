#include "traffic/estimate/ramps.h"

#include <algorithm>
#include <cmath>

#include "traffic/arithmetic.h"
#include "traffic/estimate/roads_beside.h"

namespace kestrel::traffic {
namespace {

// Odds are logs of the odds that cars were on the road and not the ramp. One car's count for at most these, which need
// no others.
constexpr float kSureOdds = 5;

// Else the passers since cars were first held up must together outweigh those cars, up to a most. Less will do for one
// that keeps to this share of the road's speed, which is so many times the ramp's.
constexpr float kOddsPerHeldCar = 0.5F;
constexpr float kMostHeldOdds = 6;
constexpr float kRoadSpeedOdds = 1;
constexpr float kRoadSpeedShare = 0.85F;
constexpr float kAboveRampSpeed = 1.3F;
// A passer with lower odds than these never counts.
constexpr float kLeastOdds = -2;
// If the road is open, it has about this share of the passers that are matched to it.
constexpr float kPassersShare = 0.7F;
// Their evidence fades, and is bounded so that a few passers can turn it.
constexpr float kMemoryS = 600;
constexpr float kLeastEvidence = -4;
constexpr float kMostEvidence = 8;

// A held car's fixes have a new error after the first time, and its odds fade over the second.
constexpr float kErrorLastsS = 60;
constexpr float kSideMemoryS = 200;
// A line is on the ramp if its odds of having even this share on the road are below the second number. That does not
// hold for a car whose own odds reach the third.
constexpr float kHeldShare = 0.1F;
constexpr float kRampLineOdds = -0.05F;
constexpr float kOwnOdds = 3;
// Its cars may all be in the road's nearest lane. So unless most are matched to the ramp, their mean must also lie this
// share of the way to it, plus so many of its errors.
constexpr float kBeyondLanesShare = 0.7F;
constexpr float kBeyondLanesErrors = 0.4F;

}  // namespace

SegmentId Ramps::ramp_beside(SegmentId road) {
  const auto [found, is_new] = besides_.try_emplace(road);
  if (is_new) found->second = find_beside({road, map::Position::kEnd / 2});
  return found->second.position.segment;
}

Ramps::Beside Ramps::find_beside(map::Position from) const {
  const bool is_from_ramp = map_.segment(from.segment).has(map::Segment::kLink);
  for (const auto& [position, left_m] : roads_beside(map_, from)) {
    const map::Segment& segment = map_.segment(position.segment);
    if (segment.has(map::Segment::kLink) == is_from_ramp) continue;
    if (!is_from_ramp || segment.road_class <= map::RoadClass::kTrunk) return {position, left_m};
  }
  return {};
}

void Ramps::note_side(const Hold& hold, map::Position position, Side& side) const {
  const map::Segment& segment = map_.segment(position.segment);
  const Beside beside = segment.road_class <= map::RoadClass::kTrunk ? find_beside(position) : Beside{};
  if (!beside.position.segment.valid()) {
    side = {};
    return;
  }
  const bool is_on_link = segment.has(map::Segment::kLink);
  const float odds = odds_against_beside(beside.left_m, hold.left_m, hold.error_m) * (is_on_link ? -1.F : 1.F);
  const float kept = faded(hold.seconds / kSideMemoryS);
  const float errors = std::min(hold.seconds / kErrorLastsS, 1.F);
  side.odds = side.odds * kept + odds * errors;
  side.weight = side.weight * kept + square(beside.left_m / hold.error_m) * errors;
  side.is_matched_to_ramp = is_on_link;
  side.on_road = is_on_link ? beside.position : position;
}

void Ramps::Line::add(const Side& car) {
  share_odds_ += odds_of_share(std::min(car.odds, kSureOdds), kHeldShare);
  odds_ += car.odds;
  weight_ += car.weight;
  lead_of_ramp_ += car.is_matched_to_ramp ? 1 : -1;
}

// The odds are 0 half way between the two, and their standard deviation is the root of their weight.
bool Ramps::Line::is_on_ramp(const Side& car) const {
  const bool is_beyond_lanes = odds_ < (0.5F - kBeyondLanesShare) * weight_ - kBeyondLanesErrors * std::sqrt(weight_);
  return (is_beyond_lanes || lead_of_ramp_ > 0) && share_odds_ < kRampLineOdds && car.odds < kOwnOdds;
}

// Where the two roads differ, the passers are more likely on the one that has fewer cars held up.
bool Ramps::weigh(const Pass& pass, int32_t time, const Cars& cars) {
  Beside& beside = besides_.at(pass.segment);
  const int more_held = cars.held_on_road - cars.held_on_ramp;
  if (more_held < 2) {
    beside.evidence = 0;
    return true;
  }
  const float odds = std::clamp(odds_against_beside(beside.left_m, pass.left_m, pass.error_m), -kSureOdds, kSureOdds);
  const float kept = faded(static_cast<float>(std::max(time - beside.weighed, 0)) / kMemoryS);
  beside.evidence =
      std::clamp(beside.evidence * kept + odds_of_share(odds, kPassersShare), kLeastEvidence, kMostEvidence);
  beside.weighed = std::max(beside.weighed, time);
  const map::Segment& road = map_.segment(pass.segment);
  const float m_s = static_cast<float>(road.length_cm) / 100 / std::max(pass.seconds, 1.F);
  const bool outruns_ramp = m_s > kRoadSpeedShare * metres_per_second(road.free_flow) &&
                            m_s > kAboveRampSpeed * metres_per_second(map_.segment(beside.position.segment).free_flow);
  const float needed = std::min(kOddsPerHeldCar * static_cast<float>(more_held - 1), kMostHeldOdds) -
                       (outruns_ramp ? kRoadSpeedOdds : 0);
  return odds == kSureOdds || (odds > kLeastOdds && beside.evidence - cars.passers_on_ramp > needed);
}

}  // namespace kestrel::traffic
