#pragma once

#include "map/path.h"
#include "query/route_job.h"

namespace kestrel::query {

// The Job of a Navigate call: a route, and the weights of what is left of the driver's own.
class NavigateJob {
 public:
  using Request = v1::NavigateRequest;
  using Response = v1::NavigateResponse;

  NavigateJob(const map::Map& map, const Request& request);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  Result<Response> reply();
  std::span<const RegionId> regions_used() const { return regions_; }

 private:
  // Finds the driver and the destination on the route. Gives a Remainder's problem, or an error if it is no route.
  Result<std::string_view> find_remainder();
  void measure(v1::Remainder& remainder);
  // Takes a tail of the remainder.
  uint32_t time_ms(const map::Path& tail) const;

  const map::Map& map_;
  const Request& request_;
  std::vector<SegmentId> segments_;
  // A tail of `segments_`, and empty if there is a problem.
  map::Path remainder_;
  // A tail of that: what is left if the driver is at the last of several equally likely places.
  map::Path least_remainder_;
  Result<std::string_view> problem_;
  std::unique_ptr<v1::RouteRequest> best_request_;
  RouteJob best_;
  std::vector<map::Weight> weights_;
  std::vector<RegionId> regions_;
};
static_assert(Job<NavigateJob>);

}  // namespace kestrel::query
