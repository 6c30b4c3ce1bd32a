#include "query/navigate/route_filter.h"

#include <boost/container/small_vector.hpp>
#include <cmath>

namespace kestrel::query {
namespace {

// A fix's error on each axis, if it claims no accuracy, and at least. Cars do not keep to the line that the map draws.
constexpr double kUsualErrorM = 10;
constexpr double kLeastErrorM = 3;
constexpr double kErrorsInAccuracy = 1.5;

// A fix fits the route within two accuracies and some metres. One that follows others is taken for a poor one if it
// claims nothing, and may be half as far again, since a wrong turn also shows in the fixes that come next.
constexpr double kLoneSpareM = 25;
constexpr double kFollowedSpareM = 15;
constexpr double kPoorAccuracyM = 22;
constexpr double kFollowedReach = 1.5;
constexpr double kMostWithinM = kFurthestFromRouteM / kFollowedReach;

// All costs are negative log likelihoods. This is that of a fix at the edge of the route.
constexpr double kAtEdge = 4;
// These are the costs of a heading against the route: if the car's movement bears it out, if not or if only the
// movement gives one, and if the car has hardly moved.
constexpr double kSureHeading = 8;
constexpr double kUnsureHeading = 3;
constexpr double kStandingHeading = 1.5;
// At a walking pace, from this many m/s on, a heading only chooses among passes that fit about equally well.
constexpr double kSlowHeading = 0.6;
constexpr double kLeastHeadingSpeed = 0.5;
// A fix that costs less than this lies on the route and faces along it.
constexpr double kFits = 3;
// These are the costs of each fix off the route, of leaving it, and of coming back.
constexpr double kOffRoute = 4.5;
constexpr double kLeaving = 2;
constexpr double kRejoining = 3;
// A fix where no car could have got to is a stray, unless it fits the route so well that its time must be wrong.
constexpr double kStray = 6;
constexpr double kLeap = 5;
// A stray costs this much more if it agrees with two before it.
constexpr double kAgreeingStray = 4;
// A short cut costs this much more than a stray, so it takes a second fix to show one.
constexpr double kShortCut = 3;
// These are the costs of each fix from before the route, and of then joining it far from its start.
constexpr double kEarly = 2;
constexpr double kJoiningAnywhere = 3.5;
// It is worse to take a driver for arrived too soon than too late.
constexpr double kBeyondEnd = 1.7;
// With no time between two fixes: the most that going on costs, from the start and from elsewhere, and going back.
constexpr double kUntimedFromStart = 2;
constexpr double kUntimedOn = 3;
constexpr double kUntimedBack = 8;
// Two places are equally likely within the first of these, and rivals within the second.
constexpr double kAlike = 0.07;
constexpr double kSlight = 1;
// A pass must fit so much better than an earlier one if it would hide a closure that lies between them.
constexpr double kHidingClosure = 2;
// A hypothesis is dropped if it costs so much more than the best, or lies this near to a better one.
constexpr double kHopeless = 14;
constexpr double kSamePlaceM = 10;
// An app may take a stop for made when the driver is still this far from it.
constexpr double kEarlyStopM = 50;

// Whether the way between two places is clearly longer than the straight line.
bool is_other_pass(const Spot& one, const Spot& other) {
  return std::abs(one.along_m - other.along_m) > 1.5 * distance_between(one.at, other.at) + kSamePlaceM;
}

// Traffic may be any amount slower than free flow, and a little faster.
double cost_of_driving(double free_flow_s, double elapsed_s) {
  const double excess = std::max(0.0, free_flow_s - 1.3 * elapsed_s) / (0.3 * elapsed_s + 1);
  return excess * excess / 2;
}

double cost_of_untimed_driving(double metres, double most) {
  return std::min(most, 2.5 * std::log1p(std::max(0.0, metres) / 100));
}

}  // namespace

double furthest_from_route_m(double accuracy_m) {
  return kFollowedReach * std::min(kMostWithinM, kFollowedSpareM + 2 * std::max(accuracy_m, kPoorAccuracyM));
}

// What one fix is judged by.
struct RouteFilter::Step {
  // Errors have heavy tails.
  double cost_of_misfit(double metres) const { return scale * std::log1p(metres * metres / (3 * error_m * error_m)); }
  double cost_off_route() const { return elapsed_s ? weight * kOffRoute : 0; }

