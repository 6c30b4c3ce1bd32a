#pragma once

#include "query/navigate/progress.h"
#include "query/route/route_job.h"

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
  void append_stale_in_reach(const snapshot::PlaceIndex& places, const Response& reply,
                             std::vector<Coordinate>& out) const {
    best_->append_stale_in_reach(places, reply.best(), out);
  }
  void append_places(std::vector<Coordinate>& places) const { best_->append_places(places); }

 private:
  // Whether a route saves enough over the driver's own.
  bool saves_enough(const v1::RouteResponse& route) const;
  // Puts a driver back on their route, unless the road that they have snapped to fits them better.
  void keep_to_route(map::Snap& start) const;
  // Keeps a driver who is partway through a restriction via ways to it, unless barriers have shut them in there.
  void bind(map::Snap& start);
  bool stays_bound() const;
  // Takes the best route's answer. If there is none, it makes `best_` anew: unbound, and at last just as Route would.
  bool needs_freer_start();
  // Makes `from_route_` if that has to confirm a saving.
  bool needs_confirming();
  void measure(v1::Remainder& remainder);
  // Takes a tail of the remainder, and adds the later legs.
  uint32_t time_ms(const map::Path& tail) const;

  const map::Map& map_;
  const overlay::Costs& costs_;
  const Request& request_;
  const map::SnapRule& rule_;
  // The map's own, in place of arrival copies, which another snapshot may lack.
  std::vector<SegmentId> all_segments_;
  Progress progress_;
  std::unique_ptr<v1::RouteRequest> best_request_;
  std::optional<RouteJob> best_;
  // It starts on the copy that the driver is on.
  bool is_bound_ = false;
  bool starts_as_route_ = false;
  Result<v1::RouteResponse> best_route_;
  // The best route from the driver's place on their own. A GPS error may put `best_` on another road, or the other way
  // round, with a saving that the driver cannot have.
  std::optional<RouteJob> from_route_;
  // Of Progress::segments_left().
  std::vector<map::Weight> weights_;
  // Of both routes.
  std::vector<RegionId> regions_;
  std::vector<Coordinate> places_passed_;
};
static_assert(Job<NavigateJob>);

}  // namespace kestrel::query
