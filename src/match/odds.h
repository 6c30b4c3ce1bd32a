// What each way to explain a trace's readings costs, as far as that is known with no search of the roads. Costs are
// negative log likelihoods, relative to that of a fix which lies just where its car was expected.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "match/readings.h"

namespace kestrel::match {

// Readings are named by their places in the span. Borrows it, and the trace.
class Odds {
 public:
  static constexpr float kLoneSkipDiscount = 9;

  // Tells whether roads run all along the straight line between two places.
  using AlongRoads = std::function<bool(Coordinate, Coordinate)>;

  Odds(const Readings& trace, std::span<const Reading> readings, AlongRoads is_along_roads);

  // Each of these is about the step to a reading from the one before.
  float step_m(size_t to) const { return steps_[to].length_m; }
  bool is_repeat(size_t to) const { return to > 0 && readings_[to].place == readings_[to - 1].place; }

  float seconds(size_t from, size_t to) const;
  // Returns the length of the line through all readings between two.
  float along_m(size_t from, size_t to) const { return static_cast<float>(steps_[to].along_m - steps_[from].along_m); }
  // That of a drive of some length between two readings, less what GPS error explains.
  float mean_speed(size_t from, size_t to, float length_m) const;

  // Whether there are strays between two true readings. Repeats of the first are none, as its phone was frozen.
  bool has_strays(size_t from, size_t to) const { return first_stray(from) < to; }
  // The cost of all the readings between two true ones. `to` may be the end.
  float passing(size_t from, size_t to) const;
  // The same while it is not known which reading from `next` on is true. It is never more.
  float passing_so_far(size_t from, size_t next) const;
  // These two are for the readings before the first true one.
  float starting(size_t first) const;
  float starting_so_far(size_t next) const;

  // For a mean speed on roads of some free flow, after a drive at another, which is negative if unknown.
  static float speed_cost(float m_s, float free_flow_m_s, float before_m_s, float elapsed_s);
  // For a line of this length that takes more time than the clock shows, or that no road leads along.
  static float clock_skip_cost(float line_m);
  static float jump_cost(float line_m);
  // Skips are dear only because strays can pose as them: as one at an end of the trace, and elsewhere as two. So a
  // short one costs this much less if the car is seen to drive for a while on both sides, unless another soon follows.
  float skip_discount(size_t from, size_t to, float line_m) const;
  // What the length of the line between two true readings costs by itself. With no times, nothing else judges it.
  float line_cost(size_t from, size_t to) const;
  // With no times: what a drive adds to that, if its roads dwarf the other steps more than its line does.
  float way_round_cost(size_t from, size_t to, float length_m) const;
  // Whether it is long only because its road is straight, as in a route's own line, which has no times.
  bool is_drawn(size_t from, size_t to) const;

  // About what all readings after a true one will cost, if none is true before `next`. Roads are taken to be free.
  float future(size_t from, size_t next) const;
  float future(size_t from) const { return steps_[from].future; }

 private:
  struct Step {
    float length_m = 0;
    float scatter_cost = 0;
    float future = 0;
    // These two are sums from the first reading on. The second is what the readings cost as one run of strays.
    double along_m = 0;
    double strays_cost = 0;
  };

  size_t first_stray(size_t from) const { return from + (from + 1 < steps_.size() && is_repeat(from + 1) ? 2 : 1); }
  float dwarfing_share(size_t from, size_t to) const;
  float long_end_cost(size_t first, size_t end) const;

  const Readings& trace_;
  std::span<const Reading> readings_;
  AlongRoads is_along_roads_;
  std::vector<Step> steps_;
};

}  // namespace kestrel::match