  Metres at;
  // Whether a car could have come here from the last fix.
  bool agrees_with_last = false;
  // Nothing if the fixes have no times, or the clock has gone back.
  std::optional<double> elapsed_s;
  double error_m = 0;
  // No place that is further from the fix counts.
  double reach_m = 0;
  double scale = 1;
  double most_heading_cost = 0;
  // The way that the car has moved, if the fix has no heading and that is clear.
  float bearing = match::Fix::kUnknown;
  // Fixes in quick succession share most of their error, so each counts for less.
  double weight = 1;
};

RouteFilter::RouteFilter(const RouteLine& line, const Course& course, State state, bool may_be_early,
                         bool lets_fixes_win)
    : line_(line),
      signs_(course.signs),
      closures_(course.closures),
      state_(std::move(state)),
      lets_fixes_win_(lets_fixes_win),
      knew_nothing_(state_.on_route.empty() && !state_.off_route) {
  if (may_be_early) early_cost_ = 0;
  const auto add_entry = [&](size_t index) {
    entries_.emplace_back(line.spot_at(index, 0), line.spot_at(index, map::Position::kEnd));
  };
  if (!may_be_early) return;
  if (!knew_nothing_) {
    const Spot& last = (state_.on_route.empty() ? *state_.off_route : state_.on_route.front()).spot;
    entries_.emplace_back(last, last);
    return;
  }
  add_entry(0);
  for (const Course::Sign& sign : signs_) {
    if (sign.may_be_stop) add_entry(sign.index);
  }
}

RouteFilter::Step RouteFilter::step_for(const match::Fix& fix) {
  if (fix.accuracy_m >= 0)
    state_.accuracy_m = std::lerp<double>(state_.accuracy_m.value_or(fix.accuracy_m), fix.accuracy_m, 0.25);
  const std::optional<double> accuracy_m = state_.accuracy_m;
  const std::optional<match::Fix>& last = state_.last_fix;
  Step step{.at = line_.to_metres(fix.place),
            .error_m = accuracy_m ? std::max(kLeastErrorM, *accuracy_m / kErrorsInAccuracy) : kUsualErrorM};
  if (last && last->unix_ms > 0 && fix.unix_ms > last->unix_ms)
    step.elapsed_s = static_cast<double>(fix.unix_ms - last->unix_ms) / 1000;
  const bool follows = state_.is_followed || step.elapsed_s;
  within_m_ = std::clamp<double>(
      follows ? kFollowedSpareM + 2 * accuracy_m.value_or(kPoorAccuracyM) : kLoneSpareM + 2 * accuracy_m.value_or(0),
      kOnRouteWithinM, kMostWithinM);
  step.reach_m = step.elapsed_s ? kFollowedReach * within_m_ : within_m_;
  step.scale = kAtEdge / step.cost_of_misfit(within_m_);
  step.most_heading_cost = kSureHeading;
  if (!step.elapsed_s) return step;
  step.weight = std::clamp(*step.elapsed_s / 4, 0.25, 1.0);
  constexpr double kCreepingMS = 2.5;
  // Over a longer time, the straight line says little of the road that the car is on now.
  constexpr double kLongestStraightS = 10;
  const Metres before = line_.to_metres(last->place);
  const double moved_m = distance_between(before, step.at);
  step.agrees_with_last = moved_m <= kFastestCarMS * *step.elapsed_s + step.reach_m;
  const double bearing = std::atan2(before.east - step.at.east, before.north - step.at.north) / kRadiansPerDegree + 180;
  if (fix.heading < 0) {
    // The way from a stray back to the road is not one that the car drove.
    const bool may_follow_stray = !state_.on_route.empty() && state_.on_route.front().held_s > 0;
    if (moved_m > 2 * step.error_m && *step.elapsed_s <= kLongestStraightS && !may_follow_stray)
      step.bearing = static_cast<float>(bearing);
    step.most_heading_cost = kUnsureHeading;
  } else if (moved_m < std::min(step.error_m, kCreepingMS * *step.elapsed_s)) {
    step.most_heading_cost = kStandingHeading;
  } else if (heading_difference(bearing, fix.heading) > 45) {
    step.most_heading_cost = kUnsureHeading;
  }
  return step;
}

double RouteFilter::cost_of_setting_off(const Step& step, const Spot& to) const {
  double least = step.elapsed_s ? kJoiningAnywhere : INFINITY;
  for (const auto& [first, last] : entries_) {
    if (to.along_m + step.error_m < first.along_m || to.index < first.index) continue;
    least = std::min(least, step.elapsed_s ? cost_of_driving(to.along_s - last.along_s, *step.elapsed_s) : 0);
  }
  return least;
}

Hypothesis RouteFilter::likeliest_way_to(const Step& step, const Sighting& seen, double heading_cost) const {
  const Spot& to = seen.spot;
  const double misfit = step.weight * (step.cost_of_misfit(seen.distance_m) + heading_cost);
  Hypothesis best{.spot = to, .cost = INFINITY};
  const auto offer = [&](double cost, double reached_m = 0) {
    if (cost < best.cost) best = {to, std::max(reached_m, to.along_m - step.error_m), cost};
  };
  for (const Hypothesis& from : state_.on_route) {
    if (from.cost + misfit >= best.cost) break;
    const double back_m = std::max(0.0, from.reached_m - to.along_m);
    if (const double off_m = back_m == 0 ? seen.distance_m : distance_between({seen.distance_m, back_m}, {});
        off_m <= step.reach_m || back_m == 0) {
      const double free_flow_s = to.along_s - from.spot.along_s - step.error_m / line_.speed_m_s(to.index);
      const double driving =
          step.elapsed_s
              ? cost_of_driving(free_flow_s, *step.elapsed_s + from.held_s)
              : cost_of_untimed_driving(
                    to.along_m - from.spot.along_m,
                    state_.is_followed ? kUntimedOn : kUntimedFromStart + (seen.is_beyond_end ? kBeyondEnd : 0));
      offer(from.cost + driving + (back_m == 0 ? misfit : step.weight * (step.cost_of_misfit(off_m) + heading_cost)),
            from.reached_m);
    }
    if (!step.elapsed_s)
      offer(from.cost + kUntimedBack + misfit);
    else if (is_out_of_reach(step, from))
      offer(from.cost + kLeap + misfit);
    // A stop that only the route's shape shows may lie anywhere on the road where that turns round.
    const auto turns_here = [&](const auto& entry) {
      return entry.first.index == from.spot.index + 1 && entry.first.index == to.index;
    };
    if (knew_nothing_ && std::ranges::any_of(entries_, turns_here)) offer(from.cost + misfit);
  }
  if (const std::optional<Hypothesis>& left = state_.off_route) {
    const double on_m = to.along_m - left->spot.along_m;
    offer(left->cost + kRejoining + (on_m < -step.reach_m ? kUntimedOn : cost_of_untimed_driving(on_m, kSlight)) +
          misfit);
  }
  if (early_cost_) offer(*early_cost_ + cost_of_setting_off(step, to) + (seen.is_beyond_end ? kBeyondEnd : 0) + misfit);
  return best;
}

bool RouteFilter::is_out_of_reach(const Step& step, const Hypothesis& from) const {
  // The first is in m/s², and the second in m/s.
  constexpr double kSpeedingUp = 2;
  constexpr double kTopSpeed = 70;
  const double elapsed_s = *step.elapsed_s + from.held_s;
  const double speed_m_s = std::min(kTopSpeed, 1.3 * line_.speed_m_s(from.spot.index) + kSpeedingUp * elapsed_s);
  return distance_between(step.at, from.spot.at) > speed_m_s * elapsed_s + step.reach_m;
}

double RouteFilter::cost_of_holding(const Step& step, const Hypothesis& from) const {
  // A fix that the car could have made is likelier off the route, but the next may show that it was a stray.
  if (!is_out_of_reach(step, from)) return kLeaving + step.cost_off_route() + kSlight;
  return kStray + (from.held_s > 0 && state_.last_agreed && step.agrees_with_last ? kAgreeingStray : 0);
}

double RouteFilter::cost_of_short_cut(const Step& step, std::span<const Hypothesis> found) const {
  double held = INFINITY;
  if (!lets_fixes_win_ || !step.elapsed_s) return held;
  for (const Hypothesis& from : state_.on_route) held = std::min(held, from.cost + cost_of_holding(step, from));
  return std::ranges::any_of(found, [&](const Hypothesis& one) { return one.cost <= held; }) ? INFINITY
                                                                                             : held + kShortCut;
}

void RouteFilter::step(const match::Fix& given, std::span<const Start> starts) {
  match::Fix fix = given;
  if (is_too_slow_for_heading(fix)) fix.heading = match::Fix::kUnknown;
  Step step = step_for(fix);
  if (fix.heading < 0) fix.heading = step.bearing;
  const bool is_believed = fix.heading >= 0;
  if (!is_believed && given.speed_m_s >= kLeastHeadingSpeed) {
    fix.heading = given.heading;
    step.most_heading_cost = kSlowHeading;
  }
  line_.find_near(fix, step.reach_m, sightings_);
  // With no movement to hold it against, a heading is believed. At a junction it may be that of the road across.
  if (!step.elapsed_s && is_believed) {
    std::erase_if(sightings_,
                  [](const Sighting& seen) { return seen.facing < (seen.distance_m < kSamePlaceM ? -0.35 : 0); });
  }

  std::vector<Hypothesis>& found = found_;
  found.clear();
  double if_it_fits = INFINITY;
  // These are indexes into `found`.
  boost::container::small_vector<size_t, 8> fitting;
  const auto heading_cost = [&](const Sighting& seen) {
    return std::min(step.most_heading_cost, kSureHeading * (1 - seen.facing) / 2);
  };
  for (size_t at = 0; at < sightings_.size(); ++at) {
    const Sighting& seen = sightings_[at];
    // Most sightings are only the nearest end of a piece, beside which the next piece fits better.
    const auto is_beaten_by = [&](size_t other) {
      return other < sightings_.size() && sightings_[other].distance_m < seen.distance_m &&
             heading_cost(sightings_[other]) <= heading_cost(seen) + kAlike && seen.is_at_end_of_piece &&
             sightings_[other].is_beyond_end == seen.is_beyond_end &&
             !is_other_pass(sightings_[other].spot, seen.spot) &&
             cost_of_signs(sightings_[other].spot) <= cost_of_signs(seen.spot);
    };
    if (is_beaten_by(at - 1) || is_beaten_by(at + 1)) continue;
    found.push_back(likeliest_way_to(step, seen, heading_cost(seen)));
    if (step.cost_of_misfit(seen.distance_m) + heading_cost(seen) < kFits) fitting.push_back(found.size() - 1);
  }
  // A fix that lies on the route and is taken for a stray may as well show a short cut. The next fix will tell.
  const double short_cut = cost_of_short_cut(step, found);
  for (const size_t at : fitting) {
    Hypothesis& one = found[at];
    if (short_cut < one.cost) one = {one.spot, one.spot.along_m - step.error_m, short_cut};
    if_it_fits = std::min(if_it_fits, one.cost);
  }
  for (const Start& start : starts) {
    Sighting seen{start.spot, std::min(start.misfit_m, within_m_)};
    // Placing has weighed the heading already. Only one that the car's movement bears out can overrule it.
    if (start.heading && step.elapsed_s && fix.heading >= 0 && step.most_heading_cost == kSureHeading)
      seen.facing = std::cos((fix.heading - *start.heading) * kRadiansPerDegree);
    Hypothesis at_start = likeliest_way_to(step, seen, heading_cost(seen));
    // Route has weighed the same trail, so that speaks no more for a later pass than for the start.
    if (knew_nothing_)
      at_start.cost =
          std::min(at_start.cost, step.weight * (step.cost_of_misfit(seen.distance_m) + heading_cost(seen)));
    at_start.cost -= kAlike / 2;
    // A driver who would be given this very route now has not left it.
    if (knew_nothing_) if_it_fits = std::min(if_it_fits, at_start.cost);
    found.push_back(at_start);
  }
  std::erase_if(found, [](const Hypothesis& one) { return std::isinf(one.cost); });

  // A fix with no time since the last is off the route only if it fits nowhere on it.
  const double off_cost = step.cost_off_route();
  std::optional<Hypothesis> off = state_.off_route;
  const auto leave = [&](const Spot& spot, double cost) {
    if (!off || cost < off->cost) off = {spot, spot.along_m, cost};
  };
  if (early_cost_) leave(entries_.front().first, *early_cost_);
  for (Hypothesis from : state_.on_route) {
    const bool is_stray = step.elapsed_s && is_out_of_reach(step, from);
    leave(from.spot, from.cost + kLeaving + (is_stray ? kLeap : 0));
    if (!step.elapsed_s) continue;
    from.cost += cost_of_holding(step, from);
    from.held_s += *step.elapsed_s;
    found.push_back(from);
  }
  if (off) off->cost += off_cost;
  // Whatever came before, a driver whose fix lies on the route and faces along it is not told to be off it.
  if (off && !std::isinf(if_it_fits)) off->cost = std::max(off->cost, if_it_fits + kAlike);
  state_.off_route = step.elapsed_s || found.empty() ? off : std::nullopt;
  if (early_cost_) *early_cost_ += step.weight * kEarly;
  keep_likeliest(found);
  has_several_fixes_ = state_.last_fix.has_value();
  state_.last_fix = given;
  state_.last_agreed = lets_fixes_win_ && step.agrees_with_last;
  state_.is_followed = true;
}

void RouteFilter::keep_likeliest(std::vector<Hypothesis>& found) {
  std::ranges::sort(found, {},
                    [](const Hypothesis& one) { return std::tuple{one.cost, one.spot.index, one.spot.offset}; });
  std::optional<Hypothesis>& off = state_.off_route;
  double least = found.empty() ? off->cost : found.front().cost;
  if (off) least = std::min(least, off->cost);
  std::vector<Hypothesis>& kept = state_.on_route;
  kept.clear();
  for (Hypothesis one : found) {
    one.cost -= least;
    if (one.cost > kHopeless || kept.size() == kMostHypotheses) break;
    // The two sides of a stop are one place, but a sign may yet tell them apart.
    const auto is_same = [&](const Hypothesis& better) {
      return std::abs(better.spot.along_m - one.spot.along_m) < kSamePlaceM &&
             cost_of_signs(better.spot) <= cost_of_signs(one.spot);
    };
    if (std::ranges::none_of(kept, is_same)) kept.push_back(one);
  }
  if (off) off->cost -= least;
  if (early_cost_) *early_cost_ -= least;
}

double RouteFilter::cost_of_signs(const Spot& spot) const {
  double cost = 0;
  for (const Course::Sign& sign : signs_) {
    if (std::pair{spot.index, spot.offset} < std::pair{sign.index, sign.offset}) cost += sign.cost;
  }
  return cost;
}

std::optional<Spot> RouteFilter::past_stop(const Course::Sign& sign, const Spot& before) const {
  if (!sign.may_be_stop || before.index >= sign.index) return std::nullopt;
  // A stop where the route turns round may lie anywhere on that road, so the nearest place on it is taken. Otherwise it
  // lies at the junction.
  const bool turns_round = sign.turns_round && has_several_fixes_;
  if (turns_round && before.index + 1 == sign.index)
    return line_.spot_at(sign.index, map::Position::kEnd - before.offset);
  if (line_.along_m(turns_round ? sign.index - 1 : sign.index, 0) - before.along_m > kEarlyStopM) return std::nullopt;
  return line_.spot_at(sign.index, turns_round ? map::Position::kEnd : 0);
}

// Signs choose among places on the route, and say nothing of whether the driver is on it.
void RouteFilter::weigh_signs() {
  std::vector<Hypothesis>& all = state_.on_route;
  if (all.empty() || signs_.empty()) return;
  const double before = all.front().cost;
  // An app may take a stop for made just before it is, when no fix can show that yet.
  for (const Course::Sign& sign : signs_) {
    for (size_t at = 0, count = all.size(); at < count && all.size() < 4 * kMostHypotheses; ++at) {
      if (const std::optional<Spot> past = past_stop(sign, all[at].spot))
        all.push_back({*past, past->along_m, all[at].cost + kSlight, all[at].held_s});
    }
  }
  for (Hypothesis& one : all) one.cost += cost_of_signs(one.spot);
  std::ranges::stable_sort(all, {}, &Hypothesis::cost);
  all.resize(std::min(all.size(), kMostHypotheses));
  const double added = all.front().cost - before;
  for (Hypothesis& one : all) one.cost -= added;
}

const Hypothesis* RouteFilter::driver() const {
  const std::vector<Hypothesis>& all = state_.on_route;
  if (all.empty() || (state_.off_route && state_.off_route->cost < all.front().cost)) return nullptr;
  const Hypothesis* first = &all.front();
  for (const Hypothesis& one : all) {
    const bool is_before_closure = std::ranges::upper_bound(closures_, one.spot.index) <
                                   std::ranges::upper_bound(closures_, all.front().spot.index);
    if (one.cost <= all.front().cost + (is_before_closure ? kHidingClosure : kAlike) &&
        one.spot.along_m < first->spot.along_m && is_other_pass(one.spot, first->spot))
      first = &one;
  }
  return first;
}

const Hypothesis& RouteFilter::furthest_rival() const {
  const Hypothesis* const own = driver();
  const Hypothesis* last = own;
  for (const Hypothesis& one : state_.on_route) {
    if (one.cost <= own->cost + kSlight && one.spot.along_m > last->spot.along_m && is_other_pass(one.spot, own->spot))
      last = &one;
  }
  return *last;
}

size_t RouteFilter::first_needed(bool forgets) const {
  const Hypothesis& own = *driver();
  size_t first = own.spot.index;
  for (const Hypothesis& one : state_.on_route) {
    if (!forgets && one.cost < kHopeless / 2) first = std::min(first, one.spot.index);
  }
  for (const Sighting& seen : sightings_) {
    const bool may_be_there = forgets ? seen.facing >= 0 : seen.spot.along_m > own.spot.along_m - within_m_;
    if (may_be_there && seen.distance_m <= within_m_) first = std::min(first, seen.spot.index);
  }
  return first;
}

}  // namespace kestrel::query
