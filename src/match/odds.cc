#include "match/odds.h"

#include <algorithm>
#include <cmath>

#include "match/arithmetic.h"

namespace kestrel::match {
namespace {

// What each fault costs to begin with. Phones have more strays as they start or stop than on the way.
constexpr float kStraysCost = 6;
constexpr float kEndStraysCost = 3;
constexpr float kClockSkipCost = 17;
constexpr float kMissingRoadCost = 9;
// Strays also cost by how long they go on, and so does a freeze, up to a limit.
constexpr float kStrayCostPerS = 0.15F;
constexpr float kFreezeCostPerS = 0.05F;
constexpr float kMostFreezeCost = 4.5F;
// A stray stands for no more time than this, and for just this if there is no clock.
constexpr float kStrayS = 15;
// Of the two steps that lead to strays and back, the longer counts fully, and the other by this share.
constexpr float kShorterStepShare = 0.3F;

// The cost of a fix that lands so far from the one before, with no drive to explain just where.
float scatter_cost(float step_m) {
  constexpr float kCostPerLog = 3;
  constexpr float kNearM = 30;
  return kCostPerLog * std::log1p(step_m / kNearM);
}

// That of a step to strays or back from them. A fix that lies nearer to its car is no stray, but has an ordinary error.
float leap_cost(float step_cost) {
  constexpr float kLeastLeapCost = 3;
  return std::max(step_cost, kLeastLeapCost);
}

// With no times, a way that dwarfs the trace's long steps is as rare as a skip of the clock. This goes from 0 to 1 as
// it does so. The way is so many of those long, and spans so many steps between fixes.
float dwarfing_of(double long_steps, size_t steps) {
  constexpr float kLongSteps = 2.5F;
  constexpr float kDwarfingSteps = 6;
  return ramp(static_cast<float>(long_steps) / static_cast<float>(steps), kLongSteps, kDwarfingSteps);
}

}  // namespace

Odds::Odds(const Readings& trace, std::span<const Reading> readings, AlongRoads is_along_roads)
    : trace_(trace), readings_(readings), is_along_roads_(std::move(is_along_roads)), steps_(readings.size()) {
  for (size_t at = 0; at < steps_.size(); ++at) {
    const size_t before = std::max<size_t>(at, 1) - 1;
    Step& step = steps_[at] = steps_[before];
    step.length_m = distance_m(readings[before].place, readings[at].place);
    step.scatter_cost = scatter_cost(step.length_m);
    const float elapsed_s = trace.is_timed && at > 0 ? seconds(before, at) : kStrayS;
    step.along_m += step.length_m;
    step.strays_cost += step.scatter_cost + kStrayCostPerS * (is_repeat(at) ? elapsed_s : std::min(elapsed_s, kStrayS));
  }
  for (size_t from = steps_.size(); from-- > 0;) steps_[from].future = future(from, from + 1);
}

float Odds::seconds(size_t from, size_t to) const {
  return static_cast<float>(readings_[to].unix_ms - readings_[from].unix_ms) / 1000;
}

float Odds::mean_speed(size_t from, size_t to, float length_m) const {
  constexpr float kErrorM = 30;
  const float error_m = kErrorM + std::max(readings_[from].accuracy_m, 0.F) + std::max(readings_[to].accuracy_m, 0.F);
  return std::max(length_m - error_m, 0.F) / seconds(from, to);
}

float Odds::passing_so_far(size_t from, size_t next) const {
  const size_t first = first_stray(from);
  const bool freezes = first > from + 1 && next > from + 1;
  const float cost = freezes ? std::min(kMostFreezeCost, kFreezeCostPerS * seconds(from, from + 1)) : 0;
  if (first >= next) return cost;
  const float out = steps_[first].scatter_cost;
  return cost + kEndStraysCost + leap_cost(out) - out +
         static_cast<float>(steps_[next - 1].strays_cost - steps_[first - 1].strays_cost);
}

float Odds::passing(size_t from, size_t to) const {
  const float cost = passing_so_far(from, to);
  if (!has_strays(from, to)) return cost;
  if (to == steps_.size()) return cost + long_end_cost(first_stray(from), to);
  // The step out is paid for already.
  const float out = leap_cost(steps_[first_stray(from)].scatter_cost), back = leap_cost(steps_[to].scatter_cost);
  return cost + kStraysCost - kEndStraysCost + std::max(back - out, 0.F) + kShorterStepShare * std::min(out, back);
}

float Odds::starting_so_far(size_t next) const {
  return next == 0 ? 0 : kEndStraysCost + static_cast<float>(steps_[next - 1].strays_cost);
}

float Odds::starting(size_t first) const {
  return first == 0 ? 0 : starting_so_far(first) + leap_cost(steps_[first].scatter_cost) + long_end_cost(0, first);
}

// Only a brief run is likelier at an end than elsewhere. A longer one may well be true, beyond a skip of the clock.
float Odds::long_end_cost(size_t first, size_t end) const {
  constexpr float kCostPerS = 0.4F;
  constexpr float kMostCost = 30;
  const float run_s = trace_.is_timed ? seconds(first, end - 1) : kStrayS * static_cast<float>(end - 1 - first);
  return std::clamp(kCostPerS * (run_s - kStrayS), 0.F, kMostCost);
}

float Odds::speed_cost(float m_s, float free_flow_m_s, float before_m_s, float elapsed_s) {
  // All are in m/s, or per m/s.
  constexpr float kFreeFlows = 1.25F;
  constexpr float kSpareSpeed = 5;
  constexpr float kUsualChange = 9;
  constexpr float kChangePerS = 0.15F;
  constexpr float kCostPerSpeed = 0.8F;
  const float speeding = m_s - kFreeFlows * free_flow_m_s - kSpareSpeed;
  // Slowing down is free, or one step that is too fast would be paid for twice.
  const float lurching = before_m_s < 0 ? 0 : m_s - before_m_s - kUsualChange - kChangePerS * elapsed_s;
  return kCostPerSpeed * (std::max(speeding, 0.F) + std::max(lurching, 0.F));
}

float Odds::clock_skip_cost(float line_m) { return kClockSkipCost + scatter_cost(line_m); }

float Odds::skip_discount(size_t from, size_t to, float line_m) const {
  constexpr float kFarthestM = 1000;
  constexpr int64_t kAroundMs = 40'000;
  constexpr double kLeastDriveM = 50;
  if (line_m > kFarthestM) return 0;
  const Reading &last = readings_[from], &next = readings_[to];
  const auto before = std::ranges::upper_bound(readings_, last.unix_ms - kAroundMs, {}, &Fix::unix_ms);
  const auto after = std::ranges::lower_bound(readings_, next.unix_ms + kAroundMs, {}, &Fix::unix_ms);
  const bool drives = before != readings_.begin() && distance_m((before - 1)->place, last.place) > kLeastDriveM &&
                      after != readings_.end() && distance_m(next.place, after->place) > kLeastDriveM;
  return drives ? kLoneSkipDiscount : 0;
}

float Odds::jump_cost(float line_m) { return kMissingRoadCost + scatter_cost(line_m); }

float Odds::line_cost(size_t from, size_t to) const {
  const Coordinate start = readings_[from].place, end = readings_[to].place;
  const float line_m = to == from + 1 ? step_m(to) : static_cast<float>(distance_m(start, end));
  if (trace_.is_timed) {
    constexpr float kMainRoadSpeed = 22;
    const float cost = speed_cost(mean_speed(from, to, line_m), kMainRoadSpeed, -1, 0);
    return cost == 0 ? 0 : std::min(cost, clock_skip_cost(line_m));
  }
  const float dwarfing = dwarfing_share(from, to);
  return dwarfing == 0 || is_along_roads_(start, end) ? 0 : dwarfing * clock_skip_cost(line_m);
}

float Odds::way_round_cost(size_t from, size_t to, float length_m) const {
  if (trace_.is_timed || !trace_.judges_ways_round) return 0;
  const float share = dwarfing_of(length_m / trace_.long_step_m, to - from) - dwarfing_share(from, to);
  return share > 0 ? share * clock_skip_cost(length_m) : 0;
}

float Odds::dwarfing_share(size_t from, size_t to) const {
  return dwarfing_of(distance_m(readings_[from].place, readings_[to].place) / trace_.long_step_m, to - from);
}

bool Odds::is_drawn(size_t from, size_t to) const {
  return !trace_.is_timed && dwarfing_share(from, to) > 0 &&
         is_along_roads_(readings_[from].place, readings_[to].place);
}

float Odds::future(size_t from, size_t next) const {
  constexpr size_t kMostPassed = 64;
  float least = passing(from, steps_.size());
  for (size_t to = next; to < std::min(steps_.size(), next + kMostPassed); ++to) {
    const float before_drive = passing(from, to) + future(to);
    if (before_drive < least) least = std::min(least, before_drive + line_cost(from, to));
    // Passing over a reading that costs nothing as a true one gains nothing.
    const bool next_is_free = to + 1 < steps_.size() && future(to) <= future(to + 1);
    if (least <= future(to) + kStraysCost && next_is_free) break;
  }
  return least;
}

}  // namespace kestrel::match
