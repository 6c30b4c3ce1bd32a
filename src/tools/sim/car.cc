#include "tools/sim/car.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace kestrel::sim {
namespace {

constexpr double kPaceSpread = 0.08;  // Between drivers.
constexpr double kSpeedWobble = 0.2;  // From one moment to the next.
constexpr double kLongestRollS = 4;   // At one speed.
constexpr double kLongestJamRollS = 0.5;
constexpr double kYieldLineM = 2;  // Before a junction.
constexpr double kLongestLightQueueM = 35;
constexpr double kArrivedM = 150;
constexpr double kMeanPatienceS = 480;  // After which a trip ends wherever the car is.
constexpr double kLongStopShare = 0.05;

// How much a driver likes each RoadClass, against 1 for heading straight at the goal.
constexpr std::array kAppeal{1.3, 1.2, 1.1, 0.9, 0.7, 0.2, 0.0, -0.8, -1.5, -6.0};
constexpr double kStraightAppeal = 0.6;
constexpr double kWhim = 0.9;
constexpr double kUturnAppeal = -5;
constexpr double kDeadEndAppeal = -2.5;

bool is_dead_end(const map::Map& map, SegmentId id) {
  const auto turns = map.turns(id);
  return turns.empty() || (turns.size() == 1 && map.segment(turns[0].to).road == map.segment(id).road);
}

Metres unit(Metres way) {
  const double length = std::sqrt(way.east * way.east + way.north * way.north) + 1e-9;
  return {way.east / length, way.north / length};
}

double dot(Metres a, Metres b) { return a.east * b.east + a.north * b.north; }

bool allows_stopping(const map::Segment& segment) {
  return segment.road_class > map::RoadClass::kTrunk && !segment.has(map::Segment::kLink) &&
         !segment.has(map::Segment::kRoundabout) && !segment.has(map::Segment::kTunnel);
}

}  // namespace

Car::Car(const map::Map& map, map::Position start, Habit habit, float range_m, Random& random)
    : home_(map.junction(map.segment(start.segment).tail)),
      goal_(scatter(home_, range_m * random.uniform(), random)),
      pace_(1 + kPaceSpread * std::clamp(random.normal(), -3.0, 3.0)),
      range_m_(range_m),
      habit_(habit) {
  enter(map, start.segment, random);
  along_m_ = map::part_cm(map.segment(segment_), start.offset) / 100.0F;
}

map::Position Car::position(const map::Map& map) const {
  const double share = along_m_ * 100.0 / std::max(1U, map.segment(segment_).length_cm);
  return {segment_, static_cast<uint16_t>(std::min(share, 1.0) * map::Position::kEnd)};
}

bool Car::drive(const World& world, int64_t unix_ms, double seconds, Random& random, Trail* trail,
                std::span<const SegmentId> way) {
  if (habit_ == Habit::kParked || habit_ == Habit::kQueueing) return true;
  const map::Map& map = world.map();
  const bool honest = habit_ == Habit::kDriving;

  for (double left_s = seconds; left_s > 0;) {
    if (wait_s_ > 0) {
      const double waited_s = std::min<double>(wait_s_, left_s);
      wait_s_ -= waited_s;
      left_s -= waited_s;
      speed_mps_ = 0;
      continue;
    }
    const auto now_ms = [&] { return unix_ms + static_cast<int64_t>((seconds - left_s) * 1000); };
    speed_mps_ = cruising_speed_mps(world, now_ms(), random);
    const double mark_m = next_.valid() ? map.segment(segment_).length_cm / 100.0 : stop_line_m_;
    const double to_mark_s = mark_m > along_m_ ? (mark_m - along_m_) / std::max(speed_mps_, 1e-6F) : 0;
    const double rolled_s =
        std::min({to_mark_s, left_s, world.may_be_jammed(segment_) ? kLongestJamRollS : kLongestRollS});
    along_m_ += rolled_s * speed_mps_;
    left_s -= rolled_s;
    if (rolled_s < to_mark_s) continue;

    if (next_.valid()) {
      enter(map, next_, random);
      if (trail != nullptr) trail->push_back(segment_);
      left_s -=
          0.001;  // As every weight is at least 1 ms, a ring of roads with no length cannot hold the car for ever.
    } else {
      const map::Turn* turn = choose_turn(map, way, random);
      if (turn == nullptr) return false;
      next_ = turn->to;
      if (honest) wait_s_ = (world.red_for_ms(segment_, now_ms()) + turn->cost_ms) / 1000.0F;
    }
  }
  return true;
}

