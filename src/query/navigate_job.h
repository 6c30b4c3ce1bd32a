#pragma once

#include "map/path.h"
#include "query/driver_fit.h"
#include "query/route_job.h"

namespace kestrel::query {

// The Job of a Navigate call: a route, and the weights of what is left of the driver's own.
class NavigateJob {
 public:
  using Request = v1::NavigateRequest;
  using Response = v1::NavigateResponse;

  NavigateJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule = map::kSnapRule);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  Result<Response> reply();
  std::span<const RegionId> regions_used() const { return regions_; }
  std::span<const Coordinate> places_passed() const { return places_passed_; }
  void append_places(std::vector<Coordinate>& places) const { best_->append_places(places); }

 private:
  // Finds the driver and the destination on the route. Gives a Remainder's problem, or an error if it is no route.
  Result<std::string_view> find_remainder();
  // Returns false unless the route makes the stops and ends at the destination.
  bool find_legs();
  // Whether a route saves enough over the driver's own.
  bool saves_enough(const v1::RouteResponse& route) const;
  // Puts a driver back on their route, unless the road that they have snapped to fits them better.
  void keep_to_route(map::Snap& start) const;
  // Keeps a driver who is partway through a restriction via ways to it, unless barriers have shut them in there.
  void bind(map::Snap& start);
  // Takes the best route's answer. If there is none, it makes `best_` anew: unbound, and at last just as Route would.
  bool needs_freer_start();
  // Makes `from_route_` if that has to confirm a saving.
  bool needs_confirming();
  // Where a trip starts for a driver who is shut in, which may be the other way round or at a junction behind.
  std::vector<map::NearPosition> starts_in_closure() const;
  void find_driver(const map::Path& route, const map::Pin& driver, std::span<const map::NearPosition> places);
  void prefer_start(const map::Path& route);
  // `possible` has what would be left of the route at each place where the driver may be.
  void prefer_earlier_pass(const map::Pin& driver, std::span<const map::Path> possible);
  void skip_mouth_of_way_out(const map::Pin& driver, std::span<const map::Path> possible);
  // Whether a trip from there would set off forwards, and not turn round or start at a junction behind.
  bool is_sent_on_from(map::Position at) const;
  // If the driver is following a way out of a closure: the index of an earlier segment from which it is the one given.
  std::optional<size_t> start_of_way_out() const;
  // Whether Route would start the driver on the route, and open turns lead on from there to the remainder.
  bool is_led_here() const;
  // Whether the driver is on a closed road, and is to leave it backwards.
  bool must_go_back() const;
  // Whether the snapshot allows every turn that is left.
  bool is_allowed() const;
  // Of the remainder, and then of the later legs.
  std::vector<SegmentId> segments_left() const;
  void measure(v1::Remainder& remainder);
  // Takes a tail of the remainder, and adds the later legs.
  uint32_t time_ms(const map::Path& tail) const;

  const map::Map& map_;
  const overlay::Costs& costs_;
  const Request& request_;
  const map::SnapRule& rule_;
  // The map's own, in place of arrival copies, which another snapshot may lack.
  std::vector<SegmentId> all_segments_;
  // Those of the leg that is being driven. Any before lead to stops that have been made.
  std::span<const SegmentId> segments_;
  uint16_t end_offset_ = 0;
  // From each stop on.
  std::vector<map::Path> later_legs_;
  DriverFit driver_;
  // A tail of `segments_`, and empty if there is a problem.
  map::Path remainder_;
  // A tail of that: what is left if the driver is at the last of several equally likely places.
  map::Path least_remainder_;
  // The segments before the first where the driver may be. Those that are said to be passed are never sent again.
  size_t passed_ = 0;
  Result<std::string_view> problem_;
  std::unique_ptr<v1::RouteRequest> best_request_;
  std::optional<RouteJob> best_;
  // It starts on the copy that the driver is on.
  bool is_bound_ = false;
  bool starts_as_route_ = false;
  Result<v1::RouteResponse> best_route_;
  // The best route from the driver's place on their own. A GPS error may put `best_` on another road, or the other way
  // round, with a saving that the driver cannot have.
  std::optional<RouteJob> from_route_;
  // Of segments_left().
  std::vector<map::Weight> weights_;
  // Of both routes.
  std::vector<RegionId> regions_;
  std::vector<Coordinate> places_passed_;
};
static_assert(Job<NavigateJob>);

}  // namespace kestrel::query
