#pragma once

#include <functional>

#include "map/hours/shut_ways.h"
#include "query/gated_trips.h"
#include "query/job.h"
#include "query/navigate/token.h"
#include "query/reply/places_in_reach.h"
#include "query/route/route_writer.h"
#include "query/route/stops.h"

namespace kestrel::query {

struct Staged;

// A tour's leg to one of the ways to pass its next point.
struct Way {
  Stop stop;
  // These three are what RouteWriter takes. There is no route if the vehicle cannot get there.
  std::optional<overlay::Route> route;
  size_t first_copy = SIZE_MAX;
  std::vector<map::Weight> weights;
  bool ends_on_closed_road = false;
  // start_for() explains this.
  bool is_later_pass = false;
  std::vector<int64_t> shut_ways;
  RouteStart start;
  // It has only `moved` and `off_road`.
  v1::RouteResponse listed;
};

// The Job of a Route call.
class RouteJob {
 public:
  using Request = v1::RouteRequest;
  using Response = v1::RouteResponse;

  struct EditStart {
    // These may change the positions that the first point has got: before barriers have moved it, and after.
    std::function<void(map::Snap&)> snapped;
    std::function<void(map::Snap&)> cleared;
    // If this is set, the first point is no start, but a stop that an earlier leg of a tour has made.
    std::optional<MadeStop> after;
    // For a leg of a tour, which has two points. The second is then passed as a waypoint, in each of its ways().
    bool goes_on;
  };

  // For a leg of a tour under version 6 of the rule: says whether the vehicle goes on from the last point, which
  // barriers then move as a waypoint. Tours are split into legs before they get here, so a dwell can stand for that.
  static void set_goes_on(Request& leg, bool goes_on) { leg.mutable_points()->rbegin()->set_dwell_ms(goes_on ? 1 : 0); }
  static bool goes_on(const Request& leg) { return leg.points().rbegin()->dwell_ms() != 0; }

  RouteJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule = map::kSnapRule,
           const EditStart& edit_start = {});
  // For a request whose points have been snapped under these costs.
  RouteJob(const overlay::Costs& costs, const Request& request, Snapped&& snapped, const EditStart& edit_start = {});

  // Both borrow the snapshot. Only with it can a reply tell which gates and roads were shut.
  RouteJob(const Staged& staged, const Request& request);
  RouteJob(const Staged& staged, const Request& request, Snapped&& snapped);
  // For a job that was made without it.
  void tell_shut_ways_of(const Staged& staged);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  Result<Response> reply();
  // For a leg of a tour, after a reply that is no error. That reply is of the fastest of these.
  std::vector<Way> ways();
  std::span<const Coordinate> places_passed() const { return passed_; }
  std::span<const RegionId> regions_used() const { return span_of(regions_); }
  // Appends the stale places in reach of each leg of its reply, as query/reply/places_in_reach.h describes.
  void append_stale_in_reach(const snapshot::PlaceIndex& places, const Response& reply,
                             std::vector<Coordinate>& out) const {
    const auto place_of = [this](int point) {
      return std::span{&std::ranges::lower_bound(span_of(stops_), point, {}, &Stop::point)->snap.place, 1};
    };
    for (int leg = 0; leg < reply.legs_size(); ++leg) {
      const auto length_m = [&](size_t) { return reply.legs(leg).distance_m(); };
      append_oldest_in_reach(places, {place_of(leg), place_of(leg + 1), length_m}, out);
    }
  }
  void append_places(std::vector<Coordinate>& places) const {
    for (const Stop& stop : stops_) {
      if (stop.snap.placed()) places.push_back(stop.snap.place);
    }
  }

 private:
  struct Leg {
    // These two are indexes into `stops_`.
    size_t from = 0;
    size_t to = 0;
    Side source;
    Side target;
    // The route lists the map's own segments. Those from `first_copy` on stand for their arrival copies.
    std::optional<overlay::Route> route;
    size_t first_copy = SIZE_MAX;
    // This has a weight for each of the route's segments, if the call asks for their times.
    std::vector<map::Weight> weights;
    // If it has copies, the time up to them.
    uint32_t to_gate_ms = 0;
    // start_for() explains this.
    bool is_later_pass = false;
  };

  void add_legs();
  // Takes an index into `stops_`, and the ways to pass the next point.
  void add_legs_to(const Stop& to, size_t from, std::span<const Stop> next);
  Side side_of(const Stop& stop, overlay::Direction direction) const;
  // Both find the leg's route, as solve_here() and solve() do all.
  static bool find_here(const overlay::Costs& costs, overlay::Search& search, Leg& leg);
  static net::Task<Result<>> find(const overlay::Costs& costs, AcrossRegions& regions, Leg& leg);
  // What the only leg's alternatives are compared with: its route up to the arrival copies, and where that ends.
  std::pair<overlay::Route, Side> open_part() const;
  // Takes alternatives to that, and drives them on to the leg's end.
  void keep_alternatives(const overlay::Route& open, std::vector<overlay::Route> routes);
  bool wants_alternatives() const { return request_.alternatives() > 0 && legs_.size() == 1 && legs_.front().route; }
  bool needs_times() const { return query::needs_times(request_); }
  bool needs_segments() const { return query::needs_segments(request_); }
  bool needs_only_a_line() const;
  // All that a route and its alternatives have in common.
  void describe(std::span<const Leg* const> legs, Response& response);
  // Lists the points that these legs have moved, or that lie off the road.
  void list_points(std::span<const Leg* const> legs, Response& response) const;
  std::vector<int64_t> shut_ways_on(const Leg& leg) const;
  RouteStart start_of(const Leg& first) const;
  v1::RouteResponse reply_from_line();
  // The legs, in driving order, of the fastest way past every point that has the most shut-in stops.
  Result<std::vector<const Leg*>> fastest_legs() const;

  const overlay::Costs& costs_;
  const map::Map& map_;
  const Request& request_;
  std::vector<std::string> hints_;
  // Until the snapshot has that feature level, nodes of 0.10.0 answer from it too, and replies must be like theirs.
  bool has_level_3_ = false;
  bool has_level_4_ = false;
  bool follows_stop_ = false;
  bool ends_at_waypoint_ = false;
  // This is about a route with no waypoints, which then needs its segments to tell.
  bool may_pass_shut_way_ = false;
  map::RulesClock rules_clock_;
  MovedPoints moved_;
  // The last point before it was moved, if all its positions are cut off. A car that is cut off too may get there.
  std::optional<map::Snap> cut_off_end_;
  // The stops are in the order of their points.
  Stops stops_;
  // A leg leads from each stop to each stop of the next point, in the order of the points. There are none if a point is
  // off the map.
  ShortList<Leg, 1> legs_;
  std::vector<Leg> alternatives_;
  // In place of the only leg's route, if the reply needs no segments.
  std::optional<overlay::RouteLine> line_;
  std::vector<Coordinate> passed_;
  ShortList<RegionId, 4> regions_;
};
static_assert(Job<RouteJob>);

}  // namespace kestrel::query
