// Follows a driver along a route, fix by fix. It is a Viterbi filter over places on the route's line, and the same for
// every caller: a token brings its state from the last call, and without one it starts anew at the trail's first fix.
//
// Invariant: no hypothesis moves back by more than a fix's error, or further than a car can drive, unless it pays for
// having left the route or for a clock that lied. Three fixes that agree outweigh any hypothesis. See
// journal/navigate.md.
#pragma once

#include <optional>

#include "query/navigate/course.h"
#include "query/navigate/route_line.h"

namespace kestrel::query {

// A lone fix with no accuracy may be this far from the route, and so may any other.
constexpr float kOnRouteWithinM = 35;
// No fix is further from its place on the route.
constexpr float kFurthestFromRouteM = 300;
// Fixes agree with each other if a car at this many m/s could have made them.
constexpr double kFastestCarMS = 40;

// No fix that claims this accuracy, or a better one, is further.
double furthest_from_route_m(double accuracy_m);

struct Hypothesis {
  // Where the last fix puts the car, which may be a little behind or ahead of where it is.
  Spot spot;
  // The car has got at least this far. It never falls.
  double reached_m = 0;
  // Negative log likelihood, relative to the likeliest.
  double cost = 0;
  // For this long, its fixes have been strays.
  double held_s = 0;
};

// Borrows the line and the course.
class RouteFilter {
 public:
  static constexpr size_t kMostHypotheses = 8;

  // What is kept from one fix to the next.
  struct State {
    // The likeliest hypothesis comes first.
    std::vector<Hypothesis> on_route;
    // That the driver has left the route, at this place.
    std::optional<Hypothesis> off_route;
    // Its time is 0 if that is unknown.
    std::optional<match::Fix> last_fix;
    // Whether a car could have come there from the fix before.
    bool last_agreed = false;
    // A running mean of what the fixes claim.
    std::optional<double> accuracy_m;
    // Whether the filter has seen that fix.
    bool is_followed = false;
  };

  // A route starts at some distance from the point that asked for it, and may set off against its heading. So the start
  // is judged by how well the fix fits that point, or the road that it is on.
  struct Start {
    Spot spot;
    double misfit_m = 0;
    // In which the route sets off, unless a closure has turned it round.
    std::optional<double> heading;
  };

  // With an empty state, the driver may be anywhere. `may_be_early` says that the first fixes may be from before the
  // route, or before the part of it that was sent. `lets_fixes_win` is false only below version 7 of the rule.
  RouteFilter(const RouteLine& line, const Course& course, State state, bool may_be_early, bool lets_fixes_win);

  void step(const match::Fix& fix, std::span<const Start> starts = {});
  // Call it once, after the last step.
  void weigh_signs();

  const State& state() const { return state_; }
  // Null if the driver is off the route. Of passes that are equally likely it takes the first, and it asks for more
  // evidence before it takes one that has a closure behind it.
  const Hypothesis* driver() const;
  // The last pass that is nearly as likely as the driver's, or else that one.
  const Hypothesis& furthest_rival() const;
  // The first segment that the next call may need. `forgets` is for a caller who will not send the state.
  size_t first_needed(bool forgets) const;

 private:
  struct Step;

  Step step_for(const match::Fix& fix);
  Hypothesis likeliest_way_to(const Step& step, const Sighting& seen, double heading_cost) const;
  double cost_of_setting_off(const Step& step, const Spot& to) const;
  // The cost of taking the fix for a stray, with the car still at that place.
  double cost_of_holding(const Step& step, const Hypothesis& from) const;
  // The cost of any place that fits the fix. It is infinite if one of those `found` is likelier than a stray.
  double cost_of_short_cut(const Step& step, std::span<const Hypothesis> found) const;
  // Whether no car gets from there to the fix in the time, even in a straight line.
  bool is_out_of_reach(const Step& step, const Hypothesis& from) const;
  // Where a driver who is about to make the sign's stop is once it has been made.
  std::optional<Spot> past_stop(const Course::Sign& sign, const Spot& before) const;
  double cost_of_signs(const Spot& spot) const;
  void keep_likeliest(std::vector<Hypothesis>& found);

  const RouteLine& line_;
  const std::span<const Course::Sign> signs_;
  const std::span<const size_t> closures_;
  State state_;
  const bool lets_fixes_win_;
  const bool knew_nothing_;
  // The cost of all fixes so far being from before the route, and the first and last spots where it may then begin.
  std::optional<double> early_cost_;
  std::vector<std::pair<Spot, Spot>> entries_;
  // These are the places on the route that lie near the last fix.
  std::vector<Sighting> sightings_;
  std::vector<Hypothesis> found_;
  double within_m_ = kOnRouteWithinM;
  bool has_several_fixes_ = false;
};

// The heading of a slower car may be anything.
inline bool is_too_slow_for_heading(const match::Fix& fix) { return fix.speed_m_s >= 0 && fix.speed_m_s < 2.5; }

}  // namespace kestrel::query