double Car::cruising_speed_mps(const World& world, int64_t unix_ms, Random& random) const {
  if (habit_ == Habit::kFakingJam) return 1;
  if (habit_ == Habit::kFakingSpeed) return 1.6 * world.map().segment(segment_).free_flow.kmh() / 3.6;
  return world.speed_at(segment_, along_m_, unix_ms) * pace_ * random.uniform(1 - kSpeedWobble, 1 + kSpeedWobble);
}

const map::Turn* Car::choose_turn(const map::Map& map, std::span<const SegmentId> way, Random& random) const {
  const auto turns = map.turns(segment_);
  if (turns.size() <= 1) return turns.empty() ? nullptr : turns.data();
  for (size_t at = 1; at < way.size(); ++at) {
    if (way[at - 1] == segment_) return &*std::ranges::find(turns, way[at], &map::Turn::to);
  }
  const map::Segment& from = map.segment(segment_);
  const Plane plane{map.junction(from.head)};
  const Metres back = unit(plane.to_metres(map.junction(from.tail)));
  const Metres to_goal = plane.to_metres(goal_);
  const Metres goalwards = unit(to_goal);
  const bool nearly_there = dot(to_goal, goalwards) < 3 * kArrivedM;

  const map::Turn* best = nullptr;
  double best_appeal = 0;
  for (const map::Turn& turn : turns) {
    const map::Segment& onto = map.segment(turn.to);
    const Metres ahead = unit(plane.to_metres(map.junction(onto.head)));
    const double of_class = kAppeal[static_cast<size_t>(onto.road_class)];
    const bool leads_nowhere =
        is_dead_end(map, turn.to) || onto.has(map::Segment::kIsland) || onto.has(map::Segment::kDestinationOnly);
    const double appeal = dot(ahead, goalwards) - kStraightAppeal * dot(ahead, back) + kWhim * random.uniform() +
                          (nearly_there ? std::min(of_class, 0.0) : of_class) +
                          (onto.road == from.road ? kUturnAppeal : 0) + (leads_nowhere ? kDeadEndAppeal : 0);
    if (best == nullptr || appeal > best_appeal) std::tie(best, best_appeal) = std::pair{&turn, appeal};
  }
  return best;
}

void Car::end_trip_if_due(const map::Map& map, double seconds, Random& random) {
  if (habit_ != Habit::kDriving || wait_s_ > 0) return;
  const map::Segment& here = map.segment(segment_);
  const Coordinate place = map.junction(here.tail);
  const double off_units = std::max(std::abs(int64_t{place.x} - goal_.x), std::abs(int64_t{place.y} - goal_.y));
  if (off_units * kMetresPerUnit > kArrivedM && !random.chance(seconds / kMeanPatienceS)) return;
  goal_ = scatter(home_, range_m_ * random.uniform(), random);
  if (allows_stopping(here))
    wait_s_ = random.chance(kLongStopShare) ? random.uniform(120, 400) : random.uniform(10, 70);
}

void Car::enter(const map::Map& map, SegmentId id, Random& random) {
  const map::Segment& segment = map.segment(id);
  const double length_m = segment.length_cm / 100.0;
  const bool signal = segment.has(map::Segment::kSignal);
  const double setback_m = signal ? random.uniform(kYieldLineM, kLongestLightQueueM) : kYieldLineM;
  segment_ = id;
  next_ = {};
  along_m_ = 0;
  stop_line_m_ = std::max(length_m / 2, length_m - setback_m);
}

}  // namespace kestrel::sim
